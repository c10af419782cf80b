package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/internal/chain"
)

// maxDescribedItems caps the nodes and the blocks of a description.
const maxDescribedItems = 12

// noteFault adds a line to the history of faults that a failed run prints.
func (c *Cluster) noteFault(name string, targets ...*node) {
	c.faultHistory = append(c.faultHistory, fmt.Sprintf("%s: %s %s", c.now.Round(time.Millisecond), name, formatNodes(targets)))
}

func formatNodes(nodes []*node) string {
	var names []string
	for _, n := range nodes[:min(len(nodes), maxDescribedItems)] {
		names = append(names, n.name)
	}
	if len(nodes) > len(names) {
		names = append(names, fmt.Sprintf("and %d more", len(nodes)-len(names)))
	}
	return strings.Join(names, " ")
}

// describeState lists the faults and roster changes so far, the first nodes, and what the disks say about the first undecided height.
func (c *Cluster) describeState() string {
	lines := slices.Clone(c.faultHistory)
	for _, block := range c.checker.accepted {
		for _, change := range block.Changes {
			lines = append(lines, fmt.Sprintf("block %d, proposed at %s: %v %s, whose key exists: %t", block.Height,
				c.checker.blocks[block.ID].proposedAt.Round(time.Millisecond), change.Kind, change.Validator.Name, c.nodesByID[change.Validator.ID] != nil))
		}
	}
	for _, n := range c.nodes[:min(len(c.nodes), maxDescribedItems)] {
		s := &n.status
		lines = append(lines, fmt.Sprintf("%s: running %t, voting %t, height %d, %d of %d live, proposer %s, %s %s",
			n.name, n.isRunning(), s.Voting, s.DurableHeight, s.LiveCount, s.RosterSize, s.Proposer, s.Health, s.Reason))
	}
	children := c.checker.listBlocks(func(history *blockHistory) bool { return history.block.Height == uint64(len(c.checker.accepted))+1 })
	for _, history := range children[:min(len(children), maxDescribedItems)] {
		block := history.block
		lines = append(lines, fmt.Sprintf("block %d (%.8s) by %s at %s: owned %t, forged %t, holders [%s], votes %s, locks %s",
			block.Height, block.ID, c.formatKeys(map[chain.ValidatorID]bool{block.Proposer: true}), history.proposedAt.Round(time.Millisecond),
			isOwned(block), history.hasForgery, formatNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !history.holders[n] })),
			c.formatBackers(history.voters), c.formatBackers(history.lockers)))
	}
	return "    " + strings.Join(lines, "\n    ")
}

// describeRequest lists the nodes that r was sent to, and the blocks proposed while it waited.
func (c *Cluster) describeRequest(r *request) string {
	lines := []string{"sent to " + formatNodes(r.entryNodes)}
	for _, history := range c.checker.listBlocks(func(history *blockHistory) bool {
		return history.proposedAt > r.sentAt-promisedLatency/4 && history.proposedAt < r.sentAt+min(r.latency, 2*promisedLatency)
	}) {
		block := history.block
		lines = append(lines, fmt.Sprintf("%s: block %d (%.4s) of %.4s by %s, flags %08b, %d transfers, this one: %t, %d ballots, accepted at %s",
			history.proposedAt.Round(time.Millisecond), block.Height, block.ID, block.Parent, c.formatKeys(map[chain.ValidatorID]bool{block.Proposer: true}),
			block.Flags, len(block.Transfers), slices.Contains(block.Transfers, r.Transfer), len(history.voters), history.acceptedAt.Round(time.Millisecond)))
	}
	return "    " + strings.Join(lines, "\n    ")
}

// listBlocks returns the blocks that match, in the order of their proposal.
func (k *checker) listBlocks(matches func(*blockHistory) bool) []*blockHistory {
	blocks := slices.DeleteFunc(slices.Collect(maps.Values(k.blocks)), func(history *blockHistory) bool { return !matches(history) })
	slices.SortFunc(blocks, func(a, b *blockHistory) int { return cmp.Compare(a.proposedAt, b.proposedAt) })
	return blocks
}

func (c *Cluster) formatKeys(ids map[chain.ValidatorID]bool) string {
	return formatNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !ids[n.disk.id] }))
}

// formatBackers lists the backers in the last few ballots.
func (c *Cluster) formatBackers(backers map[uint32]map[chain.ValidatorID]bool) string {
	const maxBallotCount = 3
	ballots, parts := slices.Sorted(maps.Keys(backers)), []string{}
	for _, ballot := range ballots[max(0, len(ballots)-maxBallotCount):] {
		parts = append(parts, fmt.Sprintf("%d: %s", ballot, c.formatKeys(backers[ballot])))
	}
	return "[" + strings.Join(parts, "; ") + "]"
}
