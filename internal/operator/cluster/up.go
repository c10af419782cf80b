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
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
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
func (n *Network) Up(ctx context.Context, options UpOptions) (*Report, error) {
	if options.ToRelease != "" || len(options.AdoptedNames) > 0 {
		if err := n.CheckExists(); err != nil {
			return nil, err
		}
	} else if err := n.CheckUpgraded(); err != nil {
		return nil, err
	}
	// The command is registered as soon as the network exists, so that Down also cancels it while it prepares the hosts.
	var commandCtx context.Context
	endCommand := func() {}
	defer func() { endCommand() }()
	creationFailures, err := n.ensureNetwork(ctx, options, func() error {
		if commandCtx != nil {
			return n.checkNotCanceled(commandCtx)
		}
		registeredCtx, end, err := n.beginCommand(ctx)
		if err == nil {
			commandCtx, endCommand = registeredCtx, end
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return n.startNetwork(commandCtx, options, creationFailures)
}

// startNetwork is the part of Up that follows ensureNetwork.
func (n *Network) startNetwork(ctx context.Context, options UpOptions, creationFailures map[string]error) (*Report, error) {
	observed, err := n.resolveNodeCopies(ctx)
	if err != nil {
		return nil, err
	}
	if err := n.bindAndCheckReleases(ctx, observed.Nodes, options.ToRelease); err != nil {
		return nil, err
	}
	statuses := observed.Nodes
	if options.ToRelease != "" {
		if statuses, err = n.stopOtherReleases(ctx, options.ToRelease, statuses); err != nil {
			return nil, err
		}
	}
	starter := nodeStarter{network: n, release: options.ToRelease, attemptCounts: map[string]int{}, creationFailures: creationFailures, isStarted: map[string]bool{}, wasRunning: map[string]bool{}, isolatedSince: map[string]time.Time{}}
	for _, advice := range describeSilentHosts(buildReport(statuses)) {
		n.ReportProgress("%s", advice)
	}
	if _, err := starter.startNodes(ctx, statuses); err != nil {
		return nil, err
	}
	if statuses, err = starter.waitUntilEnoughServe(ctx, cmp.Or(options.MinReady, DefaultMinReady)); err != nil {
		return nil, err
	}
	n.applyArchiveSettings(ctx, statuses)
	// The nodes that serve now are the evidence against their other copies.
	var sources []nodeCopy
	if current, err := n.readState(); err == nil && current.needsCopySelection(statuses, observed.unlistedCopies) {
		if observed, err = n.resolveNodeCopies(ctx); err != nil {
			return nil, err
		}
		sources = observed.unlistedCopies
	}
	drained, waitErr := n.listDrainedHolders(ctx, statuses)
	if waitErr != nil && ctx.Err() != nil {
		return nil, waitErr
	}
	hasCopied, err := n.archiveBlocksOfCopies(ctx, slices.Concat(sources, drained))
	if err = errors.Join(waitErr, err, context.Cause(ctx)); err == nil {
		err = n.setRecoveryMinReady(ctx, 0)
	}
	if err != nil {
		n.ReportProgress("%v", err)
	}
	if hasCopied {
		if statuses, err = starter.waitUntilEnoughServe(ctx, cmp.Or(options.MinReady, DefaultMinReady)); err != nil {
			return nil, err
		}
	}
	err = n.RecordEvent(events.Event{Action: events.Ready, Nodes: inventory.ListNames(filterSlice(statuses, func(status NodeStatus) bool { return status.IsServing() && status.Reserved == "" }))})
	failed := filterSlice(statuses, func(status NodeStatus) bool {
		return status.State == inventory.Active && !status.Unmanaged && hasFailed(status)
	})
	if len(failed) > 0 && options.MinReady == 0 {
		return nil, fmt.Errorf("%w\nThe other nodes serve; --min-ready accepts a share of failures", newNodeFailure("serve", failed))
	}
	return buildReport(statuses), err
}

// stopOtherReleases stops the nodes that run another release than release, and returns all statuses afterwards.
func (n *Network) stopOtherReleases(ctx context.Context, release string, statuses []NodeStatus) ([]NodeStatus, error) {
	managed := filterSlice(statuses, func(status NodeStatus) bool { return status.IsPresent() && !status.Unmanaged })
	if err := n.checkReleaseIsPresent(ctx, release, managed); err != nil {
		return nil, err
	}
	outdated := filterSlice(managed, func(status NodeStatus) bool { return status.Release != "" && status.Release != release })
	isRollback, err := n.classifyReleaseChange(ctx, outdated, release)
	if err == nil && !isRollback {
		err = n.checkStoppedNodesAgree(ctx, managed, release)
	}
	if err != nil {
		return nil, err
	}
	current, err := n.GetInventory(ctx)
	if err != nil {
		return nil, err
	}
	if !isRollback {
		if current.IsHaltedByDisagreement() {
			return nil, newDisagreementError(current, release)
		} else if err := n.checkReleaseProposals(ctx, current, release); err != nil {
			return nil, err
		}
	}
	running := current.Filter(func(status NodeStatus) bool {
		return status.IsPresent() && status.PID != 0 && status.Release != release
	})
	if _, err := n.applyAction(ctx, host.ActionRequest{Action: host.Stop, Names: inventory.ListNames(running)}); err != nil {
		return nil, err
	}
	if err := n.MigrateNodes(ctx, release); err != nil {
		return nil, err
	}
	return n.collectStatuses(ctx, nil, processLimits)
}

// nodeStarter starts the nodes of one call of Up, those of a host that answers late included.
type nodeStarter struct {
	network *Network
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
func (s nodeStarter) startNodes(ctx context.Context, statuses []NodeStatus) (attempted bool, err error) {
	namesByAction := map[host.Action][]string{}
	for _, status := range statuses {
		if !s.isStarted[status.Name] && s.wasRunning[status.Name] && status.PID == 0 && status.StopCause == inventory.ProcessGone {
			// The node may have been about to exit for a stop whose command was interrupted.
			s.attemptCounts[status.Name], s.wasRunning[status.Name] = 0, false
		}
		switch {
		case s.attemptCounts[status.Name] >= maxStartAttempts || status.Reserved != "" || isUncontrolled(status):
		case status.Paused:
			namesByAction[host.Resume] = append(namesByAction[host.Resume], status.Name)
		case status.MissedDrain && status.PID == 0:
			// If it is a member again, the quorum may need it until it has left.
			namesByAction[host.Drain] = append(namesByAction[host.Drain], status.Name)
		case classifyMember(classifyStart)(status) == applicable:
			namesByAction[host.Start] = append(namesByAction[host.Start], status.Name)
		case status.PID != 0 && status.Detail != nil && status.Health != client.HealthDraining:
			// Any other process may be exiting for a stop whose command was interrupted.
			s.attemptCounts[status.Name], s.wasRunning[status.Name] = maxStartAttempts, true
		}
	}
	if stopped := namesByAction[host.Start]; len(stopped) > 0 {
		s.network.ReportProgress("starting %s", FormatNodeCount(len(stopped)))
	}
	for _, action := range []host.Action{host.Resume, host.Start, host.Drain} {
		succeeded, err := s.network.applyAction(ctx, host.ActionRequest{Action: action, Names: namesByAction[action], Release: s.release})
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
func (s nodeStarter) restartIsolatedNodes(ctx context.Context, statuses []NodeStatus) {
	answeringCount := len(filterSlice(statuses, func(status NodeStatus) bool { return status.Detail != nil && !hasFailed(status) }))
	expectsPeers := answeringCount > 1 && !slices.ContainsFunc(statuses, NodeStatus.HasNetworkFault)
	var names []string
	for _, status := range statuses {
		isIsolated := status.Detail != nil && status.Detail.LiveCount <= 1 && status.Detail.RosterSize > 1 && !status.IsServing() && !hasFailed(status)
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
	if _, err := s.network.restartNodes(ctx, host.ActionRequest{Names: names}, nil); err != nil {
		s.network.ReportProgress("%v", err)
	}
}

func (s nodeStarter) explainLostFiles(status NodeStatus) NodeStatus {
	if err := s.creationFailures[status.Host]; err != nil && needsRecreation(status) {
		status.Reason = "its files are gone, and the host cannot create it again: " + err.Error()
	}
	return status
}

func (s nodeStarter) waitUntilEnoughServe(ctx context.Context, minReady float64) (latest []NodeStatus, err error) {
	var enoughSince time.Time
	_, hasDeadline := ctx.Deadline()
	hostsAnsweredAt := time.Now()
	// Under churn, all nodes may never serve at the same time.
	hasServed := map[string]bool{}
	err = s.network.waitUntil(ctx, "serve", nil, func(statuses []NodeStatus) ([]NodeStatus, error) {
		isActive := func(status NodeStatus) bool { return status.State == inventory.Active && !status.Unmanaged }
		latest = mapSlice(statuses, s.explainLostFiles)
		active := filterSlice(latest, isActive)
		awaited := filterSlice(active, func(status NodeStatus) bool {
			hasServed[status.Name] = status.IsServing() || status.Reserved != "" && (hasServed[status.Name] || status.Owned)
			return !hasServed[status.Name]
		})
		if attempted, err := s.startNodes(ctx, filterSlice(statuses, NodeStatus.IsPresent)); attempted || err != nil {
			return awaited, err
		}
		allowedCount := len(active) - int(math.Ceil(minReady*float64(len(active))-1e-9))
		if failed := filterSlice(awaited, hasFailed); len(failed) > allowedCount {
			return nil, newNodeFailure("serve", failed)
		}
		if silent := filterSlice(awaited, func(status NodeStatus) bool { return status.HostUnreachable }); len(silent) <= allowedCount {
			hostsAnsweredAt = time.Now()
		} else if !hasDeadline && time.Since(hostsAnsweredAt) >= min(hostLossTimeout, s.network.progressTimeout) {
			return nil, fmt.Errorf("%w\n--timeout waits longer, and --min-ready accepts a share of failures", newHostLossError("serve", silent))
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
