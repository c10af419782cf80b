package membership

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/archiveset"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
)

// The chain's rules exempt the join of every departed name from the roster's rate limit, and a released rule cannot
// change. So each proposer counts the joins of drained names against that limit itself, and leaves the excess out.

// departures is the state after one block, which tells drained names from evicted ones.
type departures struct {
	members  *roster.Roster
	archives *archiveset.Set
	height   uint64
}

func (m *Membership) getDepartures(node *consensus.Node) departures {
	if state := m.chain.GetState(); node.Result == nil {
		return departures{state.Roster, state.Archives, state.Height}
	}
	return departures{node.Result.Roster, node.Result.Archives, node.Height}
}

// isDrainedJoin reports whether change, in the next block, would be the return of a name that left and was not evicted.
func (d departures) isDrainedJoin(change chain.RosterChange) bool {
	name := change.Validator.Name
	return change.Kind == chain.Join && !d.members.IsLimitedRequest(d.height+1, change) &&
		!slices.Contains(d.archives.ListEvictedNames(), name) && d.members.GetLastChangeHeight(name) > d.archives.GetUnlistedHeight()
}

// drainedJoins records the committed joins of drained names.
type drainedJoins struct {
	// committed is the state after the last block that was recorded.
	committed departures
	// heights are those of the joins within the last Depth blocks.
	heights []uint64
}

// newDrainedJoins counts every join that has not taken effect in initial, which no longer says where that node came from.
func newDrainedJoins(initial departures, depth uint64) drainedJoins {
	joins := drainedJoins{committed: initial}
	for slot := range roster.Slot(initial.members.SlotCount()) {
		if from := initial.members.GetMember(slot).From; from > max(initial.height, depth) {
			joins.heights = append(joins.heights, from-depth)
		}
	}
	return joins
}

// NoteCommitted records the joins of drained names in the committed blocks.
func (m *Membership) NoteCommitted(committed []*consensus.Node) {
	joins := &m.drainedJoins
	for _, node := range committed {
		for _, change := range node.Block.Changes {
			if node.Block.Rules >= chain.Rules2 && joins.committed.isDrainedJoin(change) { // chain.Rules1 counts every join itself.
				joins.heights = append(joins.heights, node.Height)
			}
		}
		joins.committed = m.getDepartures(node)
		joins.heights = slices.DeleteFunc(joins.heights, func(height uint64) bool { return height+m.step.Parameters.Depth <= node.Height })
	}
}

// limitRequests returns changes without the joins and leaves that exceed the rate limit in a child of parent, once the
// joins of drained names count.
func (m *Membership) limitRequests(parent *consensus.Node, changes []chain.RosterChange) (allowed []chain.RosterChange) {
	if len(changes) == 0 {
		return nil
	}
	latest, joins, depth := m.getDepartures(parent), &m.drainedJoins, m.step.Parameters.Depth
	height := parent.Height + 1
	allowedCount := latest.members.CountAllowedRequests(height)
	for _, joinHeight := range joins.heights {
		if joinHeight+depth > height {
			allowedCount--
		}
	}
	for slot := range roster.Slot(latest.members.SlotCount()) {
		member := latest.members.GetMember(slot)
		if member.From > joins.committed.height+depth && joins.committed.isDrainedJoin(chain.RosterChange{Kind: chain.Join, Validator: member.Validator}) {
			allowedCount-- // Its join is in an undecided block.
		}
	}
	for _, change := range changes {
		if latest.members.IsLimitedRequest(height, change) || latest.isDrainedJoin(change) {
			if allowedCount--; allowedCount < 0 {
				continue
			}
		}
		allowed = append(allowed, change)
	}
	return allowed
}
