package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/access"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

const (
	// stragglerTimeout is how long Up waits for the remaining nodes once UpOptions.MinReady serve.
	stragglerTimeout = 3 * time.Second
)

// Up creates the network if there is none, starts or resumes all its nodes, and returns when
// options.MinReady of them serve. It waits for the nodes that other commands have reserved, and leaves
// them alone. Nodes keep running if it fails.
func Up(ctx context.Context, network *apply.Executor, options UpOptions) (*observe.Report, error) {
	if options.ToRelease != "" || len(options.AdoptedNames) > 0 {
		if err := network.CheckExists(); err != nil {
			return nil, err
		}
	} else if err := network.CheckUpgraded(); err != nil {
		return nil, err
	}
	// The command is registered as soon as the network exists, so that Down also cancels it while it prepares the hosts.
	var commandCtx context.Context
	endCommand := func() {}
	defer func() { endCommand() }()
	creationFailures, err := ensureNetwork(ctx, network, options, func() error {
		if commandCtx != nil {
			return network.CheckNotCanceled(commandCtx)
		}
		registeredCtx, end, err := network.BeginCommand(ctx)
		if err == nil {
			commandCtx, endCommand = registeredCtx, end
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return startExistingNetwork(commandCtx, network, options, creationFailures)
}

// startExistingNetwork is the part of Up that follows ensureNetwork.
func startExistingNetwork(ctx context.Context, network *apply.Executor, options UpOptions, creationFailures map[string]error) (*observe.Report, error) {
	observed, err := resolveNodeCopies(ctx, network)
	if err != nil {
		return nil, err
	}
	if observed.IsDeletionStarted {
		if err := setDeletionStarted(ctx, network, false); err != nil {
			return nil, err
		}
	}
	isPublished, err := network.PublishRegistry(ctx, observed)
	if err := cmp.Or(err, bindAndCheckReleases(ctx, network, observed.Nodes, options.ToRelease)); err != nil {
		return nil, err
	}
	statuses, wasUpgraded := observed.Nodes, network.CheckUpgraded() == nil
	if wasUpgraded {
		options.UsesAPITLS = access.ChooseAPITLS(ctx, network, statuses, options.UsesAPITLS)
		if err := access.SwitchAPITLS(ctx, network, nil, options.UsesAPITLS); err != nil {
			return nil, err
		}
	}
	if options.ToRelease != "" {
		if !wasUpgraded {
			whole, err := network.QueryWholeNetwork(ctx, observe.DecisionLimits)
			if err = cmp.Or(err, checkUpgradeMayBegin(ctx, network, whole.Inventory)); err != nil {
				return nil, fmt.Errorf("%w\nNo data was migrated", err)
			}
		}
		if statuses, err = stopOtherReleases(ctx, network, options.ToRelease, statuses); err != nil {
			return nil, err
		}
		// Until now the earlier release had to be able to run the network, and so to read its credential.
		if !wasUpgraded {
			if err := access.Prepare(ctx, network, nil); err != nil {
				return nil, err
			} else if err := access.SwitchAPITLS(ctx, network, nil, options.UsesAPITLS); err != nil {
				return nil, err
			}
		}
	}
	if err := switchVerification(ctx, network, options.Parameters.Verify, statuses); err != nil {
		return nil, err
	}
	starter := nodeStarter{network: network, release: options.ToRelease, creationFailures: creationFailures}
	for _, advice := range observe.DescribeSilentHosts(observe.BuildReport(statuses)) {
		network.ReportProgress("%s", advice)
	}
	starter.startNodes(ctx, statuses)
	if statuses, err = starter.waitUntilEnoughServe(ctx, cmp.Or(options.MinReady, DefaultMinReady)); err != nil {
		return nil, err
	}
	if err := access.FollowNodes(ctx, network, statuses); err != nil {
		return nil, err
	} else if err := access.CheckAPIScheme(network, statuses, options.UsesAPITLS); err != nil {
		return nil, err
	}
	applyArchiveSettings(ctx, network, statuses)
	// The nodes that serve now are the evidence against their other copies.
	var sources []observe.NodeCopy
	if current, err := network.ReadState(); err == nil && needsCopySelection(current, statuses, observed.UnlistedCopies) {
		if observed, err = resolveNodeCopies(ctx, network); err != nil {
			return nil, err
		}
		sources = observed.UnlistedCopies
	}
	drained, waitErr := listDrainedHolders(ctx, network, statuses)
	if waitErr != nil && ctx.Err() != nil {
		return nil, waitErr
	}
	hasCopied, err := archiveBlocksOfCopies(ctx, network, slices.Concat(sources, drained))
	if err = errors.Join(waitErr, err, context.Cause(ctx)); err == nil {
		err = network.SetRecoveryMinReady(ctx, 0)
	}
	if err != nil {
		network.ReportProgress("%v", err)
	}
	if hasCopied {
		if statuses, err = starter.waitUntilEnoughServe(ctx, cmp.Or(options.MinReady, DefaultMinReady)); err != nil {
			return nil, err
		}
	}
	err = network.RecordEvent(events.Event{Action: events.Ready, Nodes: inventory.ListNames(collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.IsServing() && status.Reserved == "" }))})
	failed := collections.Filter(statuses, func(status inventory.NodeStatus) bool {
		return status.State == inventory.Active && !status.Unmanaged && plan.HasFailed(status)
	})
	if len(failed) > 0 && options.MinReady == 0 {
		return nil, fmt.Errorf("%w\nThe other nodes serve; --min-ready accepts a share of failures", observe.NewNodeFailure("serve", failed))
	}
	if !isPublished && len(options.HostAddresses) > 0 {
		return nil, errors.New("the nodes serve, but no host with a node has stored the list of hosts, so the commands of other directories, " +
			"such as 'credential revoke', may miss a host: run the command again when one can write to its disk")
	}
	return observe.BuildReport(statuses), err
}

// switchVerification gives mode to the nodes of a stopped network, unless mode is empty or has always been theirs.
func switchVerification(ctx context.Context, network *apply.Executor, mode chain.Verification, statuses []inventory.NodeStatus) error {
	current, stateErr := network.ReadState()
	genesis, err := network.GetGenesis()
	if err := errors.Join(stateErr, err); err != nil || mode == "" || current.Settings.GetVerification() == "" && mode != chain.VerifyBudgeted && genesis.Parameters.Verify == mode {
		return err
	}
	if err := mode.Validate(); err != nil {
		return plan.OptionError{Cause: err}
	}
	managed := collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.IsPresent() && !status.Unmanaged })
	if current.Settings.GetVerification() != mode {
		for _, status := range managed {
			previous := current.Settings.GetVerification().Resolve(genesis.Parameters.Verify)
			if status.Detail != nil { // A node of release 4 may have the mode of the genesis.
				previous = cmp.Or(chain.Verification(status.Detail.Verify), previous)
			}
			if status.PID != 0 && previous != mode {
				return plan.NewOptionError("the network runs with --verify %s: run 'snownet restart --all --verify %s', or 'snownet down' first", previous, mode)
			}
		}
		if err := network.SetDefaultVerification(ctx, mode); err != nil {
			return err
		}
	}
	err = network.ConfigureNodes(ctx, inventory.ListNames(managed), host.ConfigChange{Verify: mode})
	if err != nil {
		network.ReportProgress("some nodes keep their mode until 'snownet restart --all --verify %s' reaches them: %v", mode, err)
	}
	return context.Cause(ctx)
}

// stopOtherReleases stops the nodes that run another release than release, and returns all statuses afterwards.
func stopOtherReleases(ctx context.Context, network *apply.Executor, release string, statuses []inventory.NodeStatus) ([]inventory.NodeStatus, error) {
	managed := collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.IsPresent() && !status.Unmanaged })
	if err := checkReleaseIsPresent(ctx, network, release, managed); err != nil {
		return nil, err
	}
	outdated := collections.Filter(managed, func(status inventory.NodeStatus) bool { return status.Release != "" && status.Release != release })
	isRollback, err := classifyReleaseChange(ctx, network, outdated, release)
	if err == nil && !isRollback {
		err = checkStoppedNodesAgree(ctx, network, managed, release)
	}
	if err != nil {
		return nil, err
	}
	current, err := network.GetInventory(ctx)
	if err != nil {
		return nil, err
	}
	if !isRollback {
		if current.IsHaltedByDisagreement() {
			return nil, plan.NewDisagreementError(current, release)
		} else if err := checkReleaseProposals(ctx, network, current, release); err != nil {
			return nil, err
		}
	}
	if _, err := network.ApplySteps(ctx, plan.DecideReleaseStops(release, current.Nodes), host.ActionRequest{}); err != nil {
		return nil, err
	}
	if err := MigrateNodes(ctx, network, release); err != nil {
		return nil, err
	}
	return network.CollectStatuses(ctx, nil, observe.ProcessLimits)
}

// nodeStarter starts the nodes of one call of Up, those of a host that answers late included.
type nodeStarter struct {
	network *apply.Executor
	// release, if set, replaces each node's own.
	release string
	// creationFailures holds the error of each host that could not create its lost nodes again.
	creationFailures map[string]error
	history          plan.StartHistory
}

// startNodes applies plan.DecideStarts, and reports whether that had an action. It only reports a failure.
func (s *nodeStarter) startNodes(ctx context.Context, statuses []inventory.NodeStatus) (isAttempted bool) {
	steps, history := plan.DecideStarts(s.history, statuses)
	if stopped := steps.ListNames(host.Start); len(stopped) > 0 {
		s.network.ReportProgress("starting %s", inventory.FormatNodeCount(len(stopped)))
	}
	succeeded, err := s.network.ApplySteps(ctx, steps, host.ActionRequest{Release: s.release, BootstrapAddresses: s.listBootstrapAddresses(statuses)})
	if err != nil {
		s.network.ReportProgress("%v", err)
	}
	s.history = history.RecordSuccesses(succeeded)
	return !steps.IsEmpty()
}

// listBootstrapAddresses leaves out the nodes that another directory has drained, since a copied node waits for each of its addresses.
func (s *nodeStarter) listBootstrapAddresses(statuses []inventory.NodeStatus) []string {
	stored, err := s.network.ReadState()
	if err != nil {
		return nil // The start reports it.
	}
	isDrained := collections.BuildSet(inventory.ListNames(collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.State == inventory.Drained })))
	return apply.ListActiveAddresses(collections.Filter(stored.ListNodes(), func(node inventory.Node) bool { return !isDrained[node.Name] }))
}

func (s *nodeStarter) restartIsolatedNodes(ctx context.Context, statuses []inventory.NodeStatus) {
	var steps plan.Steps
	if steps, s.history = plan.DecideIsolatedRestarts(s.history, statuses, time.Now()); steps.IsEmpty() {
		return
	}
	names := steps.ListNames(host.Start)
	s.network.ReportProgress("restarting %s with the present addresses, because they hear no peer", inventory.FormatNames(names))
	if _, err := s.network.RestartNodes(ctx, host.ActionRequest{Names: names}, nil); err != nil {
		s.network.ReportProgress("%v", err)
	}
}

func (s *nodeStarter) explainLostFiles(status inventory.NodeStatus) inventory.NodeStatus {
	if err := s.creationFailures[status.Host]; err != nil && plan.NeedsRecreation(status) {
		status.Reason = "its files are gone, and the host cannot create it again: " + err.Error()
	}
	return status
}

func (s *nodeStarter) waitUntilEnoughServe(ctx context.Context, minReady float64) (latest []inventory.NodeStatus, err error) {
	var enoughSince time.Time
	_, hasDeadline := ctx.Deadline()
	hostsAnsweredAt := time.Now()
	// Under churn, all nodes may never serve at the same time.
	hasServed := map[string]bool{}
	err = s.network.WaitUntil(ctx, "serve", nil, func(statuses []inventory.NodeStatus) ([]inventory.NodeStatus, error) {
		isActive := func(status inventory.NodeStatus) bool { return status.State == inventory.Active && !status.Unmanaged }
		latest = collections.Map(statuses, s.explainLostFiles)
		active := collections.Filter(latest, isActive)
		awaited := collections.Filter(active, func(status inventory.NodeStatus) bool {
			hasServed[status.Name] = status.IsServing() || status.Reserved != "" && (hasServed[status.Name] || status.Owned)
			return !hasServed[status.Name]
		})
		if s.startNodes(ctx, collections.Filter(statuses, inventory.NodeStatus.IsPresent)) {
			return awaited, nil
		}
		allowedCount := len(active) - int(math.Ceil(minReady*float64(len(active))-1e-9))
		if failed := collections.Filter(awaited, plan.HasFailed); len(failed) > allowedCount {
			return nil, observe.NewNodeFailure("serve", failed)
		}
		if silent := collections.Filter(awaited, func(status inventory.NodeStatus) bool { return status.HostUnreachable }); len(silent) <= allowedCount {
			hostsAnsweredAt = time.Now()
		} else if !hasDeadline && time.Since(hostsAnsweredAt) >= min(observe.HostLossTimeout, s.network.ProgressTimeout) {
			return nil, fmt.Errorf("%w\n--timeout waits longer, and --min-ready accepts a share of failures", observe.NewHostLossError("serve", silent))
		}
		s.restartIsolatedNodes(ctx, active)
		if len(awaited) > allowedCount {
			enoughSince = time.Time{}
		} else if enoughSince.IsZero() {
			enoughSince = time.Now()
		} else if time.Since(enoughSince) >= stragglerTimeout {
			return nil, nil
		}
		return awaited, nil
	})
	return latest, err
}
