// Package relay plans how a block spreads from its proposer to every validator.
//
// The proposer hands the block to two roots in its own site. Each passes it to one root of every
// other site, so a site link is crossed twice, over connections that stay warm when the proposer
// changes. Within a site, a node that is given a range of slots splits it into Fanout parts and
// delegates each to the part's first live member that is not a root. Ranges travel with the block,
// so nodes need not agree on who is live. A sender reassigns the range of a delegate that does not
// acknowledge the block, and a node that the plan misses fetches it.
package relay

import (
	"math"
	"math/big"
	"slices"

	"rowena.example/snownet/internal/chain/roster"
)

const (
	// Fanout bounds what a node sends within its site. It reaches 780 validators in four hops. A sender's
	// copies go out one after another, so on small machines a wider tree is slower.
	Fanout = 5
	// rootCount is the number of independent copies that enter each site.
	rootCount = 2
)

// Assignment is what the receiver of a block must do with it. The zero Assignment is nothing.
type Assignment struct {
	// Root, if not 0, makes the receiver pass the block to the Root-th root of each other site.
	Root uint8
	// The receiver covers the members of its site with First <= slot < End.
	First, End roster.Slot
}

// HasWork reports whether other validators depend on the receiver.
func (a Assignment) HasWork() bool { return a.First < a.End }

var wholeSite = Assignment{End: math.MaxUint16}

// CoversSite reports whether the receiver acts as a root.
func (a Assignment) CoversSite() bool { return a.End == wholeSite.End }

// Hop is one transmission of a block.
type Hop struct {
	To         roster.Slot
	Assignment Assignment
	// FailureCount is the number of members that had the Assignment before.
	FailureCount int
	// isReversed gives the second root other replacements than the first.
	isReversed bool
}

// Member is a validator that should receive blocks.
type Member struct {
	Slot roster.Slot
	Live bool
}

// Topology is one node's view of the validators, by site.
type Topology struct {
	// Self is the node's slot.
	Self roster.Slot
	// LocalSite and each of RemoteSites are in slot order.
	LocalSite   []Member
	RemoteSites [][]Member
}

// PlanProposal returns the hops with which the proposer, a live member of LocalSite, starts a block.
func (t *Topology) PlanProposal() (hops []Hop) {
	for root := uint8(1); root <= rootCount; root++ {
		assignment := Assignment{Root: root, End: wholeSite.End}
		switch slot, found := findRoot(t.LocalSite, root); {
		case found && slot != t.Self:
			hops = append(hops, Hop{To: slot, Assignment: assignment, isReversed: root > 1})
		case found || root == 1:
			hops = append(hops, t.PlanAssignment(assignment)...)
		}
	}
	return hops
}

// PlanAssignment returns the hops that carry out assignment.
func (t *Topology) PlanAssignment(assignment Assignment) (hops []Hop) {
	if assignment.Root != 0 {
		for _, site := range t.RemoteSites {
			if slot, found := findRoot(site, assignment.Root); found {
				hops = append(hops, Hop{To: slot, Assignment: wholeSite, isReversed: assignment.Root > 1})
			}
		}
	}
	if !assignment.HasWork() {
		return hops
	}
	members := slices.DeleteFunc(slices.Clone(t.LocalSite), func(member Member) bool {
		return member.Slot < assignment.First || member.Slot >= assignment.End
	})
	roots := listRoots(t.LocalSite, 1)
	for index, member := range members {
		// A root already has an assignment of its own, so it gets a copy and no range.
		isRoot := slices.Contains(roots, member.Slot)
		if isRoot && member.Slot != t.Self {
			hops = append(hops, Hop{To: member.Slot})
		}
		members[index].Live = member.Live && !isRoot && member.Slot != t.Self
	}
	// Splitting live and suspected members alike keeps the tree, and so its connections, stable.
	for part := range slices.Chunk(members, getPartSize(len(members))) {
		for _, slot := range listFirstLive(part, 1) {
			hops = append(hops, Hop{To: slot, Assignment: Assignment{First: slot + 1, End: part[len(part)-1].Slot + 1}})
		}
	}
	return hops
}

// Reassign returns a hop that gives the assignment of failed to another live member of its range. Successive
// calls try each such member once.
func (t *Topology) Reassign(failed Hop) (replacement Hop, found bool) {
	isFailed := func(member Member) bool { return member.Slot == failed.To }
	site := t.LocalSite
	if index := slices.IndexFunc(t.RemoteSites, func(site []Member) bool { return slices.ContainsFunc(site, isFailed) }); index >= 0 {
		site = t.RemoteSites[index]
	}
	roots := listRoots(site, 1)
	var candidates []roster.Slot
	for _, member := range site {
		if member.Live && member.Slot >= failed.Assignment.First && member.Slot < failed.Assignment.End && !slices.Contains(roots, member.Slot) {
			candidates = append(candidates, member.Slot)
		}
	}
	if failed.FailureCount >= len(candidates) {
		return Hop{}, false
	}
	if replacement = failed; failed.isReversed {
		slices.Reverse(candidates)
	}
	replacement.FailureCount++
	// The node itself is skipped only here, so that all senders choose the same members, whose streams stay open.
	if replacement.To = candidates[replacement.FailureCount*computeStride(len(candidates))%len(candidates)]; replacement.To == t.Self {
		return t.Reassign(replacement)
	}
	return replacement, true
}

// computeStride returns a step of at least three eighths of count that visits all of count indexes. Consecutive
// slots often fail together, since they share a host or a release, and one such step leaves a failed fifth.
func computeStride(count int) int {
	for stride := (3*count + 7) / 8; ; stride++ {
		if new(big.Int).GCD(nil, nil, big.NewInt(int64(stride)), big.NewInt(int64(count))).Int64() == 1 {
			return stride
		}
	}
}

// ListRootPeers returns the members of other sites to which the node passes blocks as a root, now
// or after a root has failed in either site.
func (t *Topology) ListRootPeers() (slots []roster.Slot) {
	if slices.Contains(listRootCandidates(t.LocalSite), t.Self) {
		for _, site := range t.RemoteSites {
			slots = append(slots, listRootCandidates(site)...)
		}
	}
	return slots
}

// listRootCandidates returns the roots of site, the members that follow them once they are suspected, and
// their first replacements.
func listRootCandidates(site []Member) []roster.Slot {
	slots, outsider := listRoots(site, 2), Topology{Self: wholeSite.End, LocalSite: site}
	for _, root := range outsider.PlanProposal() {
		if replacement, found := outsider.Reassign(root); found && !slices.Contains(slots, replacement.To) {
			slots = append(slots, replacement.To)
		}
	}
	return slots
}

// listFirstLive returns the slots of the first count live members, or of all if there are fewer.
func listFirstLive(members []Member, count int) (slots []roster.Slot) {
	for i := 0; i < len(members) && len(slots) < count; i++ {
		if members[i].Live {
			slots = append(slots, members[i].Slot)
		}
	}
	return slots
}

// listRoots returns the first count live members of site, and count others from the start of its middle part
// on. So the roots, for which count is 1, are not both in one fifth of consecutive slots.
func listRoots(site []Member, count int) []roster.Slot {
	slots, partSize := listFirstLive(site, count), getPartSize(len(site))
	middle := len(site) / 2 / partSize * partSize
	for offset := 0; offset < len(site) && len(slots) < rootCount*count; offset++ {
		if member := site[(middle+offset)%len(site)]; member.Live && !slices.Contains(slots, member.Slot) {
			slots = append(slots, member.Slot)
		}
	}
	return slots
}

func getPartSize(memberCount int) int { return max(1, (memberCount+Fanout-1)/Fanout) }

// findRoot returns the slot of the ordinal-th root of site, counting from 1.
func findRoot(site []Member, ordinal uint8) (roster.Slot, bool) {
	if slots := listRoots(site, 1); len(slots) >= int(ordinal) {
		return slots[ordinal-1], true
	}
	return 0, false
}
