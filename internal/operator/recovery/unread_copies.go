package recovery

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

var errUnreadCopies = errors.New("refused, because accepted blocks may be only on disks that were not read")

// keyState says where the votes of a roster key are. A key without evidence is keyUnknown.
type keyState int

const (
	keyUnknown keyState = iota
	// keyRead is on a disk that was read, or in a validator that answers.
	keyRead
	// keyErased was deleted by a command, from a data directory with the right label.
	keyErased
	// keyDestroyed was given up by the operator, by itself or with its node or host.
	keyDestroyed
)

// classifyKey takes a member whose ID is 0 if only its name is known. read has the validators that were read, drained ones included.
func (g quorumGuard) classifyKey(member chain.Validator, read []Node) keyState {
	switch {
	case slices.ContainsFunc(read, func(node Node) bool {
		return node.Key == member.ID && !node.isDisputed || member.ID == 0 && node.Name == member.Name
	}):
		return keyRead
	case slices.ContainsFunc(read, func(node Node) bool { return slices.Contains(node.ErasedKeys, member.ID) }):
		return keyErased
	case g.deletedNodes.Contains(member.Name) || slices.Contains(g.declaredNames, member.Name) || slices.Contains(g.declaredNames, member.ID.String()):
		return keyDestroyed
	}
	return keyUnknown
}

// checkNoCopyIsUnread fails if the epoch of plan could drop an accepted block that a disk still holds. Every accepted block has
// the votes of a quorum. If the keys that were not read may be one, no disk that was read need know of it, and any other
// disk may, even outside the known rosters. Each of those must then be erased or declared destroyed.
func (g quorumGuard) checkNoCopyIsUnread(plan *Plan, read []Node) error {
	var arguments []string
	for _, roster := range slices.Concat(plan.rosters, g.listUnreadRosters(plan)) {
		unread := collections.Filter(roster, func(member chain.Validator) bool { return g.classifyKey(member, read) != keyRead })
		// One member of two is a quorum with the spare, which no record of this directory need name.
		mayUseSpare := len(roster) == 2 && len(unread) == 1 && !plan.hasNoSpare
		if !mayUseSpare && !g.MayBeQuorum(len(unread), len(roster)) {
			continue
		}
		names := g.addReplacedDisks(roster, plan.intactKeys).listUnreadable()
		for _, member := range unread {
			isSilent := slices.ContainsFunc(g.Nodes, func(node inventory.NodeStatus) bool {
				return node.Name == member.Name && g.SilentHosts[node.Host] != ""
			})
			if g.classifyKey(member, read) != keyUnknown || isSilent || slices.Contains(names, member.Name) {
				continue
			}
			if slices.ContainsFunc(read, func(node Node) bool { return node.Name == member.Name }) {
				names = append(names, member.ID.String()) // The name would also give up the disk that was read.
			} else {
				names = append(names, member.Name)
			}
		}
		arguments = collections.AppendAllUnique(arguments, slices.Concat(g.listUndeclaredHosts(), names))
	}
	if len(arguments) == 0 {
		return nil
	}
	return fmt.Errorf("%w. Start each silent host, mount each disk, and put back the newest data directory of each node that has a new key. "+
		"Or give up these hosts, nodes and keys with: --destroyed %s", errUnreadCopies, strings.Join(arguments, ","))
}

// listUndeclaredHosts returns the silent hosts that are not declared destroyed, by their address or by all their nodes.
func (g quorumGuard) listUndeclaredHosts() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.SilentHosts)), func(address string) bool {
		hostName, _, _ := net.SplitHostPort(address)
		names := inventory.ListNames(g.Filter(func(node inventory.NodeStatus) bool { return node.Host == address }))
		return slices.Contains(g.declaredNames, address) || slices.Contains(g.declaredNames, hostName) ||
			len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(g.declaredNames, name) })
	})
}
