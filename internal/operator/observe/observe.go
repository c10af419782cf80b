package observe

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
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/process"
)

// MarkAnnouncedNodes sets DeletionAnnounced for the nodes that are announced on a host which does not control them.
func MarkAnnouncedNodes(statuses []inventory.NodeStatus, reports map[string][]host.NodeStatus) {
	var names []string
	for _, hostReports := range reports {
		for _, report := range hostReports {
			names = append(names, report.AnnouncedNames...)
		}
	}
	isAnnounced := collections.BuildSet(names)
	for index, status := range statuses {
		statuses[index].DeletionAnnounced = status.DeletionAnnounced || isAnnounced[status.Name]
	}
}

// markKnownArchives gives the archive role to the present nodes whose name is in the archive set.
func markKnownArchives(statuses []inventory.NodeStatus) {
	members := inventory.Inventory{Nodes: statuses}.GetArchiveSet().Members
	isArchive := collections.BuildSet(collections.Map(members, func(member client.Archive) string { return member.Name }))
	for index, status := range statuses {
		statuses[index].Archive = status.Archive || status.IsPresent() && isArchive[status.Name]
	}
}

// addMembers appends those of found that no host has reported.
func (o *Observation) addMembers(found []inventory.NodeStatus, current *spec.State) {
	isReported, hasUnknownHosts := collections.BuildSet(inventory.ListNames(o.Nodes)), len(o.ListUnknownHosts()) > 0
	for _, status := range found {
		// The roster may lag behind the removal of a node that this directory has named.
		index, isLauncherName := inventory.ParseLauncherName(status.Name)
		isRemoved := status.Detail == nil && (current.Registry.Deleted.Contains(status.Name) || isLauncherName && index < current.Settings.NextNodeIndex && !hasUnknownHosts)
		if !isReported[status.Name] && !isRemoved {
			o.Nodes = append(o.Nodes, status)
		}
	}
}

// ReportHostFailures names the failed hosts as progress.
func (o *Observer) ReportHostFailures(failures map[string]error) {
	for _, err := range plan.GroupFailures("host ", failures) {
		o.ReportProgress("%v", err)
	}
}

// StatusLimits bounds one collection of statuses. A timeout of 0 skips its step.
type StatusLimits struct {
	ProbeTimeout, HostTimeout, DiscoveryTimeout time.Duration
	// ConnectTimeout, if set, replaces HostTimeout for a host that has not completed its handshake.
	connectTimeout time.Duration
	// skipsDeadEmptyHosts keeps a dead host without listed nodes from delaying every poll of a wait.
	skipsDeadEmptyHosts bool
	// RecordsStop runs host.RecordStopTask on each agent first, so that no earlier command starts a node after its report.
	RecordsStop bool
}

var (
	// ReportLimits keep GetStatus under 2 s, whatever is dead. ConnectTimeout covers one lost SYN,
	// which is resent after 1 s, and the two round trips of the handshakes.
	ReportLimits = StatusLimits{
		ProbeTimeout: time.Second, connectTimeout: 1300 * time.Millisecond, HostTimeout: 1700 * time.Millisecond, DiscoveryTimeout: 700 * time.Millisecond,
	}
	// DecisionLimits are longer, so that a busy node is not mistaken for a failed one.
	DecisionLimits = StatusLimits{ProbeTimeout: 2 * time.Second, HostTimeout: QueryTimeout, DiscoveryTimeout: 2 * time.Second, skipsDeadEmptyHosts: true}
	// ProcessLimits skip the nodes' APIs.
	ProcessLimits = StatusLimits{HostTimeout: QueryTimeout}
)

// Observation is an inventory, with the reservation.Table.Sequence at which its collection began.
type Observation struct {
	inventory.Inventory
	Sequence uint64
	// UnlistedCopies is the result of findUnlistedCopies.
	UnlistedCopies []NodeCopy
	// HasMovedHosts means that a host has answered at the recorded address of another.
	HasMovedHosts bool
	// RegistryDigests has the result of getRegistryDigest for each host that has answered, except the agents of release 4.
	RegistryDigests map[string]string
}

// CollectStatuses returns the statuses of the named nodes that exist, or of all if names is empty.
func (o *Observer) CollectStatuses(ctx context.Context, names []string, limits StatusLimits) ([]inventory.NodeStatus, error) {
	observed, err := o.ObserveNodes(ctx, names, limits)
	return observed.Nodes, err
}

// ObserveNodes is CollectStatuses, with what a decision needs. It fails if Down has canceled the command of ctx.
func (o *Observer) ObserveNodes(ctx context.Context, names []string, limits StatusLimits) (Observation, error) {
	before, err := o.GetReservations().Read()
	if err != nil {
		return Observation{}, err
	}
	observed, err := o.QueryNodes(ctx, names, limits)
	if err != nil {
		return Observation{}, err
	}
	theta, thetaErr := o.GetTheta()
	after, err := o.GetReservations().Read()
	if err := errors.Join(err, thetaErr); err != nil {
		return Observation{}, err
	}
	self, err := spec.FindSelf(ctx, after)
	observed.Nodes, observed.Theta, observed.Sequence = after.MarkNodes(observed.Nodes, before.Sequence, self), theta, before.Sequence
	if self != nil {
		o.recordDisagreement(ctx, observed.Nodes)
	}
	return observed, err
}

// GetTheta saves decoding the genesis, which lists every first validator, for each observation.
func (o *Observer) GetTheta() (float64, error) {
	current, err := o.ReadState()
	if err != nil {
		return 0, err
	}
	genesis := o.lastGenesis.Load()
	if genesis == nil || genesis.Hash != current.GenesisHash {
		if genesis, err = o.GetGenesis(); err != nil {
			return 0, err
		}
		o.lastGenesis.Store(genesis)
	}
	return genesis.Parameters.Theta, nil
}

// QueryNodes returns an observation without its Theta and reservations. If names is empty or has a name
// that network.json does not list, it follows the hosts' registry, asks every host for all its nodes, and a node for the roster.
func (o *Observer) QueryNodes(ctx context.Context, names []string, limits StatusLimits) (observed Observation, err error) {
	current, err := o.ReadState()
	if err != nil {
		return observed, err
	}
	isNamed := collections.BuildSet(names)
	entries := collections.Filter(current.Nodes, func(entry spec.NodeEntry) bool { return isNamed[entry.Name] })
	group, namesByHost := o.GroupByHost(current, collections.Map(entries, func(entry spec.NodeEntry) inventory.Node { return entry.Node }))
	search := o.startDiscovery(ctx, current, limits)
	visit := func([]host.NodeStatus) {}
	var skipped map[string]error
	if len(names) == 0 || len(entries) < len(isNamed) {
		entries, namesByHost = current.Nodes, nil
		if group, skipped = o.groupValidatorHosts(current, limits); limits.DiscoveryTimeout > 0 {
			visit = func(reports []host.NodeStatus) { search.offerSources(reports, limits.ProbeTimeout > 0) }
		}
	}
	requestedAt := time.Now()
	reports, failures := o.queryHosts(ctx, group, namesByHost, limits, visit)
	maps.Copy(failures, skipped)
	found, isMember := search.finish(ctx)
	if ctx.Err() != nil {
		return observed, context.Cause(ctx)
	}
	if limits.RecordsStop {
		spec.GetStopWatch(ctx).IgnoreEarlierStops()
	} else if err := spec.GetStopWatch(ctx).CheckReports(requestedAt, reports); err != nil {
		return observed, cmp.Or(o.CheckNotCanceled(ctx), err)
	}
	if namesByHost == nil && o.followRegistry(ctx, current, reports, failures, limits.HostTimeout) {
		return o.QueryNodes(ctx, names, limits)
	}
	observed.RegistryDigests = map[string]string{}
	for address, hostReports := range reports {
		if digest := getRegistryDigest(hostReports); digest != "" || len(hostReports) == 0 {
			observed.RegistryDigests[address] = digest
		}
	}
	unlisted := findUnlistedNodes(current, reports, found, isNamed)
	if err := o.adoptNodes(ctx, unlisted); err != nil {
		o.ReportProgress("record the nodes that another operator has added: %v", err)
	}
	entries = spec.SortEntries(slices.Concat(entries, unlisted))
	observed.Nodes, observed.IsMember = mergeHostReports(o.Environment, entries, reports, failures), isMember
	markKnownArchives(observed.Nodes)
	current.Settings.AddReplacedInstances(observed.Nodes)
	observed.UnlistedCopies = findUnlistedCopies(entries, reports)
	observed.ArchiveCount, observed.SilentHosts = current.Settings.ArchiveCount, map[string]string{}
	observed.IsDeletionStarted = current.IsDeletionStarted
	for address, err := range failures {
		observed.HasMovedHosts = observed.HasMovedHosts || errors.Is(err, agent.ErrOtherHost)
		if !errors.Is(err, host.ErrOtherNetwork) {
			observed.SilentHosts[address] = describeSilence(err)
		}
	}
	if err := o.recordAddresses(ctx, entries, observed.Nodes); err != nil {
		o.ReportProgress("record the nodes' new addresses and roles: %v", err)
	}
	observed.addMembers(found, current)
	if isMember != nil {
		o.RecordUnmanagedNodes(ctx, current, observed.Nodes, isMember)
	}
	MarkAnnouncedNodes(observed.Nodes, reports)
	observed.Nodes = observed.Filter(func(status inventory.NodeStatus) bool { return len(names) == 0 || isNamed[status.Name] })
	return observed, nil
}

// groupValidatorHosts returns the hosts that may hold nodes, whether or not network.json lists any. With
// limits.skipsDeadEmptyHosts, those without listed nodes whose last call timed out are in skipped instead.
func (o *Observer) groupValidatorHosts(current *spec.State, limits StatusLimits) (group HostGroup, skipped map[string]error) {
	group, namesByHost := o.GroupByHost(current, current.ListNodes())
	skipped = map[string]error{}
	for _, record := range current.Hosts {
		switch {
		case record.LoadOnly || len(namesByHost[record.Address]) > 0:
		case o.HasTimedOut(record.Address) && limits.skipsDeadEmptyHosts:
			skipped[record.Address] = errors.New("its last call timed out")
		default:
			group.Addresses = append(group.Addresses, record.Address)
		}
	}
	return group, skipped
}

func describeSilence(err error) string { return "the host does not answer: " + err.Error() }

func mergeHostReports(environment process.Environment, entries []spec.NodeEntry, reports map[string][]host.NodeStatus, failures map[string]error) []inventory.NodeStatus {
	return collections.Map(entries, func(entry spec.NodeEntry) inventory.NodeStatus {
		status := inventory.NodeStatus{Node: entry.Node, Owned: !environment.HasExited(entry.Owner), Orphaned: entry.IsOrphaned(environment)}
		status.Health = inventory.HealthStopped
		index := slices.IndexFunc(reports[entry.Host], func(report host.NodeStatus) bool { return report.Name == entry.Name })
		switch err := failures[entry.Host]; {
		case err != nil && entry.State == inventory.Drained:
			status.Reason, status.MayHaveMissedDrain = string(inventory.Drained), true
		case err != nil:
			status.Health, status.HostUnreachable, status.Reason = inventory.HealthUnreachable, true, describeSilence(err)
		case index >= 0:
			mergeHostReport(&status, reports[entry.Host][index])
		default:
			status.RecordMissing, status.Reason = true, describeMissingRecord(entry, status.Owned)
		}
		return status
	})
}

func mergeHostReport(s *inventory.NodeStatus, report host.NodeStatus) {
	s.PID, s.Reason, s.Release, s.Paused, s.Cuts, s.Detail = report.PID, report.Reason, report.Release, report.Paused, report.Cuts, report.Detail
	s.LinkFaults, s.DeletionAnnounced, s.WasStarted = report.LinkFaults, report.DeletionAnnounced, report.WasStarted
	s.ReleaseStartedAtUnixMs, s.StopCause, s.LastCrash = report.ReleaseStartedAtUnixMs, report.StopCause, report.LastCrash
	if report.StopCause == inventory.ExitedWithError {
		s.LastCrash = report.Reason
	}
	// An operator with another directory may have promoted or drained the node, and a restore of its host may have undone a promotion.
	if s.Archive = report.Archive || s.Archive && (report.Detail == nil || report.Detail.Archive); report.Draining && s.State == inventory.Active {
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
func (o *Observer) queryHosts(ctx context.Context, group HostGroup, namesByHost map[string][]string, limits StatusLimits, visit func([]host.NodeStatus)) (map[string][]host.NodeStatus, map[string]error) {
	callCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startedAt := time.Now()
	timer := time.AfterFunc(math.MaxInt64, func() { cancel(fmt.Errorf("no answer within %s", time.Since(startedAt).Round(100*time.Millisecond))) })
	defer timer.Stop()
	cutoff := &answerCutoff{
		limits: limits, setDeadline: func(deadline time.Duration) { timer.Reset(deadline - time.Since(startedAt)) }, connected: map[string]bool{},
		awaited: collections.BuildSet(collections.Filter(group.Addresses, func(address string) bool { return !o.HasTimedOut(address) })),
	}
	reports, failures := CallHosts(callCtx, group, limits.HostTimeout, func(ctx context.Context, address string, target host.Host) ([]host.NodeStatus, error) {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { cutoff.recordConnection(address) }})
		if limits.RecordsStop && address != inventory.LocalHost {
			// The nodes must also stop on a full disk.
			_, _ = host.RecordStopTask.Call(ctx, target, host.RecordStopRequest{IsTemporary: spec.GetStopWatch(ctx) != nil})
		}
		reports, err := target.GetStatus(ctx, host.StatusRequest{Names: namesByHost[address], ProbeTimeoutMs: limits.ProbeTimeout.Milliseconds()})
		visit(reports)
		cutoff.recordResult(time.Since(startedAt), address, err)
		return reports, err
	})
	for address, err := range failures {
		if ctx.Err() == nil && callCtx.Err() != nil && errors.Is(err, context.Cause(callCtx)) {
			o.timedOutHosts.Store(address, struct{}{})
		}
	}
	return reports, failures
}

// recordAddresses stores the addresses, instances and archive roles of statuses, where they differ from those of entries.
func (o *Observer) recordAddresses(ctx context.Context, entries []spec.NodeEntry, statuses []inventory.NodeStatus) error {
	changed := map[string]inventory.Node{}
	for index, entry := range entries {
		if reported := statuses[index].Node; entry.IsPresent() && (reported.APIURL != entry.APIURL || reported.PeerAddress != entry.PeerAddress || reported.Instance != entry.Instance || reported.Archive && !entry.Archive) {
			changed[entry.Name] = reported
		}
	}
	if len(changed) == 0 {
		return nil
	}
	return o.UpdateNodes(ctx, slices.Collect(maps.Keys(changed)), func(entry *spec.NodeEntry) {
		entry.APIURL, entry.PeerAddress, entry.Instance = changed[entry.Name].APIURL, changed[entry.Name].PeerAddress, changed[entry.Name].Instance
		entry.Archive = entry.Archive || changed[entry.Name].Archive
	})
}

// describeMissingRecord returns the reason for a node with RecordMissing.
func describeMissingRecord(entry spec.NodeEntry, isOwned bool) string {
	remedy := "'snownet up' creates it again"
	if entry.State == inventory.Draining {
		remedy = "'snownet drain' finishes its drain"
	} else if entry.State == inventory.Creating && entry.GenesisID == 0 {
		remedy = "repeat its 'snownet add', or give it up with 'snownet drain'"
	}
	if isOwned && entry.State == inventory.Creating {
		return "a running command is creating it; if that fails, " + remedy
	}
	return "the host has no files for this node: mount its disk, or else " + remedy
}

// RecordUnmanagedNodes stores the unmanaged nodes among statuses, which come from a roster. Only a running
// node can name them, and a recovery may find none.
func (o *Observer) RecordUnmanagedNodes(ctx context.Context, current *spec.State, statuses []inventory.NodeStatus, isMember map[string]bool) {
	nodes := collections.Map(collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.Unmanaged }), func(status inventory.NodeStatus) inventory.Node {
		// The roster gives no address for a member that has long been silent.
		if index := slices.IndexFunc(current.UnmanagedNodes, func(node inventory.Node) bool { return node.Name == status.Name }); index >= 0 && status.APIURL == "" {
			return current.UnmanagedNodes[index]
		}
		return status.Node
	})
	members := collections.Filter(nodes, func(node inventory.Node) bool { return isMember[node.Name] })
	diverged := collections.Filter(nodes, func(node inventory.Node) bool { return !isMember[node.Name] })
	if slices.Equal(members, current.UnmanagedNodes) && slices.Equal(diverged, current.DivergedNodes) {
		return
	}
	err := o.UpdateState(ctx, func(latest *spec.State) error {
		latest.UnmanagedNodes, latest.DivergedNodes = members, diverged
		return nil
	})
	if err != nil {
		o.ReportProgress("record the validators that no host manages: %v", err)
	}
}
