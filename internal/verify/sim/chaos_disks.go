package sim

import (
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// An undetected restore may hit one in forgetfulDivisor of a roster, and one node of a roster of
// minRosterWithSlack or more.
const forgetfulDivisor, minRosterWithSlack = 10, 4

// maxDetectionTime is how long a proposer may take a stopped node for a live one.
const maxDetectionTime = time.Second

// forgottenRange has the heights, inclusive, at which a key's disk may lack votes that it has cast.
type forgottenRange struct {
	id          chain.ValidatorID
	first, last uint64
}

func (c *chaos) freezeDisks() {
	for _, n := range c.drawTargets("freeze the disks of") {
		n.diskFrozenUntil = min(c.endAt, c.now+c.drawDuration(0, longestDiskFreeze))
	}
}

// loseDisks empties or truncates disks. The machines notice, so the nodes take new keys. Sometimes
// that costs the quorum, after which the chain may stall but must not fork.
func (c *chaos) loseDisks() {
	mayLoseQuorum := c.drawChance(0.1)
	for _, n := range c.drawTargets("try to lose the disks of") {
		if c.canLose(n) || mayLoseQuorum {
			n.crash()
			damaged := &disk{id: n.disk.id}
			if c.drawChance(0.5) {
				damaged = n.disk.truncate(c.random.IntN(n.disk.syncedCount + 1))
			}
			c.restoreDetected(n, damaged)
			c.undoLater(n.start)
		}
	}
}

func (c *chaos) restoreDetected(n *node, old *disk) {
	c.noteFault(fmt.Sprintf("detected restore of height %d on", old.acceptedHeight), n)
	n.replaceDisk(old)
	n.replaceKey()
	c.lastKeyLossAt = c.now
}

// rollBackDisks copies disks, and later puts the copies back, or cuts the logs short.
//
// In half of the cases it aims at a fork. The nodes that a quorum can do without are stopped from the
// copy on. At the restore all others stop, and those that missed everything start with the old disks.
func (c *chaos) rollBackDisks() {
	targets := c.drawNodes(1+c.random.IntN(1+len(c.nodes)/forgetfulDivisor), func(n *node) bool { return !n.hasLeft })
	var copies []*disk
	for _, n := range targets {
		copies = append(copies, n.disk.clone())
	}
	aimsAtFork, absent := c.drawChance(0.5), []*node(nil)
	if aimsAtFork {
		size := c.checker.getRoster().GetSize(c.checker.acknowledgedHeight + 1)
		absent = c.drawNodes(size-c.checker.getQuorumSize(size), func(n *node) bool { return !slices.Contains(targets, n) })
	}
	c.noteFault("copy disks, and crash", absent...)
	for _, n := range absent {
		n.crash()
	}
	c.undoLater(func() {
		for _, n := range c.nodes {
			if aimsAtFork && !slices.Contains(absent, n) || slices.Contains(targets, n) {
				n.crash()
			}
		}
		for index, n := range targets {
			if c.drawChance(0.3) {
				copies[index] = n.disk.truncate(c.random.IntN(n.disk.syncedCount + 1))
			}
			c.restoreDisk(n, copies[index])
		}
		for _, n := range c.nodes {
			switch isFirst := slices.Contains(absent, n) || slices.Contains(targets, n); {
			case isFirst && c.drawChance(0.7):
				n.start()
			case isFirst || aimsAtFork:
				c.undoLater(n.start)
			}
		}
	})
}

// restoreDisk gives a stopped node an old disk. Unless the fault model forbids it, that mostly goes undetected.
func (c *chaos) restoreDisk(n *node, old *disk) {
	forgotten := forgottenRange{old.id, old.acceptedHeight + 1, uint64(len(c.checker.accepted)) + c.genesis.Parameters.Depth}
	switch {
	case !c.canLose(n): // Peers may expose even an undetected restore, which then costs the key.
	case c.drawChance(0.8) && c.canForget(forgotten):
		n.restoreUndetected(old)
		c.forgotten, c.lastKeyLossAt = append(c.forgotten, forgotten), c.now
	default:
		c.restoreDetected(n, old)
	}
}

func (n *node) restoreUndetected(old *disk) {
	n.cluster.noteFault(fmt.Sprintf("undetected restore of height %d on", old.acceptedHeight), n)
	n.replaceDisk(old)
	n.cluster.checker.forgetful[old.id] = true
}

// canForget reports whether every roster in the range has slack for one more forgetful validator.
func (c *chaos) canForget(candidate forgottenRange) bool {
	for height := candidate.first; height <= candidate.last; height++ {
		ids := map[chain.ValidatorID]bool{candidate.id: true}
		for _, other := range c.forgotten {
			if other.first <= height && height <= other.last {
				ids[other.id] = true
			}
		}
		if size := c.checker.getRosterSize(height); size < minRosterWithSlack || len(ids) > max(1, size/forgetfulDivisor) {
			return false
		}
	}
	return true
}

// canLose reports whether every known roster keeps a quorum of intact, staying keys without target's.
// Past that point, only an operator's recover can restart the chain. A height that only target's disk
// has accepted must be decided again, so its roster counts too.
func (c *chaos) canLose(target *node) bool {
	acknowledgedHeight, survivingHeight := c.checker.acknowledgedHeight, uint64(0)
	for _, n := range c.nodes {
		if n != target && !n.hasLeft {
			survivingHeight = max(survivingHeight, n.disk.acceptedHeight)
		}
	}
	if survivingHeight < acknowledgedHeight && !c.keepsQuorumWithout(target, c.checker.rosters[survivingHeight], survivingHeight+1) {
		return false
	}
	return !target.mustDrain && c.keepsQuorumWithout(target, c.checker.getRoster(), acknowledgedHeight+1)
}

// keepsQuorumWithout reports whether members has a quorum of intact, staying keys other than target's
// at every height from nextHeight on.
func (c *chaos) keepsQuorumWithout(target *node, members *roster.Roster, nextHeight uint64) bool {
	for _, span := range members.ListSpans(nextHeight) {
		intactCount := 0
		for _, validator := range members.ListMembers(max(span.From, nextHeight)) {
			if n := c.nodesByID[validator.ID]; n != nil && n != target && !n.mustDrain && !c.checker.forgetful[validator.ID] {
				intactCount++
			}
		}
		// Undecided blocks may hold changes too, so leave one member of margin.
		if intactCount < c.checker.getQuorumSize(span.Size+1) && (c.RosterChanges || intactCount < c.checker.getQuorumSize(span.Size)) {
			return false
		}
	}
	return true
}
