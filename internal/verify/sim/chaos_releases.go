package sim

import (
	"slices"
	"time"
)

// forgeryInterval is the time between forged transfers while a node accepts them.
const forgeryInterval = 150 * time.Millisecond

// rollOutFaultyRelease restarts nodes on one faulty release, often the proposer among them, and
// rolls each back at a time of its own.
func (c *chaos) rollOutFaultyRelease() {
	faulty, targets := faultyReleases[c.random.IntN(len(faultyReleases))], c.drawTargets("try a faulty release on")
	if c.drawChance(0.6) {
		targets = slices.Insert(targets, 0, c.findProposer())
	}
	for _, n := range targets {
		if !n.hasLeft && c.isFaultyMinority(n) {
			n.switchRelease(faulty)
			c.undoLater(n.rollBackRelease)
		}
	}
}

func (n *node) rollBackRelease() {
	if n.release != correctRelease {
		n.switchRelease(correctRelease)
	}
}

// isFaultyMinority reports whether the nodes that have ever run a faulty release, with candidate if
// it is not nil, are a minority of every roster from the next height on.
func (c *Cluster) isFaultyMinority(candidate *node) bool {
	members, nextHeight := c.checker.getRoster(), uint64(len(c.checker.accepted))+1
	faultyNames := map[string]bool{}
	for _, n := range c.nodes {
		faultyNames[n.name] = n.hasRunFaultyRelease || n == candidate
	}
	for _, span := range members.ListSpans(nextHeight) {
		faultyCount := 0
		for _, validator := range members.ListMembers(max(span.From, nextHeight)) {
			if faultyNames[validator.Name] {
				faultyCount++
			}
		}
		if 2*faultyCount >= span.Size {
			return false
		}
	}
	return true
}

// keepFaultyMinority rolls every faulty release back once a roster change would end its minority.
// The change takes effect Depth heights later, where no block exists yet.
func (c *chaos) keepFaultyMinority() {
	if c.checker.hasSeenFaultyRelease && !c.isFaultyMinority(nil) {
		for _, n := range c.nodes {
			n.rollBackRelease()
		}
	}
}
