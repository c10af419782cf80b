// Package relay plans how a block spreads from its proposer to every validator.
//
// The proposer hands the block to two roots in its own site. Each passes it to one root of every
// other site, so a site link is crossed twice, over connections that stay warm when the proposer
// changes. Within a site, a node that is given a range of slots splits it into Fanout parts and
// delegates each to the part's first live member that is not a root. Ranges travel with the block,
// so nodes need not agree on who is live. A node that the plan misses fetches the block.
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

// Duty is what the receiver of a block must do with it. The zero Duty is nothing.
type Duty struct {
	// Root, if not 0, makes the receiver pass the block to the Root-th live member of each other site.
	Root uint8
	// The receiver covers the members of its site with First <= slot < End.
	First, End roster.Slot
}

var wholeSite = Duty{End: math.MaxUint16}

// Hop is one transmission of a block.
type Hop struct {
	To   roster.Slot
	Duty Duty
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
		duty := Duty{Root: root, End: wholeSite.End}
		switch slot, found := findLive(t.LocalSite, int(root)); {
		case found && slot != t.Self:
			hops = append(hops, Hop{slot, duty})
		case found || root == 1:
			hops = append(hops, t.PlanDuty(duty)...)
		}
	}
	return hops
}

// PlanDuty returns the hops that discharge duty.
func (t *Topology) PlanDuty(duty Duty) (hops []Hop) {
	if duty.Root != 0 {
		for _, site := range t.RemoteSites {
			if slot, found := findLive(site, int(duty.Root)); found {
				hops = append(hops, Hop{slot, wholeSite})
			}
		}
	}
	members := slices.DeleteFunc(slices.Clone(t.LocalSite), func(member Member) bool {
		return member.Slot < duty.First || member.Slot >= duty.End
	})
	roots := listFirstLive(t.LocalSite, rootCount)
	for index, member := range members {
		// A root already has a duty of its own, so it gets a copy and no range.
		isRoot := slices.Contains(roots, member.Slot)
		if isRoot && member.Slot != t.Self {
			hops = append(hops, Hop{To: member.Slot})
		}
		members[index].Live = member.Live && !isRoot && member.Slot != t.Self
	}
	// Splitting live and suspected members alike keeps the tree, and so its connections, stable.
	for part := range slices.Chunk(members, max(1, (len(members)+Fanout-1)/Fanout)) {
		if slot, found := findLive(part, 1); found {
			hops = append(hops, Hop{slot, Duty{First: slot + 1, End: part[len(part)-1].Slot + 1}})
		}
	}
	return hops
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
