package membership

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/readiness"
	"rowena.example/snownet/internal/protocol/snow"
)

// An early join is that of a new node which is still catching up, so that the Depth blocks until it counts pass
// meanwhile. Like any member, the node votes only once it has passed its gates. See journal/rolling-restarts.md.
const (
	// earlyJoinTimeout keeps a node that cannot catch up from joining again after each eviction.
	earlyJoinTimeout = 5 * time.Second
	// A proposer admits an early join while at most one in earlyJoinDivisor members is then unconfirmed. That is below the
	// 20% that may be down, and above the share that a loaded network has anyway. A smaller roster cannot spare one.
	earlyJoinDivisor, minEarlyJoinRoster = 7, 20
)

// requestEarlyJoin asks the peer that is furthest ahead to pass a join on, since the node does not know the proposer.
func (m *Membership) requestEarlyJoin() {
	peer, height := m.gates.GetLeadingPeer()
	self, _ := m.peers.GetSelf()
	isNew := self == nil && m.chain.GetSequence() == 0 && m.step.Now-m.gates.GetStartedAt() <= earlyJoinTimeout
	if m.mode != Running || !isNew || height == 0 || m.step.Now-m.earlyJoinAt < requestInterval {
		return
	}
	m.earlyJoinAt, m.earlyJoinHeight = m.step.Now, max(m.earlyJoinHeight, height)
	m.sendChange(peer, message.KindEarlyJoin, chain.RosterChange{Kind: chain.Join, RequestHeight: height, Validator: m.step.Self})
}

// ReceiveEarlyJoin passes on a request that comes from the joiner itself, and keeps any other for this node's next block.
func (m *Membership) ReceiveEarlyJoin(from chain.ValidatorID, change chain.RosterChange) {
	switch {
	case change.Kind != chain.Join:
	case from != change.Validator.ID:
		m.keepRequest(change, message.KindEarlyJoin)
	case m.gates.GetPhase() == readiness.Ready:
		m.submitChange(change, message.KindEarlyJoin)
	}
}

// limitEarlyJoins returns those of joins that a child of parent may have. A name that has an entry must catch up
// first, since its join would retire a key that may still vote.
func (m *Membership) limitEarlyJoins(parent *consensus.Node, joins []chain.RosterChange) []chain.RosterChange {
	if len(joins) == 0 {
		return nil
	}
	members := m.chain.GetRoster(parent)
	validators := members.ListMembers(parent.Height + 1 + m.step.Parameters.Depth)
	room := members.GetSize(parent.Height+1) / earlyJoinDivisor
	for _, validator := range validators {
		if slot, found := m.peers.GetRoster().FindSlot(validator.ID); !found || !m.peers.IsConfirmed(slot) {
			room--
		}
	}
	for slot := range roster.Slot(members.SlotCount()) {
		joins = slices.DeleteFunc(joins, func(join chain.RosterChange) bool { return join.Validator.Name == members.GetMember(slot).Name })
	}
	// A node that has caught up makes this check itself.
	if room <= 0 || len(validators) < minEarlyJoinRoster || snow.CheckSafety(*m.step.Parameters, len(validators)+min(room, len(joins))) != nil {
		return nil
	}
	return joins[:min(room, len(joins))]
}
