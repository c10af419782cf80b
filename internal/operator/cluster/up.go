package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/client"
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
	// maxStartAttempts bounds the calls that Up makes to start one node.
	maxStartAttempts = 2
	// isolationTimeout is how long Up lets a running node look for its peers.
	isolationTimeout = 5 * time.Second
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
	if err := bindAndCheckReleases(ctx, network, observed.Nodes, options.ToRelease); err != nil {
		return nil, err
	}
	statuses := observed.Nodes
	if options.ToRelease != "" {
		if statuses, err = stopOtherReleases(ctx, network, options.ToRelease, statuses); err != nil {
			return nil, err
		}
	}
	starter := nodeStarter{network: network, release: options.ToRelease, attemptCounts: map[string]int{}, creationFailures: creationFailures, isStarted: map[string]bool{}, wasRunning: map[string]bool{}, isolatedSince: map[string]time.Time{}}
	for _, advice := range observe.DescribeSilentHosts(observe.BuildReport(statuses)) {
		network.ReportProgress("%s", advice)
	}
	if _, err := starter.startNodes(ctx, statuses); err != nil {
		return nil, err
	}
	if statuses, err = starter.waitUntilEnoughServe(ctx, cmp.Or(options.MinReady, DefaultMinReady)); err != nil {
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
	return observe.BuildReport(statuses), err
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
	running := current.Filter(func(status inventory.NodeStatus) bool {
		return status.IsPresent() && status.PID != 0 && status.Release != release
	})
	if _, err := network.ApplyAction(ctx, host.ActionRequest{Action: host.Stop, Names: inventory.ListNames(running)}); err != nil {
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
	// attemptCounts is maxStartAttempts for a node that has been seen running, or has been started.
	attemptCounts map[string]int
	// creationFailures holds the error of each host that could not create its lost nodes again.
	creationFailures map[string]error
	// isStarted holds the nodes that this call has started, and so given the present bootstrap addresses.
	isStarted map[string]bool
	// wasRunning holds the nodes that this call has found running, and has not started since.
	wasRunning map[string]bool
	// isolatedSince holds the time since which each other node has heard none of its running peers.
	isolatedSince map[string]time.Time
}

// startNodes starts or resumes the nodes that need it and have attempts left, and reports whether there were any.
func (s nodeStarter) startNodes(ctx context.Context, statuses []inventory.NodeStatus) (attempted bool, err error) {
	namesByAction := map[host.Action][]string{}
	for _, status := range statuses {
		if !s.isStarted[status.Name] && s.wasRunning[status.Name] && status.PID == 0 && status.StopCause == inventory.ProcessGone {
			// The node may have been about to exit for a stop whose command was interrupted.
			s.attemptCounts[status.Name], s.wasRunning[status.Name] = 0, false
		}
		switch {
		case s.attemptCounts[status.Name] >= maxStartAttempts || status.Reserved != "" || plan.IsUncontrolled(status):
		case status.Paused:
			namesByAction[host.Resume] = append(namesByAction[host.Resume], status.Name)
		case status.MissedDrain && status.PID == 0:
			// If it is a member again, the quorum may need it until it has left.
			namesByAction[host.Drain] = append(namesByAction[host.Drain], status.Name)
		case plan.ClassifyMember(plan.ClassifyStart)(status) == plan.Applicable:
			namesByAction[host.Start] = append(namesByAction[host.Start], status.Name)
		case status.PID != 0 && status.Detail != nil && status.Health != client.HealthDraining:
			// Any other process may be exiting for a stop whose command was interrupted.
			s.attemptCounts[status.Name], s.wasRunning[status.Name] = maxStartAttempts, true
		}
	}
	if stopped := namesByAction[host.Start]; len(stopped) > 0 {
		s.network.ReportProgress("starting %s", inventory.FormatNodeCount(len(stopped)))
	}
	for _, action := range []host.Action{host.Resume, host.Start, host.Drain} {
		succeeded, err := s.network.ApplyAction(ctx, host.ActionRequest{Action: action, Names: namesByAction[action], Release: s.release})
		if err != nil {
			s.network.ReportProgress("%v", err)
		}
		for _, name := range namesByAction[action] {
			s.attemptCounts[name]++
		}
		for _, name := range succeeded {
			s.attemptCounts[name], s.isStarted[name] = maxStartAttempts, action != host.Resume
		}
	}
	return len(namesByAction) > 0, nil
}

// restartIsolatedNodes restarts, once, each node that was already running and hears no peer although
// no fault explains that. All the addresses that it knows may be outdated.
func (s nodeStarter) restartIsolatedNodes(ctx context.Context, statuses []inventory.NodeStatus) {
	answeringCount := len(collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.Detail != nil && !plan.HasFailed(status) }))
	expectsPeers := answeringCount > 1 && !slices.ContainsFunc(statuses, inventory.NodeStatus.HasNetworkFault)
	var names []string
	for _, status := range statuses {
		isIsolated := status.Detail != nil && status.Detail.LiveCount <= 1 && status.Detail.RosterSize > 1 && !status.IsServing() && !plan.HasFailed(status)
		switch since, wasIsolated := s.isolatedSince[status.Name]; {
		case !expectsPeers || !isIsolated || s.isStarted[status.Name] || status.Reserved != "":
			delete(s.isolatedSince, status.Name)
		case !wasIsolated:
			s.isolatedSince[status.Name] = time.Now()
		case time.Since(since) >= isolationTimeout:
			names, s.isStarted[status.Name] = append(names, status.Name), true
		}
	}
	if len(names) == 0 {
		return
	}
	s.network.ReportProgress("restarting %s with the present addresses, because they hear no peer", inventory.FormatNames(names))
	if _, err := s.network.RestartNodes(ctx, host.ActionRequest{Names: names}, nil); err != nil {
		s.network.ReportProgress("%v", err)
	}
}

func (s nodeStarter) explainLostFiles(status inventory.NodeStatus) inventory.NodeStatus {
	if err := s.creationFailures[status.Host]; err != nil && plan.NeedsRecreation(status) {
		status.Reason = "its files are gone, and the host cannot create it again: " + err.Error()
	}
	return status
}

func (s nodeStarter) waitUntilEnoughServe(ctx context.Context, minReady float64) (latest []inventory.NodeStatus, err error) {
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
		if attempted, err := s.startNodes(ctx, collections.Filter(statuses, inventory.NodeStatus.IsPresent)); attempted || err != nil {
			return awaited, err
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
