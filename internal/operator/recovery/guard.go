package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/credential"
)

// resolveDestroyed binds the arguments of --destroyed to data directories. An argument is a key, a node, or a host with or without
// its port. It names a node's replaced instances if it has some and its current one is available, and otherwise also the
// current one. It fails if that one runs, or is named by a host that has it.
func (g *quorumGuard) resolveDestroyed(destroyed []string) error {
	var instances []chain.InstanceID
	g.declaredNames = slices.Clone(destroyed)
	for _, text := range destroyed {
		isListed := false
		for _, node := range g.Nodes {
			if hostName, _, _ := net.SplitHostPort(node.Host); text != node.Host && text != hostName && text != node.Name {
				continue
			}
			isListed, instances, g.declaredNames = true, append(instances, g.listIntactInstances(node)...), append(g.declaredNames, node.Name)
			isRunning := node.Detail != nil || node.PID != 0 && !node.HostUnreachable
			switch isAvailable := isRunning || node.Disk.IsAvailable(); {
			case isAvailable && len(node.ReplacedInstances) > 0: // An interrupted recovery may have recorded them already.
			case isRunning || text != node.Name && !node.HostUnreachable && !node.Unmanaged && !node.RecordMissing && node.IsPresent():
				return fmt.Errorf("%s is not destroyed: %s or its host answers", text, node.Name)
			default:
				if g.destroyedNodes = append(g.destroyedNodes, node.Name); node.RecordMissing { // The next start replaces it.
					instances = append(instances, node.Instance)
				}
			}
		}
		if !isListed {
			g.destroyedNodes = append(g.destroyedNodes, text)
		}
	}
	g.recorded.DestroyedInstances = slices.Concat(g.recorded.DestroyedInstances, instances)
	return nil
}

// listIntactInstances returns the replaced instances of node that were neither erased nor declared destroyed.
func (g quorumGuard) listIntactInstances(node inventory.NodeStatus) []chain.InstanceID {
	return slices.DeleteFunc(slices.Clone(node.ReplacedInstances), func(instance chain.InstanceID) bool {
		return slices.Contains(g.recorded.DestroyedInstances, instance)
	})
}

// addReplacedDisks returns g, in which a node also counts as unreadable if a replaced instance may hold its key of roster.
func (g quorumGuard) addReplacedDisks(roster []chain.Validator, intactKeys []chain.ValidatorID) quorumGuard {
	unreadable := map[string]string{}
	for _, node := range g.Nodes {
		if instances := g.listIntactInstances(node); len(instances) > 0 && !slices.ContainsFunc(roster, func(member chain.Validator) bool {
			return member.Name == node.Name && slices.Contains(intactKeys, member.ID)
		}) {
			unreadable[node.Name] = fmt.Sprintf("the data directory %s of %s was replaced without being erased", instances[0], node.Name)
		}
	}
	maps.Copy(unreadable, g.unreadable)
	g.unreadable = unreadable
	return g
}

// quorumGuard keeps a new epoch from starting beside a chain that is still running.
type quorumGuard struct {
	inventory.Inventory
	connector      credential.Connector
	genesisHash    chain.Hash
	destroyedNodes []string
	// declaredNames has Options.Destroyed and the nodes that it names, and deletedNodes those that an earlier command has given up.
	declaredNames []string
	deletedNodes  inventory.NameSet
	// unreadable has the cause for each stopped node whose key may be on a disk that could not be read.
	unreadable map[string]string
	// hasIntactFiles is true for those of them whose disks are only full or locked, or have data under another label.
	hasIntactFiles map[string]bool
	// recorded also has the replaced instances that Options.Destroyed names.
	recorded spec.RecoveryRecord
}

// isQuorumLasting reports whether a serving quorum outlasts the joins that the chain has scheduled, whose
// keys may be lost: it is a quorum of all nodes, or the chain has reached settledHeight.
func (g quorumGuard) isQuorumLasting(settledHeight uint64) bool {
	height, _ := g.GetHead()
	return height >= settledHeight || g.IsQuorum(len(g.Filter(inventory.NodeStatus.IsVotingAndServing)), len(g.Filter(inventory.NodeStatus.IsPresent)))
}

func (g quorumGuard) listUnreadable() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.unreadable)), func(name string) bool { return slices.Contains(g.destroyedNodes, name) })
}

// listLostNodes returns the destroyed nodes whose disks were not read.
func (g quorumGuard) listLostNodes() []string {
	return inventory.ListNames(g.Filter(func(node inventory.NodeStatus) bool {
		return (node.HostUnreachable || node.Unmanaged || g.unreadable[node.Name] != "") && slices.Contains(g.destroyedNodes, node.Name)
	}))
}

func (g quorumGuard) describeUnreadable(names []string) error {
	return fmt.Errorf("the disks of %s may be intact, but cannot be read (%s); mount or repair them, or free space. If they are lost, name those nodes with --destroyed, or run 'snownet fault wipe' on one that was created again",
		inventory.FormatNames(names), g.unreadable[names[0]])
}

// listUnreadRosters returns the roster of an epoch that began after the plan's chain, and may be running.
// If its members are unknown, any node may be one, unless isOutsideEpoch holds.
func (g quorumGuard) listUnreadRosters(plan *Plan) [][]chain.Validator {
	if plan.knownEpoch <= plan.start.ParentEpoch {
		return nil
	}
	var members []chain.Validator
	if g.recorded.Epoch == plan.knownEpoch && len(g.recorded.Members) > 0 {
		for _, name := range g.recorded.Members {
			members = append(members, chain.Validator{Name: name})
		}
		return [][]chain.Validator{members}
	}
	for _, node := range g.Filter(inventory.NodeStatus.IsPresent) {
		if (node.Health != inventory.HealthStopped || g.unreadable[node.Name] != "") && !slices.Contains(g.destroyedNodes, node.Name) && !isOutsideEpoch(node, plan.knownEpoch) {
			members = append(members, chain.Validator{Name: node.Name})
		}
	}
	if len(members) == 0 {
		return nil
	}
	return [][]chain.Validator{members}
}

// isOutsideEpoch reports whether node is unmanaged and reports a head of an earlier epoch. No recovery writes
// to its disk, so it can enter epoch only by a join that the other members accept.
func isOutsideEpoch(node inventory.NodeStatus, epoch uint32) bool {
	return node.Unmanaged && isOnChain(node) && node.Detail.Epoch != nil && node.AcceptedHeight > 0 && *node.Detail.Epoch < epoch
}

// checkRoster fails if the members that are not known to be stopped or destroyed are a quorum. A node with
// an unreadable disk counts as running, since it may start later without knowing of the new epoch.
func (g quorumGuard) checkRoster(members []string) error {
	if err := g.buildKnownInventory().CanRecover(members, nil); err != nil {
		if unreadable := g.listUnreadable(); len(unreadable) > 0 {
			return fmt.Errorf("%w; %w", err, g.describeUnreadable(unreadable))
		}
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

// checkSpares applies checkRoster to a roster of two with each other node. That may be its spare, which
// is a quorum with one member until its process ends.
func (g quorumGuard) checkSpares(members []string) error {
	if len(members) != 2 {
		return nil
	}
	g.Nodes = slices.Clone(g.Nodes)
	for index, node := range g.Nodes {
		if slices.Contains(members, node.Name) || !node.IsPresent() && !node.MayHaveMissedDrain {
			continue
		} else if node.MayHaveMissedDrain {
			g.Nodes[index].Health, g.Nodes[index].HostUnreachable = inventory.HealthUnreachable, true
		}
		if err := g.checkRoster(append(slices.Clip(members), node.Name)); err != nil {
			return err
		}
	}
	for _, indexes := range g.deletedNodes { // Their hosts may have been removed while they were silent.
		for index := indexes.First; index <= indexes.Last; index++ {
			if name := fmt.Sprint("n", index); !slices.Contains(members, name) {
				if err := g.checkRoster(append(slices.Clip(members), name)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// buildKnownInventory marks the nodes with unreadable disks as unreachable, and the destroyed ones as stopped.
func (g quorumGuard) buildKnownInventory() inventory.Inventory {
	known := g.Inventory
	known.Nodes = slices.Clone(g.Nodes)
	// A later entry of a name replaces an earlier one.
	for _, name := range g.listUnreadable() {
		known.Nodes = append(known.Nodes, inventory.NodeStatus{Node: inventory.Node{Name: name}, Health: inventory.HealthUnreachable})
	}
	for _, name := range g.destroyedNodes {
		known.Nodes = append(known.Nodes, inventory.NodeStatus{Node: inventory.Node{Name: name}, Health: inventory.HealthStopped})
	}
	return known
}

// mayAnyValidatorRun reports whether a present node, or a member of a roster of plan, is neither known to be stopped nor destroyed.
func (g quorumGuard) mayAnyValidatorRun(plan *Plan) bool {
	names := inventory.ListNames(g.Filter(inventory.NodeStatus.IsPresent))
	for _, member := range slices.Concat(plan.rosters...) {
		names = append(names, member.Name)
	}
	return len(g.buildKnownInventory().ListPossiblyRunning(names, nil)) > 0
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

func (g quorumGuard) checkNoIntactDiskIsUnread() error {
	if intact := slices.DeleteFunc(g.listUnreadable(), func(name string) bool { return !g.hasIntactFiles[name] }); len(intact) > 0 {
		return fmt.Errorf("refused, because %w", g.describeUnreadable(intact))
	}
	return nil
}

// checkPlan applies checkRoster to each roster that the surviving disks know, and to listUnreadRosters. If
// the other members are a quorum, they may also have evicted the survivors unnoticed, and admitted nodes that no disk knows.
func (g quorumGuard) checkPlan(plan *Plan) error {
	if err := g.checkNoIntactDiskIsUnread(); err != nil {
		return err
	}
	for _, roster := range slices.Concat(plan.rosters, g.listUnreadRosters(plan)) {
		g := g.addReplacedDisks(roster, plan.intactKeys)
		var members, laterMembers []string
		for _, member := range roster {
			if members = append(members, member.Name); !slices.Contains(plan.intactKeys, member.ID) {
				laterMembers = append(laterMembers, member.Name)
			}
		}
		if err := cmp.Or(g.checkRoster(members), g.checkSpares(members)); err != nil {
			return err
		}
		if !g.MayBeQuorum(len(laterMembers), len(members)) {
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
	return g.checkUnmanagedKeys(plan)
}
