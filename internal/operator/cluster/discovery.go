package cluster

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
)

const (
	// maxRosterSources is the number of nodes that are asked for the roster, one after the other.
	maxRosterSources = 3
	// maxProbedSources is the size of a random sample that all but certainly includes a serving quorum's member.
	maxProbedSources = 32
)

// discovery finds the members of the roster that network.json does not list: those that were started by
// hand, and those that an operator with another directory has added. It runs while the hosts are
// queried, from the first reports on, so that it adds nothing to the wait for a dead host.
type discovery struct {
	network *Network
	current *state
	// timeout bounds each request.
	timeout time.Duration
	// sources receives the nodes that probably serve, and drops those that do not fit.
	sources chan host.NodeStatus
	worker  sync.WaitGroup

	mutex sync.Mutex
	// candidates has every node that may answer.
	candidates []host.NodeStatus

	// The worker sets isMember, if it gets a roster, and found.
	isMember map[string]bool
	found    []NodeStatus
}

func (n *Network) startDiscovery(ctx context.Context, current *state, limits statusLimits) *discovery {
	d := &discovery{network: n, current: current, timeout: limits.discoveryTimeout, sources: make(chan host.NodeStatus, maxRosterSources)}
	d.worker.Go(func() {
		for range maxRosterSources {
			source, isOpen := <-d.sources
			if !isOpen {
				return
			}
			if d.probeSource(ctx, &source); isServingSource(source) && d.readRoster(ctx, source.APIURL) {
				return
			}
		}
	})
	return d
}

// offerSources is called with each host's reports.
func (d *discovery) offerSources(reports []host.NodeStatus, wereProbed bool) {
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
func (d *discovery) probeSource(ctx context.Context, source *host.NodeStatus) {
	if source.Detail != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, d.timeout)
	defer cancel()
	if detail, err := inventory.Probe(ctx, d.network.newNodeClient(source.APIURL), source.Name, d.current.GenesisHash); err == nil {
		source.Detail = &detail
	}
}

// finish must be called after the last offerSources.
func (d *discovery) finish(ctx context.Context) (found []NodeStatus, isMember map[string]bool) {
	close(d.sources)
	if d.worker.Wait(); d.isMember == nil {
		d.readNewestRoster(ctx)
	}
	return d.found, d.isMember
}

// readNewestRoster asks the most advanced candidate. That is a stalled one only if none serves.
func (d *discovery) readNewestRoster(ctx context.Context) {
	var probers sync.WaitGroup
	for _, index := range rand.Perm(len(d.candidates))[:min(len(d.candidates), maxProbedSources)] {
		probers.Go(func() { d.probeSource(ctx, &d.candidates[index]) })
	}
	probers.Wait()
	sources := filterSlice(d.candidates, func(source host.NodeStatus) bool {
		return source.Detail != nil && (client.IsServing(source.Detail.Health) || source.Detail.Health == client.HealthStalled)
	})
	if len(sources) > 0 {
		d.readRoster(ctx, slices.MaxFunc(sources, func(a, b host.NodeStatus) int {
			return cmp.Or(cmp.Compare(inventory.GetRecency(a.Detail.Health), inventory.GetRecency(b.Detail.Health)), cmp.Compare(a.Detail.AcceptedHeight, b.Detail.AcceptedHeight))
		}).APIURL)
	}
}

// readRoster reports whether the node at apiURL gave a roster.
func (d *discovery) readRoster(ctx context.Context, apiURL string) bool {
	requestCtx, cancel := context.WithTimeout(ctx, d.timeout)
	defer cancel()
	roster, err := d.network.newNodeClient(apiURL).GetRoster(requestCtx)
	if err != nil || roster.GenesisHash != d.current.GenesisHash.String() {
		return false
	}
	isListed := buildSet(mapSlice(d.current.Nodes, func(entry nodeEntry) string { return entry.Name }))
	d.isMember = buildSet(mapSlice(roster.Members, func(member client.Member) string { return member.Name }))
	// A diverged node cannot rejoin after its eviction, so no later roster names it.
	for _, node := range slices.Concat(d.current.UnmanagedNodes, d.current.DivergedNodes) {
		if !d.isMember[node.Name] {
			roster.Members = append(roster.Members, client.Member{Name: node.Name, Site: node.Site, APIURL: node.APIURL, PeerAddress: node.PeerAddress})
		}
	}
	unlisted := filterSlice(roster.Members, func(member client.Member) bool { return !isListed[member.Name] })
	statuses := make([]NodeStatus, len(unlisted))
	var workers sync.WaitGroup
	for index, member := range unlisted {
		workers.Go(func() { statuses[index] = d.inspectMember(ctx, member) })
	}
	workers.Wait()
	d.found = filterSlice(statuses, func(status NodeStatus) bool { return d.isMember[status.Name] || status.Health == client.HealthDiverged })
	slices.SortFunc(d.found, func(a, b NodeStatus) int { return cmp.Compare(a.Name, b.Name) })
	return true
}

// inspectMember asks the member itself, and at the same time the agents on its machine.
func (d *discovery) inspectMember(ctx context.Context, member client.Member) NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, d.timeout)
	defer cancel()
	status := NodeStatus{
		Node:   Node{Name: member.Name, Site: member.Site, APIURL: member.APIURL, PeerAddress: member.PeerAddress, State: inventory.Active, Unmanaged: true},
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
		detail, err = inventory.Probe(ctx, d.network.newNodeClient(member.APIURL), member.Name, d.current.GenesisHash)
	})
	address, report := d.findAgent(ctx, status.Node)
	if prober.Wait(); err != nil {
		status.Reason = "it is in the roster, but does not answer: " + err.Error()
	} else {
		status.SetDetail(&detail)
		status.Release, status.Archive = detail.Release, detail.Archive
	}
	if address != "" {
		status.Node, status.PID, status.Release = buildEntry(address, report).Node, report.PID, report.Release
	} else if status.Health == client.HealthDraining {
		status.State = inventory.Draining
	}
	return status
}

// findAgent returns the address and the report of the agent that runs node, or "".
func (d *discovery) findAgent(ctx context.Context, node Node) (address string, report host.NodeStatus) {
	if _, isLauncherName := parseLauncherName(node.Name); !isLauncherName {
		return "", report
	}
	group := d.network.groupAllHosts(d.current)
	group.addresses = filterSlice(group.addresses, func(address string) bool { return Selector{Host: node.Host}.matchesLocation(Node{Host: address}) })
	reportsByHost, _ := callHosts(ctx, group, d.timeout, func(ctx context.Context, _ string, target host.Host) ([]host.NodeStatus, error) {
		return target.GetStatus(ctx, host.StatusRequest{Names: []string{node.Name}})
	})
	for address, reports := range reportsByHost {
		if len(reports) == 1 && reports[0].APIURL == node.APIURL {
			return address, reports[0]
		}
	}
	return "", report
}

// addMembers appends those of found that no host has reported. nextNodeIndex is that of network.json.
func (o *observation) addMembers(found []NodeStatus, nextNodeIndex int) {
	isReported, hasUnknownHosts := buildSet(inventory.ListNames(o.Nodes)), len(o.ListUnknownHosts()) > 0
	for _, status := range found {
		// The roster may lag behind the removal of a node that this directory has named.
		index, isLauncherName := parseLauncherName(status.Name)
		isRemoved := status.Detail == nil && isLauncherName && index < nextNodeIndex && !hasUnknownHosts
		if !isReported[status.Name] && !isRemoved {
			o.Nodes = append(o.Nodes, status)
		}
	}
}

// findUnlistedNodes returns the undrained nodes that an agent has started and that s lacks. found has
// the members that the discovery located, which may be newer than reports.
func (s *state) findUnlistedNodes(reports map[string][]host.NodeStatus, found []NodeStatus) (unlisted []nodeEntry) {
	isListed := buildSet(mapSlice(s.Nodes, func(entry nodeEntry) string { return entry.Name }))
	addNode := func(node Node) {
		if !isListed[node.Name] && node.IsPresent() && !node.Unmanaged && node.Host != inventory.LocalHost {
			node.State = inventory.Active // The host's reports say whether another operator drains it.
			unlisted, isListed[node.Name] = append(unlisted, nodeEntry{Node: node}), true
		}
	}
	for _, status := range found {
		addNode(status.Node)
	}
	for _, address := range slices.Sorted(maps.Keys(reports)) {
		for _, report := range reports[address] {
			if report.WasStarted && !s.isStoppedSupersededCopy(address, report) {
				addNode(buildEntry(address, report).Node)
			}
		}
	}
	return unlisted
}

// adoptNodes adds unlisted to network.json, so that every command can control them.
func (n *Network) adoptNodes(ctx context.Context, unlisted []nodeEntry) error {
	if len(unlisted) == 0 {
		return nil
	}
	return n.updateState(ctx, func(current *state) error {
		isHost := buildSet(n.groupAllHosts(current).addresses)
		for _, entry := range unlisted {
			if isHost[entry.Host] && len(current.findEntries([]string{entry.Name})) == 0 {
				current.Nodes = append(current.Nodes, entry)
				current.Settings.NextNodeIndex = max(current.Settings.NextNodeIndex, parseNodeIndex(entry.Name)+1)
			}
		}
		sortEntries(current.Nodes)
		return nil
	})
}

// sortEntries puts entries in order of creation, and returns them.
func sortEntries(entries []nodeEntry) []nodeEntry {
	slices.SortStableFunc(entries, func(a, b nodeEntry) int { return parseNodeIndex(a.Name) - parseNodeIndex(b.Name) })
	return entries
}

func (n *Network) newNodeClient(apiURL string) *client.Client {
	return client.New(apiURL).WithHTTPClient(n.nodeClient).WithoutChainChecks()
}
