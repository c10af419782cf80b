package membership

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// UpdateSpare lets the validator that left a roster of three vote again while a remaining member's name
// joins with another key. The old key is then lost, and the other member is no quorum.
func (m *Membership) UpdateSpare() {
	m.expireRequests()
	members, height := m.peers.GetRoster(), m.chain.GetRoot().Height+1
	slot, found := members.FindSpare(height)
	m.peers.SetSpareNeeded(found && m.chain.GetQuorumSize(members.GetMember(slot).Until-1) == m.chain.GetQuorumSize(height) &&
		slices.ContainsFunc(members.ListMembers(height), m.isBeingReplaced))
}

// requestJoinThroughSpare asks to replace a lost key before the node is Ready. The other member's locks keep the
// read gate closed until the spare votes, and the spare waits for this request.
func (m *Membership) requestJoinThroughSpare() {
	height := m.chain.GetState().Height
	self, _ := m.peers.GetSelf()
	if _, hasSpare := m.peers.FindSpare(height + 1); hasSpare && self == nil && m.mode == Running && m.gates.CanVote() {
		m.askedAt, m.maxJoinHeight = m.step.Now, max(m.maxJoinHeight, height)
		m.SubmitChange(chain.RosterChange{Kind: chain.Join, RequestHeight: height, Validator: m.step.Self})
	}
}

// isBeingReplaced reports whether this node, a join request or a later member has the name of old and another key.
func (m *Membership) isBeingReplaced(old chain.Validator) bool {
	hasSameName := func(other chain.Validator) bool { return other.Name == old.Name && other.ID != old.ID }
	members := m.peers.GetRoster()
	for slot := range roster.Slot(members.SlotCount()) {
		if member := members.GetMember(slot); member.Until == roster.NoEnd && hasSameName(member.Validator) {
			return true
		}
	}
	return hasSameName(m.step.Self) || slices.ContainsFunc(m.requests, func(kept request) bool {
		return kept.Kind == chain.Join && !kept.isEarlyJoin && hasSameName(kept.Validator)
	})
}
