package cluster

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// maxRosterSources is the number of nodes that are asked for the roster, one after the other.
const maxRosterSources = 3

// discovery finds the members of the roster that network.json does not list: those that were started by
// hand, and those that an operator with another directory has added. It runs while the hosts are
// queried, from the first reports on, so that it adds nothing to the wait for a dead host.
type discovery struct {
	network *Network
	current *state
	// timeout bounds each request.
	timeout time.Duration
	// sources receives the API URL of nodes that can be asked, and drops those that do not fit.
	sources chan string
	worker  sync.WaitGroup

	// The worker sets isMember, if it gets a roster, and found.
	isMember map[string]bool
	found    []NodeStatus
}

func (n *Network) startDiscovery(ctx context.Context, current *state, limits statusLimits) *discovery {
	d := &discovery{network: n, current: current, timeout: limits.discoveryTimeout, sources: make(chan string, maxRosterSources)}
	d.worker.Go(func() {
		for range maxRosterSources {
			if source, isOpen := <-d.sources; !isOpen || d.readRoster(ctx, source) {
				return
			}
		}
	})
	return d
}

// offerSources is called with each host's reports.
func (d *discovery) offerSources(reports []host.NodeStatus, wereProbed bool) {
	for _, report := range reports {
		isCaughtUp := report.Detail != nil && (client.IsServing(report.Detail.Health) || report.Detail.Health == client.HealthStalled)
		if isCaughtUp || !wereProbed && report.PID != 0 && !report.Paused {
			select {
			case d.sources <- report.APIURL:
			default:
			}
		}
	}
}

// finish must be called after the last offerSources.
func (d *discovery) finish() (found []NodeStatus, isMember map[string]bool) {
	close(d.sources)
	d.worker.Wait()
	return d.found, d.isMember
}

// readRoster reports whether the node at apiURL gave a roster. A node of release 1 gives none.
func (d *discovery) readRoster(ctx context.Context, apiURL string) bool {
	requestCtx, cancel := context.WithTimeout(ctx, d.timeout)
	defer cancel()
	roster, err := d.network.newNodeClient(apiURL).GetRoster(requestCtx)
	if err != nil || roster.GenesisHash != d.current.GenesisHash.String() {
		return false
	}
	isListed := buildSet(mapSlice(d.current.Nodes, func(entry nodeEntry) string { return entry.Name }))
	unlisted := filterSlice(roster.Members, func(member client.Member) bool { return !isListed[member.Name] })
	statuses := make([]NodeStatus, len(unlisted))
	var workers sync.WaitGroup
	for index, member := range unlisted {
		workers.Go(func() { statuses[index] = d.inspectMember(ctx, member) })
	}
	workers.Wait()
	d.isMember = buildSet(mapSlice(roster.Members, func(member client.Member) string { return member.Name }))
	d.found = filterSlice(statuses, func(status NodeStatus) bool {
		// The source may lag behind the removal of a node that this directory has named.
		index, isLauncherName := parseLauncherName(status.Name)
		return status.Detail != nil || !status.Unmanaged || !isLauncherName || index >= d.current.Settings.NextNodeIndex
	})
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

// adoptNodes adds to network.json those of found that an agent runs, so that every command can control them.
func (n *Network) adoptNodes(ctx context.Context, found []NodeStatus) error {
	managed := filterSlice(found, func(status NodeStatus) bool { return !status.Unmanaged && status.State == inventory.Active })
	if len(managed) == 0 {
		return nil
	}
	return n.updateState(ctx, func(current *state) error {
		for _, status := range managed {
			if len(current.findEntries([]string{status.Name})) == 0 {
				current.Nodes = append(current.Nodes, nodeEntry{Node: status.Node})
				current.Settings.NextNodeIndex = max(current.Settings.NextNodeIndex, parseNodeIndex(status.Name)+1)
			}
		}
		slices.SortStableFunc(current.Nodes, func(a, b nodeEntry) int { return parseNodeIndex(a.Name) - parseNodeIndex(b.Name) })
		return nil
	})
}

func (n *Network) newNodeClient(apiURL string) *client.Client {
	return client.New(apiURL).WithHTTPClient(n.nodeClient)
}
