package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// maxContactNodes bounds the nodes that look for unmanaged validators, and whose address books are read.
	maxContactNodes = 16
	// contactDuration is how long those nodes run after they have read their disks. It exceeds the 5 s
	// within which a validator calls a peer that it has evicted.
	contactDuration = 6 * time.Second
	// contactProgressTimeout ends their run if none of them gets any further.
	contactProgressTimeout = 20 * time.Second
	// stallTimeout exceeds the 4 s after which a node without new blocks reports a stall.
	stallTimeout        = 6 * time.Second
	contactPollInterval = 200 * time.Millisecond
)

// addUnmanagedNodes probes those of nodes that g lacks, and adds them. It adds one that does not answer
// only if areMembers is set: an address book also lists nodes that left long ago.
func (g *quorumGuard) addUnmanagedNodes(ctx context.Context, nodes []inventory.Node, areMembers bool) {
	isKnown := map[string]bool{}
	for _, node := range g.Nodes {
		isKnown[node.Name] = true
	}
	var added []inventory.NodeStatus
	for _, node := range nodes {
		// Two records may give different addresses for one name.
		if key := node.Name + " " + node.APIURL; !isKnown[node.Name] && !isKnown[key] {
			isKnown[key], added = true, append(added, inventory.NodeStatus{Node: node, Health: inventory.HealthUnreachable})
		}
	}
	inventory.ProbeNodes(ctx, g.connector, added, g.genesisHash, func(inventory.NodeStatus) bool { return true })
	g.Nodes = append(g.Nodes, slices.DeleteFunc(added, func(node inventory.NodeStatus) bool { return node.Detail == nil && !areMembers })...)
}

// addKnownPeers adds to guard the peers known to the nodes with the longest chains, to those that ran until the
// recovery, and to wiped ones, whose records may be newer than every surviving disk.
func (r *recoverer) addKnownPeers(ctx context.Context, guard *quorumGuard) {
	running := slices.DeleteFunc(slices.Clone(r.nodes), func(node Node) bool { return !slices.Contains(r.runningNames, node.Name) })
	wiped := slices.DeleteFunc(slices.Clone(r.nodes), func(node Node) bool { return !node.isEmpty() })
	names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(listLongestChains(r.nodes), listLongestChains(running), listLongestChains(wiped)))))
	books := make([]observe.AddressBook, len(names))
	// The survey reports a disk that cannot be read.
	_ = runForEach(names, func(index int, name string) (err error) {
		books[index], err = observe.AddressBookTask.Call(ctx, r.disks.hosts[name], name)
		return err
	})
	var members, others []inventory.Node
	for index, book := range books {
		isWiped := slices.ContainsFunc(wiped, func(node Node) bool { return node.Name == names[index] })
		for peerIndex, peer := range slices.Concat(book.Members, book.Peers) {
			node := observe.NewUnmanagedNode(peer)
			// The Plan has the rosters of the other disks. A node that the launcher named and no longer lists has left.
			if isWiped && peerIndex < len(book.Members) && !inventory.IsLauncherName(peer.Name) {
				members = append(members, node)
			} else {
				others = append(others, node)
			}
		}
	}
	guard.addUnmanagedNodes(ctx, append(others, members...), false)
	guard.addUnmanagedNodes(ctx, members, true)
}

// listLongestChains returns the names of up to maxContactNodes of nodes.
func listLongestChains(nodes []Node) (names []string) {
	for _, node := range slices.SortedStableFunc(slices.Values(nodes), func(a, b Node) int { return compareProgress(b, a) }) {
		names = append(names, node.Name)
	}
	return names[:min(len(names), maxContactNodes)]
}

// listRunningUnmanaged returns the unmanaged nodes that answer, and have not diverged.
func (g quorumGuard) listRunningUnmanaged() []inventory.NodeStatus {
	return g.Filter(func(node inventory.NodeStatus) bool { return node.Unmanaged && isOnChain(node) })
}

func isOnChain(node inventory.NodeStatus) bool {
	return node.Detail != nil && node.Health != client.HealthDiverged
}

// listNodesAhead returns the running nodes that have accepted more than the disks that were read hold.
func (r *recoverer) listNodesAhead() []inventory.NodeStatus {
	height := r.branch.Head.Height
	return r.guard.Filter(func(node inventory.NodeStatus) bool {
		isHead := func(block *chain.Block) bool { return block.ID.String() == node.Detail.AcceptedBlockID }
		return isOnChain(node) && node.AcceptedHeight > height && (r.report.Plan == nil || !slices.ContainsFunc(r.report.blocks, isHead))
	})
}

// waitUntilUnmanagedStall gives the unmanaged validators time to notice that the other nodes have stopped.
// One that serves afterwards has a quorum without them.
func (g quorumGuard) waitUntilUnmanagedStall(ctx context.Context) {
	serving := g.listRunningUnmanaged()
	for startedAt := time.Now(); slices.ContainsFunc(serving, inventory.NodeStatus.IsServing) && time.Since(startedAt) < stallTimeout && clock.Sleep(ctx, contactPollInterval); {
		inventory.ProbeNodes(ctx, g.connector, serving, g.genesisHash, inventory.NodeStatus.IsServing)
	}
}

// checkNoNodeIsAhead fails if a new epoch would drop blocks that a running node has accepted.
func (r *recoverer) checkNoNodeIsAhead() error {
	if ahead := r.listNodesAhead(); len(ahead) > 0 {
		return fmt.Errorf("refused, because %s has accepted height %d and the survivors could copy its chain only up to height %d: "+
			"let them reach its peer address %s or, to give those blocks up, stop it", ahead[0].Name, ahead[0].AcceptedHeight, r.report.SurvivingHeight, ahead[0].PeerAddress)
	}
	return nil
}

// checkUnmanagedAnswer fails if a validator that was started by hand neither reports its chain nor is
// destroyed. No host can read its disk, which may hold blocks that plan would drop.
func (g quorumGuard) checkUnmanagedAnswer(plan *Plan) error {
	names := inventory.ListNames(g.Filter(func(node inventory.NodeStatus) bool { return node.Unmanaged }))
	for _, member := range slices.Concat(plan.rosters...) {
		if !inventory.IsLauncherName(member.Name) {
			names = append(names, member.Name)
		}
	}
	answering := inventory.ListNames(g.Filter(func(node inventory.NodeStatus) bool {
		return node.Detail != nil && (node.Detail.AcceptedBlockID != "" || node.Health == client.HealthDiverged)
	}))
	names = slices.DeleteFunc(names, func(name string) bool {
		return slices.Contains(answering, name) || slices.Contains(g.destroyedNodes, name)
	})
	if slices.Sort(names); len(names) > 0 {
		return fmt.Errorf("refused, because no host can read the disks of %s, which may hold newer blocks: start those validators or, to give their disks up, name them with --destroyed",
			strings.Join(slices.Compact(names), " "))
	}
	return nil
}

// contactPeers runs the nodes with the longest chains for a moment, so that they hear of the validators
// that no host can stop, and copy the blocks of those.
func (r *recoverer) contactPeers(ctx context.Context) error {
	nodes := slices.DeleteFunc(r.branch.filterNodes(r.nodes), Node.isEmpty)
	if len(nodes) == 0 {
		nodes = r.branch.filterNodes(r.nodes)
	}
	start := host.ActionRequest{Action: host.Start, Names: listLongestChains(nodes)}
	peers := r.listNodesAhead()
	if len(peers) == 0 {
		peers = r.guard.Filter(isOnChain)
	}
	for _, peer := range peers {
		start.BootstrapAddresses = append(start.BootstrapAddresses, peer.PeerAddress)
	}
	return r.runContactNodes(ctx, start)
}

// searchWithoutQuorum is contactPeers for disks that are a quorum. They may be images that predate the joins of a running
// quorum. It starts too few nodes to decide a block, and none if the Plan is refused already.
func (r *recoverer) searchWithoutQuorum(ctx context.Context) (hasStartedNodes bool, err error) {
	if r.wasAnyNodeRunning() || r.mayMissValidators() {
		return false, nil
	}
	names := r.guard.selectNonQuorum(r.report.Plan, r.nodes)
	if isAllowed := len(names) > 0 && r.checkRunningNodes(ctx) == nil; !isAllowed {
		return false, nil
	}
	return true, r.runContactNodes(ctx, host.ActionRequest{Action: host.Start, Names: names})
}

// selectNonQuorum returns up to maxContactNodes survivors that are no majority of any roster of plan, even with the members that
// may be running. It takes only those of nodes that have the whole surviving chain, since a shorter one may have another roster.
func (g quorumGuard) selectNonQuorum(plan *Plan, nodes []Node) (names []string) {
	for _, node := range nodes {
		if len(names) == maxContactNodes || node.Height != plan.SurvivingHeight || node.VerdictEpoch != nil || !slices.Contains(plan.Survivors, node.Name) {
			continue
		}
		extended := g
		extended.Nodes = append(slices.Clone(g.Nodes), inventory.NodeStatus{Node: inventory.Node{Name: node.Name}, Health: inventory.HealthUnreachable})
		if !slices.ContainsFunc(plan.rosters, func(roster []chain.Validator) bool {
			var members []string
			for _, member := range roster {
				members = append(members, member.Name)
			}
			// Under release 1, a bare majority can accept blocks.
			return 2*len(extended.buildKnownInventory().ListPossiblyRunning(members, nil)) > len(members)
		}) {
			g, names = extended, append(names, node.Name)
		}
	}
	return names
}

// runContactNodes applies start, calls waitForContact, and stops the nodes again.
func (r *recoverer) runContactNodes(ctx context.Context, start host.ActionRequest) error {
	r.network.ReportProgress("starting %s, to look for validators that still run", inventory.FormatNames(start.Names))
	defer cleanup.Begin(ctx)()
	started, err := r.applyAction(ctx, start)
	if err != nil {
		r.network.ReportProgress("%v", err)
	}
	r.waitForContact(ctx, r.guard.Filter(func(node inventory.NodeStatus) bool { return slices.Contains(started, node.Name) }))
	_, err = r.applyAction(context.WithoutCancel(ctx), host.ActionRequest{Action: host.Stop, Names: start.Names})
	r.stoppedAt = time.Now()
	return errors.Join(err, context.Cause(ctx))
}

// waitForContact returns once started have run for contactDuration, and one has the height of listNodesAhead.
func (r *recoverer) waitForContact(ctx context.Context, started []inventory.NodeStatus) {
	ahead, restoredAt := r.listNodesAhead(), time.Time{}
	var height, receivedBytes uint64
	isAnyNode := func(inventory.NodeStatus) bool { return true }
	for advancedAt := time.Now(); len(started) > 0 && time.Since(advancedAt) < contactProgressTimeout && clock.Sleep(ctx, contactPollInterval); {
		inventory.ProbeNodes(ctx, r.network.GetConnector(), started, r.genesis.Hash, isAnyNode)
		for _, node := range started {
			if node.Detail == nil {
				continue
			}
			if restoredAt.IsZero() && node.Detail.AcceptedBlockID != "" {
				restoredAt = time.Now()
			}
			// The height stands still during the download of a snapshot.
			if bytes := node.Detail.Counters["sync_bytes_received"]; node.AcceptedHeight > height || bytes >= receivedBytes+1<<20 {
				height, receivedBytes, advancedAt = max(height, node.AcceptedHeight), max(receivedBytes, bytes), time.Now()
			}
		}
		if restoredAt.IsZero() || time.Since(restoredAt) < contactDuration {
			continue
		}
		// The contact may show that a node is ahead only by blocks that an earlier recovery dropped.
		awaited := slices.DeleteFunc(slices.Clone(ahead), func(node inventory.NodeStatus) bool { return node.AcceptedHeight <= height })
		if inventory.ProbeNodes(ctx, r.network.GetConnector(), awaited, r.genesis.Hash, isAnyNode); !slices.ContainsFunc(awaited, isOnChain) {
			return
		}
	}
}
