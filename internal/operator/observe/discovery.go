package observe

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

const (
	// maxRosterSources is the number of nodes that are asked for the roster, one after the other.
	maxRosterSources = 3
	// maxProbedSources is the size of a random sample that all but certainly includes a serving quorum's member.
	maxProbedSources = 32
)

// Discovery finds the members of the roster that network.json does not list: those that were started by
// hand, and those that an operator with another directory has added. It runs while the hosts are
// queried, from the first reports on, so that it adds nothing to the wait for a dead host.
type Discovery struct {
	Network *Observer
	Current *spec.State
	// timeout bounds each request.
	Timeout time.Duration
	// sources receives the nodes that probably serve, and drops those that do not fit.
	sources chan host.NodeStatus
	worker  sync.WaitGroup

	mutex sync.Mutex
	// candidates has every node that may answer.
	candidates []host.NodeStatus

	// The worker sets IsMember, if it gets a roster, and found.
	IsMember map[string]bool
	Found    []inventory.NodeStatus
}

func (o *Observer) startDiscovery(ctx context.Context, current *spec.State, limits StatusLimits) *Discovery {
	d := &Discovery{Network: o, Current: current, Timeout: limits.DiscoveryTimeout, sources: make(chan host.NodeStatus, maxRosterSources)}
	d.worker.Go(func() {
		for range maxRosterSources {
			source, isOpen := <-d.sources
			if !isOpen {
				return
			}
			if d.probeSource(ctx, &source); isServingSource(source) && d.ReadRoster(ctx, source.APIURL) {
				return
			}
		}
	})
	return d
}

// offerSources is called with each host's reports.
func (d *Discovery) offerSources(reports []host.NodeStatus, wereProbed bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, report := range reports {
		if report.Detail == nil && (wereProbed || report.PID == 0 || report.Paused) {
			continue
		}
		if isServingSource(report) || !wereProbed && len(report.Cuts) == 0 {
			select {
			case d.sources <- report:
			default:
			}
		}
		d.candidates = append(d.candidates, report)
	}
}

// isServingSource excludes a node in a partition, which reports serving for a few seconds after the cut.
func isServingSource(source host.NodeStatus) bool {
	return source.Detail != nil && client.IsServing(source.Detail.Health) && len(source.Cuts) == 0
}

// probeSource sets source.Detail if the host has not, and the node answers.
func (d *Discovery) probeSource(ctx context.Context, source *host.NodeStatus) {
	if source.Detail != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	if detail, err := inventory.Probe(ctx, d.Network.NewNodeClient(source.APIURL), source.Name, d.Current.GenesisHash); err == nil {
		source.Detail = &detail
	}
}

// finish must be called after the last offerSources.
func (d *Discovery) finish(ctx context.Context) (found []inventory.NodeStatus, isMember map[string]bool) {
	close(d.sources)
	if d.worker.Wait(); d.IsMember == nil {
		d.readNewestRoster(ctx)
	}
	return d.Found, d.IsMember
}

// readNewestRoster asks the most advanced candidate. That is a stalled one only if none serves.
func (d *Discovery) readNewestRoster(ctx context.Context) {
	var probers sync.WaitGroup
	for _, index := range rand.Perm(len(d.candidates))[:min(len(d.candidates), maxProbedSources)] {
		probers.Go(func() { d.probeSource(ctx, &d.candidates[index]) })
	}
	probers.Wait()
	sources := collections.Filter(d.candidates, func(source host.NodeStatus) bool {
		return source.Detail != nil && (client.IsServing(source.Detail.Health) || source.Detail.Health == client.HealthStalled)
	})
	if len(sources) > 0 {
		d.ReadRoster(ctx, slices.MaxFunc(sources, func(a, b host.NodeStatus) int {
			return cmp.Or(cmp.Compare(inventory.GetRecency(a.Detail.Health), inventory.GetRecency(b.Detail.Health)), cmp.Compare(a.Detail.AcceptedHeight, b.Detail.AcceptedHeight))
		}).APIURL)
	}
}

// ReadRoster reports whether the node at apiURL gave a roster.
func (d *Discovery) ReadRoster(ctx context.Context, apiURL string) bool {
	requestCtx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	roster, err := d.Network.NewNodeClient(apiURL).GetRoster(requestCtx)
	if err != nil || roster.GenesisHash != d.Current.GenesisHash.String() {
		return false
	}
	isListed := collections.BuildSet(collections.Map(d.Current.Nodes, func(entry spec.NodeEntry) string { return entry.Name }))
	d.IsMember = collections.BuildSet(collections.Map(roster.Members, func(member client.Member) string { return member.Name }))
	// A diverged node cannot rejoin after its eviction, so no later roster names it.
	for _, node := range slices.Concat(d.Current.UnmanagedNodes, d.Current.DivergedNodes) {
		if !d.IsMember[node.Name] {
			roster.Members = append(roster.Members, client.Member{Name: node.Name, Site: node.Site, APIURL: node.APIURL, PeerAddress: node.PeerAddress})
		}
	}
	unlisted := collections.Filter(roster.Members, func(member client.Member) bool { return !isListed[member.Name] })
	statuses := make([]inventory.NodeStatus, len(unlisted))
	var workers sync.WaitGroup
	for index, member := range unlisted {
		workers.Go(func() { statuses[index] = d.inspectMember(ctx, member) })
	}
	workers.Wait()
	d.Found = collections.Filter(statuses, func(status inventory.NodeStatus) bool {
		return d.IsMember[status.Name] || status.Health == client.HealthDiverged
	})
	slices.SortFunc(d.Found, func(a, b inventory.NodeStatus) int { return cmp.Compare(a.Name, b.Name) })
	return true
}

// inspectMember asks the member itself, and at the same time the agents on its machine.
func (d *Discovery) inspectMember(ctx context.Context, member client.Member) inventory.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	status := inventory.NodeStatus{
		Node:   inventory.Node{Name: member.Name, Site: member.Site, APIURL: member.APIURL, PeerAddress: member.PeerAddress, State: inventory.Active, Unmanaged: true},
		Health: inventory.HealthUnreachable, Reason: "it is in the roster, but its address is unknown",
	}
	parsed, err := url.Parse(member.APIURL)
	if member.APIURL == "" || err != nil {
		return status
	}
	status.Host = parsed.Hostname()
	var detail client.Status
	var prober sync.WaitGroup
	prober.Go(func() {
		detail, err = inventory.Probe(ctx, d.Network.NewNodeClient(member.APIURL), member.Name, d.Current.GenesisHash)
	})
	address, report := d.findAgent(ctx, status.Node)
	if prober.Wait(); err != nil {
		status.Reason = "it is in the roster, but does not answer: " + err.Error()
	} else {
		status.SetDetail(&detail)
		status.Release, status.Archive = detail.Release, detail.Archive
	}
	if address != "" {
		status.Node, status.PID, status.Release = spec.BuildEntry(address, report).Node, report.PID, report.Release
	} else if status.Health == client.HealthDraining {
		status.State = inventory.Draining
	}
	return status
}

// findAgent returns the address and the report of the agent that runs node, or "".
func (d *Discovery) findAgent(ctx context.Context, node inventory.Node) (address string, report host.NodeStatus) {
	if _, isLauncherName := inventory.ParseLauncherName(node.Name); !isLauncherName {
		return "", report
	}
	group := d.Network.GroupAllHosts(d.Current)
	group.Addresses = collections.Filter(group.Addresses, func(address string) bool {
		return plan.Selector{Host: node.Host}.MatchesLocation(inventory.Node{Host: address})
	})
	reportsByHost, _ := CallHosts(ctx, group, d.Timeout, func(ctx context.Context, _ string, target host.Host) ([]host.NodeStatus, error) {
		return target.GetStatus(ctx, host.StatusRequest{Names: []string{node.Name}})
	})
	for address, reports := range reportsByHost {
		if len(reports) == 1 && reports[0].APIURL == node.APIURL {
			return address, reports[0]
		}
	}
	return "", report
}

// findUnlistedNodes returns the undrained nodes that an agent has started and that s lacks. found has
// the members that the discovery located, which may be newer than reports. A node whose record is unavailable
// may be a stale copy or half deleted, so it counts only if the operator has named it in isNamed.
func findUnlistedNodes(s *spec.State, reports map[string][]host.NodeStatus, found []inventory.NodeStatus, isNamed map[string]bool) (unlisted []spec.NodeEntry) {
	isListed := collections.BuildSet(collections.Map(s.Nodes, func(entry spec.NodeEntry) string { return entry.Name }))
	addNode := func(node inventory.Node) {
		if !isListed[node.Name] && node.IsPresent() && !node.Unmanaged && node.Host != inventory.LocalHost {
			node.State = inventory.Active // The host's reports say whether another operator drains it.
			unlisted, isListed[node.Name] = append(unlisted, spec.NodeEntry{Node: node}), true
		}
	}
	for _, status := range found {
		addNode(status.Node)
	}
	for _, address := range slices.Sorted(maps.Keys(reports)) {
		for _, report := range reports[address] {
			if report.WasStarted && !s.IsStoppedSupersededCopy(address, report) {
				addNode(spec.BuildEntry(address, report).Node)
			}
		}
	}
	for _, record := range s.Hosts {
		for _, report := range reports[record.Address] {
			if report.Site == "" && isNamed[report.Name] && !s.Registry.Deleted.Contains(report.Name) && !s.IsStoppedSupersededCopy(record.Address, report) {
				addNode(inventory.Node{Name: report.Name, Site: cmp.Or(record.Site, spec.FormatSiteName(0)), Host: record.Address, State: inventory.Active})
			}
		}
	}
	return unlisted
}

// adoptNodes adds unlisted to network.json, so that every command can control them.
func (o *Observer) adoptNodes(ctx context.Context, unlisted []spec.NodeEntry) error {
	if len(unlisted) == 0 {
		return nil
	}
	return o.UpdateState(ctx, func(current *spec.State) error {
		isHost := collections.BuildSet(o.GroupAllHosts(current).Addresses)
		for _, entry := range unlisted {
			if isHost[entry.Host] && len(current.FindEntries([]string{entry.Name})) == 0 {
				current.Nodes = append(current.Nodes, entry)
				current.Settings.NextNodeIndex = max(current.Settings.NextNodeIndex, inventory.ParseNodeIndex(entry.Name)+1)
			}
		}
		spec.SortEntries(current.Nodes)
		return nil
	})
}

func (o *Observer) NewNodeClient(apiURL string) *client.Client {
	return client.New(apiURL).WithHTTPClient(o.nodeClient).WithoutChainChecks()
}
