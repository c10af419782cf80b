package membership

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
)

// drainedNames lets a proposer count the join of a drained name against the roster's rate limit. A roster
// entry does not say whether its node was drained or evicted, so chain.Rules2 exempts both. It covers
// only the blocks that this engine has committed or restored.
type drainedNames struct {
	// names is a subset of the names in the roster's table.
	names map[string]bool
	// joinHeights are the heights at which such names joined, within the last Depth blocks.
	joinHeights []uint64
}

// NoteCommitted records the leaves of the committed blocks, and the later joins of the same names.
func (m *Membership) NoteCommitted(committed []*consensus.Node) {
	for _, node := range committed {
		if len(node.Block.Changes) > 0 {
			m.drained.noteBlock(node.Block, m.chain.GetState().Roster)
		}
		m.drained.joinHeights = slices.DeleteFunc(m.drained.joinHeights, func(height uint64) bool { return height+m.step.Parameters.Depth <= node.Height })
	}
}

func (d *drainedNames) noteBlock(block *chain.Block, members *roster.Roster) {
	names := map[string]bool{}
	for slot := range roster.Slot(members.SlotCount()) {
		if name := members.GetMember(slot).Name; d.names[name] {
			names[name] = true
		}
	}
	for _, change := range block.Changes {
		switch name := change.Validator.Name; {
		case change.Kind == chain.Leave:
			names[name] = true
		case change.Kind == chain.Survive:
			delete(names, name)
		case change.Kind == chain.Join && names[name]:
			if delete(names, name); block.Rules >= chain.Rules2 { // chain.Rules1 counts every join itself.
				d.joinHeights = append(d.joinHeights, block.Height)
			}
		}
	}
	d.names = names
}

// limitRequests returns changes without the joins and leaves that exceed the rate limit at height once
// the joins of drained names count. members is the roster of the parent block.
func (m *Membership) limitRequests(members *roster.Roster, height uint64, changes []chain.RosterChange) (allowed []chain.RosterChange) {
	if len(changes) == 0 || len(m.drained.names)+len(m.drained.joinHeights) == 0 {
		return changes
	}
	allowedCount := members.CountAllowedRequests(height)
	for _, joinHeight := range m.drained.joinHeights {
		if joinHeight+m.step.Parameters.Depth > height {
			allowedCount--
		}
	}
	lastDecidedFrom := m.chain.GetState().Height + m.step.Parameters.Depth
	for slot := range roster.Slot(members.SlotCount()) {
		if member := members.GetMember(slot); member.From > lastDecidedFrom && m.drained.names[member.Name] {
			allowedCount-- // Its join is in an undecided block.
		}
	}
	for _, change := range changes {
		if members.IsLimitedRequest(height, change) || change.Kind == chain.Join && m.drained.names[change.Validator.Name] {
			if allowedCount--; allowedCount < 0 {
				continue
			}
		}
		allowed = append(allowed, change)
	}
	return allowed
}
