package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http/httptrace"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/process"
)

// statusLimits bounds one collection of statuses. A timeout of 0 skips its step.
type statusLimits struct {
	probeTimeout, hostTimeout, discoveryTimeout time.Duration
	// connectTimeout, if set, replaces hostTimeout for a host that has not completed its handshake.
	connectTimeout time.Duration
	// skipsDeadEmptyHosts keeps a dead host without listed nodes from delaying every poll of a wait.
	skipsDeadEmptyHosts bool
	// recordsStop runs host.RecordStopTask on each agent first, so that no earlier command starts a node after its report.
	recordsStop bool
}

var (
	// reportLimits keep GetStatus under 2 s, whatever is dead. connectTimeout covers one lost SYN,
	// which is resent after 1 s, and the two round trips of the handshakes.
	reportLimits = statusLimits{
		probeTimeout: time.Second, connectTimeout: 1300 * time.Millisecond, hostTimeout: 1700 * time.Millisecond, discoveryTimeout: 700 * time.Millisecond,
	}
	// decisionLimits are longer, so that a busy node is not mistaken for a failed one.
	decisionLimits = statusLimits{probeTimeout: 2 * time.Second, hostTimeout: queryTimeout, discoveryTimeout: 2 * time.Second, skipsDeadEmptyHosts: true}
	// processLimits skip the nodes' APIs.
	processLimits = statusLimits{hostTimeout: queryTimeout}
)

// observation is an inventory, with the reservation.Table.Sequence at which its collection began.
type observation struct {
	inventory.Inventory
	sequence uint64
	// isMember holds the names in the roster. It is nil if no node listed them.
	isMember map[string]bool
	// unlistedCopies is the result of findUnlistedCopies.
	unlistedCopies []nodeCopy
	// hasMovedHosts means that a host has answered at the recorded address of another.
	hasMovedHosts bool
}

// collectStatuses returns the statuses of the named nodes that exist, or of all if names is empty.
func (n *Network) collectStatuses(ctx context.Context, names []string, limits statusLimits) ([]NodeStatus, error) {
	observed, err := n.observeNodes(ctx, names, limits)
	return observed.Nodes, err
}

// observeNodes is collectStatuses, with what a decision needs. It fails if Down has canceled the command of ctx.
func (n *Network) observeNodes(ctx context.Context, names []string, limits statusLimits) (observation, error) {
	before, err := n.getReservations().Read()
	if err != nil {
		return observation{}, err
	}
	observed, err := n.queryNodes(ctx, names, limits)
	if err != nil {
		return observation{}, err
	}
	theta, thetaErr := n.getTheta()
	after, err := n.getReservations().Read()
	if err := errors.Join(err, thetaErr); err != nil {
		return observation{}, err
	}
	self, err := findSelf(ctx, after)
	observed.Nodes, observed.Theta, observed.sequence = after.MarkNodes(observed.Nodes, before.Sequence, self), theta, before.Sequence
	if self != nil {
		n.recordDisagreement(ctx, observed.Nodes)
	}
	return observed, err
}

// getTheta saves decoding the genesis, which lists every first validator, for each observation.
func (n *Network) getTheta() (float64, error) {
	current, err := n.readState()
	if err != nil {
		return 0, err
	}
	genesis := n.lastGenesis.Load()
	if genesis == nil || genesis.Hash != current.GenesisHash {
		if genesis, err = n.GetGenesis(); err != nil {
			return 0, err
		}
		n.lastGenesis.Store(genesis)
	}
	return genesis.Parameters.Theta, nil
}

// queryNodes returns an observation without its Theta and reservations. If names is empty or has a name
// that network.json does not list, it asks every host for all its nodes, and a node for the roster.
func (n *Network) queryNodes(ctx context.Context, names []string, limits statusLimits) (observed observation, err error) {
	current, err := n.readState()
	if err != nil {
		return observed, err
	}
	isNamed := buildSet(names)
	entries := filterSlice(current.Nodes, func(entry nodeEntry) bool { return isNamed[entry.Name] })
	group, namesByHost := n.groupByHost(current, mapSlice(entries, func(entry nodeEntry) Node { return entry.Node }))
	search := n.startDiscovery(ctx, current, limits)
	visit := func([]host.NodeStatus) {}
	var skipped map[string]error
	if len(names) == 0 || len(entries) < len(isNamed) {
		entries, namesByHost = current.Nodes, nil
		if group, skipped = n.groupValidatorHosts(current, limits); limits.discoveryTimeout > 0 {
			visit = func(reports []host.NodeStatus) { search.offerSources(reports, limits.probeTimeout > 0) }
		}
	}
	requestedAt := time.Now()
	reports, failures := n.queryHosts(ctx, group, namesByHost, limits, visit)
	maps.Copy(failures, skipped)
	found, isMember := search.finish(ctx)
	if ctx.Err() != nil {
		return observed, context.Cause(ctx)
	}
	if limits.recordsStop {
		getStopWatch(ctx).ignoreEarlierStops()
	} else if err := getStopWatch(ctx).checkReports(requestedAt, reports); err != nil {
		return observed, cmp.Or(n.checkNotCanceled(ctx), err)
	}
	unlisted := current.findUnlistedNodes(reports, found)
	if err := n.adoptNodes(ctx, unlisted); err != nil {
		n.ReportProgress("record the nodes that another operator has added: %v", err)
	}
	entries = sortEntries(slices.Concat(entries, unlisted))
	observed.Nodes, observed.isMember = mergeHostReports(n.Environment, entries, reports, failures), isMember
	markKnownArchives(observed.Nodes)
	current.Settings.addReplacedInstances(observed.Nodes)
	observed.unlistedCopies = findUnlistedCopies(entries, reports)
	observed.ArchiveCount, observed.SilentHosts = current.Settings.ArchiveCount, map[string]string{}
	for address, err := range failures {
		observed.hasMovedHosts = observed.hasMovedHosts || errors.Is(err, agent.ErrOtherHost)
		if !errors.Is(err, host.ErrOtherNetwork) {
			observed.SilentHosts[address] = describeSilence(err)
		}
	}
	if err := n.recordAddresses(ctx, entries, observed.Nodes); err != nil {
		n.ReportProgress("record the nodes' new addresses and roles: %v", err)
	}
	observed.addMembers(found, current.Settings.NextNodeIndex)
	if isMember != nil {
		n.recordUnmanagedNodes(ctx, current, observed.Nodes, isMember)
	}
	markAnnouncedNodes(observed.Nodes, reports)
	observed.Nodes = observed.Filter(func(status NodeStatus) bool { return len(names) == 0 || isNamed[status.Name] })
	return observed, nil
}

// groupValidatorHosts returns the hosts that may hold nodes, whether or not network.json lists any. With
// limits.skipsDeadEmptyHosts, those without listed nodes whose last call timed out are in skipped instead.
func (n *Network) groupValidatorHosts(current *state, limits statusLimits) (group hostGroup, skipped map[string]error) {
	group, namesByHost := n.groupByHost(current, current.listNodes())
	skipped = map[string]error{}
	for _, record := range current.Hosts {
		switch _, hasTimedOut := n.timedOutHosts.Load(record.Address); {
		case record.LoadOnly || len(namesByHost[record.Address]) > 0:
		case hasTimedOut && limits.skipsDeadEmptyHosts:
			skipped[record.Address] = errors.New("its last call timed out")
		default:
			group.addresses = append(group.addresses, record.Address)
		}
	}
	return group, skipped
}

func describeSilence(err error) string { return "the host does not answer: " + err.Error() }

func mergeHostReports(environment process.Environment, entries []nodeEntry, reports map[string][]host.NodeStatus, failures map[string]error) []NodeStatus {
	return mapSlice(entries, func(entry nodeEntry) NodeStatus {
		status := NodeStatus{Node: entry.Node, Owned: !environment.HasExited(entry.Owner), Orphaned: entry.isOrphaned(environment)}
		status.Health = inventory.HealthStopped
		index := slices.IndexFunc(reports[entry.Host], func(report host.NodeStatus) bool { return report.Name == entry.Name })
		switch err := failures[entry.Host]; {
		case err != nil && entry.State == inventory.Drained:
			status.Reason = string(inventory.Drained)
		case err != nil:
			status.Health, status.HostUnreachable, status.Reason = inventory.HealthUnreachable, true, describeSilence(err)
		case index >= 0:
			mergeHostReport(&status, reports[entry.Host][index])
		default:
			status.RecordMissing, status.Reason = true, describeMissingRecord(entry)
		}
		return status
	})
}

func mergeHostReport(s *NodeStatus, report host.NodeStatus) {
	s.PID, s.Reason, s.Release, s.Paused, s.Cuts, s.Detail = report.PID, report.Reason, report.Release, report.Paused, report.Cuts, report.Detail
	s.LinkFaults, s.DeletionAnnounced, s.WasStarted = report.LinkFaults, report.DeletionAnnounced, report.WasStarted
	s.ReleaseStartedAtUnixMs, s.StopCause = report.ReleaseStartedAtUnixMs, report.StopCause
	// An operator with another directory may have promoted or drained the node.
	if s.Archive = s.Archive || report.Archive; report.Draining && s.State == inventory.Active {
		s.State = inventory.Draining
	}
	s.APIURL, s.PeerAddress = cmp.Or(report.APIURL, s.APIURL), cmp.Or(report.PeerAddress, s.PeerAddress)
	s.DataDirectory, s.DataLost = cmp.Or(report.DataDirectory, s.DataDirectory), report.DataLost
	s.Instance, s.Disk, s.ReplacedInstances = cmp.Or(report.Instance, s.Instance), report.Disk, report.ReplacedInstances
	switch {
	case report.Drained:
		s.State = inventory.Drained
	case s.State == inventory.Drained && report.WasStarted:
		s.State, s.Orphaned, s.MissedDrain, s.Reason = inventory.Draining, true, true, "its host missed its drain: run 'snownet up', or 'snownet drain' on it"
		if report.PID != 0 {
			s.Health, s.Reason = client.HealthDraining, "it runs again after its drain: run 'snownet drain' on it"
		}
	case report.Detail != nil:
		s.SetDetail(report.Detail)
	case report.PID != 0:
		s.Health = inventory.HealthUnreachable
	}
}

// queryHosts returns the hosts' reports, and passes each one to visit as it arrives. A host that is not
// in namesByHost reports on all its nodes.
func (n *Network) queryHosts(ctx context.Context, group hostGroup, namesByHost map[string][]string, limits statusLimits, visit func([]host.NodeStatus)) (map[string][]host.NodeStatus, map[string]error) {
	callCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startedAt := time.Now()
	timer := time.AfterFunc(math.MaxInt64, func() { cancel(fmt.Errorf("no answer within %s", time.Since(startedAt).Round(100*time.Millisecond))) })
	defer timer.Stop()
	cutoff := &answerCutoff{
		limits: limits, setDeadline: func(deadline time.Duration) { timer.Reset(deadline - time.Since(startedAt)) }, connected: map[string]bool{},
		awaited: buildSet(filterSlice(group.addresses, func(address string) bool {
			_, hasTimedOut := n.timedOutHosts.Load(address)
			return !hasTimedOut
		})),
	}
	reports, failures := callHosts(callCtx, group, limits.hostTimeout, func(ctx context.Context, address string, target host.Host) ([]host.NodeStatus, error) {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { cutoff.recordConnection(address) }})
		if limits.recordsStop && address != inventory.LocalHost {
			// The nodes must also stop on a full disk.
			_, _ = host.RecordStopTask.Call(ctx, target, struct{}{})
		}
		reports, err := target.GetStatus(ctx, host.StatusRequest{Names: namesByHost[address], ProbeTimeoutMs: limits.probeTimeout.Milliseconds()})
		visit(reports)
		cutoff.recordResult(time.Since(startedAt), address, err)
		return reports, err
	})
	for address, err := range failures {
		if ctx.Err() == nil && callCtx.Err() != nil && errors.Is(err, context.Cause(callCtx)) {
			n.timedOutHosts.Store(address, struct{}{})
		}
	}
	return reports, failures
}
