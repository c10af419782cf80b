package recovery

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
)

const probeTimeout = 2 * time.Second

// probeNodes asks each node for which isProbed holds directly, and stores its answer.
func probeNodes(ctx context.Context, nodes []inventory.NodeStatus, genesisHash chain.Hash, isProbed func(inventory.NodeStatus) bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	httpClient := inventory.NewHTTPClient(1)
	defer httpClient.CloseIdleConnections()
	var probes sync.WaitGroup
	defer probes.Wait()
	for index := range nodes {
		if node := &nodes[index]; isProbed(*node) {
			probes.Go(func() {
				if detail, err := inventory.Probe(ctx, client.New(node.APIURL).WithHTTPClient(httpClient), node.Name, genesisHash); err == nil {
					node.SetDetail(&detail)
				}
			})
		}
	}
}

// listDestroyedNodes returns the nodes on the hosts that the operator names as destroyed. A host may
// lack its port, and a validator that no host manages stands for itself. It fails if one of them answers.
func listDestroyedNodes(nodes []inventory.NodeStatus, destroyed []string) (names []string, err error) {
	for _, text := range destroyed {
		previousCount := len(names)
		for _, node := range nodes {
			if hostName, _, _ := net.SplitHostPort(node.Host); text != node.Host && text != hostName && text != node.Name {
				continue
			}
			if node.Detail != nil || !node.HostUnreachable && !node.Unmanaged && node.IsPresent() {
				return nil, fmt.Errorf("%s is not destroyed: %s or its host answers", text, node.Name)
			}
			names = append(names, node.Name)
		}
		if len(names) == previousCount {
			names = append(names, text)
		}
	}
	return names, nil
}

// quorumGuard keeps a new epoch from starting beside a chain that is still running.
type quorumGuard struct {
	inventory.Inventory
	genesisHash    chain.Hash
	destroyedNodes []string
}

// checkRoster fails if the members that are not known to be stopped or destroyed are a quorum.
func (g quorumGuard) checkRoster(members []string) error {
	known := g.Inventory
	known.Nodes = slices.Clone(g.Nodes)
	for _, name := range g.destroyedNodes {
		// A later entry of a name replaces an earlier one.
		known.Nodes = append(known.Nodes, inventory.NodeStatus{Node: inventory.Node{Name: name}, Health: inventory.HealthStopped})
	}
	if err := known.CanRecover(members, nil); err != nil {
		var hosts []string
		for _, node := range g.Filter(func(node inventory.NodeStatus) bool {
			return node.HostUnreachable && !slices.Contains(g.destroyedNodes, node.Name)
		}) {
			hosts = append(hosts, node.Host)
		}
		if slices.Sort(hosts); len(hosts) == 0 {
			return fmt.Errorf("%w; stop them or, if they never run again, name them with --destroyed", err)
		}
		return fmt.Errorf("%w; start the agents of host %s or, if those machines never run again, name them with --destroyed", err, inventory.FormatNames(slices.Compact(hosts)))
	}
	return nil
}

// checkBeforeStopping applies checkRoster to the launcher's nodes, as if every stop had succeeded.
func (g quorumGuard) checkBeforeStopping() error {
	g.Nodes = g.Filter(inventory.NodeStatus.IsPresent)
	for index, node := range g.Nodes {
		if !node.HostUnreachable && !node.Unmanaged {
			g.Nodes[index].Health = inventory.HealthStopped
		}
	}
	return g.checkRoster(inventory.ListNames(g.Nodes))
}

// checkPlan applies checkRoster to each roster that the surviving disks know. If the other members are
// a quorum, they may also have evicted the survivors unnoticed, and admitted nodes that no disk knows.
func (g quorumGuard) checkPlan(plan *Plan) error {
	for _, roster := range plan.rosters {
		var members, laterMembers []string
		for _, member := range roster {
			if members = append(members, member.Name); !slices.Contains(plan.intactKeys, member.ID) {
				laterMembers = append(laterMembers, member.Name)
			}
		}
		if err := g.checkRoster(members); err != nil {
			return err
		}
		if !g.IsQuorum(len(laterMembers), len(members)) {
			continue
		}
		for _, node := range g.Nodes {
			if node.IsPresent() && node.Health != inventory.HealthStopped && !slices.Contains(members, node.Name) {
				laterMembers = append(laterMembers, node.Name)
			}
		}
		if err := g.checkRoster(laterMembers); err != nil {
			return fmt.Errorf("the other validators may have evicted %s: %w", inventory.FormatNames(plan.Survivors), err)
		}
	}
	// A node that serves has recently heard from a quorum, whatever the roster is by now.
	if serving := g.Filter(inventory.NodeStatus.IsVotingAndServing); len(serving) > 0 {
		return fmt.Errorf("%w: %s could not be stopped, and still serves", inventory.ErrLiveQuorum, inventory.FormatNames(inventory.ListNames(serving)))
	}
	return nil
}
