package sim

import (
	"slices"
	"testing"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/proposer"
)

// listCollectorFifth returns the proposer, every collector, and random validators, a fifth in all.
func (c *Cluster) listCollectorFifth() []*node {
	incumbent, members := c.findProposer(), c.checker.getRoster()
	getStanding := func(roster.Slot) proposer.Standing { return proposer.Fit }
	targets := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
		slot, _ := members.FindSlot(n.disk.id)
		roles := proposer.AssignRoles(c.genesis, members, incumbent.status.DecidedHeight+1, n.getValidator(), incumbent.disk.id, getStanding, proposer.Placement{})
		return n != incumbent && !slices.Contains(roles.Collectors, slot)
	})
	return append(targets, c.drawNodes(len(c.nodes)/stoppedDivisor-len(targets), func(n *node) bool { return !slices.Contains(targets, n) })...)
}

func TestFailureOfAllCollectorsKeepsP3(t *testing.T) {
	for name, begin := range map[string]func(*node){"paused": pauseProcess, "inbound-cut": cutInboundLinks} {
		requirePromisedLatency(t, name, 2, newReferenceConfig(1, 540), 0, func(c *Cluster) {
			c.injectFault(c.listCollectorFifth(), begin)
			c.sendSingleTransfer()
		})
	}
}
