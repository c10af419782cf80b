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
	// Root, if not 0, makes the receiver pass the block to the Root-th live member of each other site.
	Root uint8
	// The receiver covers the members of its site with First <= slot < End.
	First, End roster.Slot
}

// HasWork reports whether other validators depend on the receiver.
func (a Assignment) HasWork() bool { return a.First < a.End }

var wholeSite = Assignment{End: math.MaxUint16}

// Hop is one transmission of a block.
type Hop struct {
	To         roster.Slot
	Assignment Assignment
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
		switch slot, found := findLive(t.LocalSite, int(root)); {
		case found && slot != t.Self:
			hops = append(hops, Hop{slot, assignment})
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
			if slot, found := findLive(site, int(assignment.Root)); found {
				hops = append(hops, Hop{slot, wholeSite})
			}
		}
	}
	if !assignment.HasWork() {
		return hops
	}
	members := slices.DeleteFunc(slices.Clone(t.LocalSite), func(member Member) bool {
		return member.Slot < assignment.First || member.Slot >= assignment.End
	})
	roots := listFirstLive(t.LocalSite, rootCount)
	for index, member := range members {
		// A root already has an assignment of its own, so it gets a copy and no range.
		isRoot := slices.Contains(roots, member.Slot)
		if isRoot && member.Slot != t.Self {
			hops = append(hops, Hop{To: member.Slot})
		}
		members[index].Live = member.Live && !isRoot && member.Slot != t.Self
	}
	// Splitting live and suspected members alike keeps the tree, and so its connections, stable.
	for part := range slices.Chunk(members, max(1, (len(members)+Fanout-1)/Fanout)) {
		if slot, found := findLive(part, 1); found {
			hops = append(hops, Hop{slot, Assignment{First: slot + 1, End: part[len(part)-1].Slot + 1}})
		}
	}
	return hops
}

// Reassign returns a hop that gives the work of failed to the next live member that can do it.
func (t *Topology) Reassign(failed Hop) (replacement Hop, found bool) {
	isFailed := func(member Member) bool { return member.Slot == failed.To }
	site := t.LocalSite
	if index := slices.IndexFunc(t.RemoteSites, func(site []Member) bool { return slices.ContainsFunc(site, isFailed) }); index >= 0 {
		site = t.RemoteSites[index]
	}
	roots := listFirstLive(site, rootCount)
	for _, member := range site {
		if member.Live && member.Slot > failed.To && member.Slot < failed.Assignment.End && member.Slot != t.Self && !slices.Contains(roots, member.Slot) {
			if replacement = (Hop{member.Slot, failed.Assignment}); failed.Assignment.End != wholeSite.End {
				replacement.Assignment.First = member.Slot + 1
			}
			return replacement, true
		}
	}
	return Hop{}, false
}

// ListRootPeers returns the members of other sites to which the node passes blocks as a root, now
// or after a root has failed in either site.
func (t *Topology) ListRootPeers() (slots []roster.Slot) {
	const candidateCount = rootCount + 1
	if slices.Contains(listFirstLive(t.LocalSite, candidateCount), t.Self) {
		for _, site := range t.RemoteSites {
			slots = append(slots, listFirstLive(site, candidateCount)...)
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

// findLive returns the slot of the ordinal-th live member, counting from 1.
func findLive(members []Member, ordinal int) (roster.Slot, bool) {
	if slots := listFirstLive(members, ordinal); len(slots) == ordinal {
		return slots[ordinal-1], true
	}
	return 0, false
}
