// Package membership owns a node's requests to join and leave the roster, and a proposer's choice
// among such requests and evictions.
package membership

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/readiness"
	"rowena.example/snownet/internal/protocol/step"
)

const (
	// A node repeats its join or leave every requestInterval until a block applies it.
	requestInterval = 200 * time.Millisecond
	// shutdownNotice is how long a stopping node goes on working with its heartbeat still, which
	// gives its peers time to route around it.
	shutdownNotice = 700 * time.Millisecond
)

// Mode is what the operator has asked of the node. It only advances.
type Mode uint8

// A draining node leaves the roster, and one that shuts down stays in it.
const (
	Running Mode = iota
	Draining
	ShuttingDown
)

// Membership is the node's own standing in the roster, and the changes that it may propose.
type Membership struct {
	step  *step.Context
	chain *consensus.Chain
	peers *peers.View
	gates *readiness.Gates

	mode               Mode
	modeSince, askedAt time.Duration
	// isJoining says that a join has been requested and has not been seen in a block.
	isJoining bool
	// hasLeft says that the remaining roster no longer needs this node's answers.
	hasLeft bool

	requests []request
	// hasNewRequest says that a request has come since the last SelectChanges.
	hasNewRequest bool
}

// New returns the Membership of a running node.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View, gates *readiness.Gates) *Membership {
	return &Membership{step: context, chain: blocks, peers: view, gates: gates}
}

// GetMode returns the current Mode.
func (m *Membership) GetMode() Mode { return m.mode }

// SetMode advances the Mode.
func (m *Membership) SetMode(mode Mode) {
	if mode > m.mode {
		m.mode, m.modeSince = mode, m.step.Now
	}
}

// HasFinished reports whether the peers no longer need a node that drains or shuts down.
func (m *Membership) HasFinished(now time.Duration) bool {
	return m.mode == Draining && m.hasLeft || m.mode == ShuttingDown && now-m.modeSince >= shutdownNotice
}

// findLeaver returns the entry that a drain removes, or nil: this node's own or, if it lost its disk
// and has not joined again, that of its previous key.
func (m *Membership) findLeaver() (leaver *roster.Member) {
	if self, _ := m.peers.GetSelf(); self != nil {
		return self
	}
	members := m.peers.GetRoster()
	for slot := range roster.Slot(members.SlotCount()) {
		if member := members.GetMember(slot); member.Name == m.step.Self.Name && (leaver == nil || member.Until > leaver.Until) {
			leaver = member
		}
	}
	return leaver
}

// hasUndecidedJoin reports whether an undecided block adds this node, which an earlier process may have requested.
func (m *Membership) hasUndecidedJoin() bool {
	return slices.ContainsFunc(m.chain.ListUndecided(), func(node *consensus.Node) bool {
		return slices.ContainsFunc(node.Block.Changes, func(change chain.RosterChange) bool {
			return change.Kind == chain.Join && change.Validator.ID == m.step.Self.ID
		})
	})
}

// UpdateDeparture ends a drain once a quorum of the new roster has accepted the leaver's last height.
func (m *Membership) UpdateDeparture() {
	if m.mode != Draining || m.isJoining || m.gates.GetPhase() != readiness.Ready || m.hasUndecidedJoin() {
		return
	}
	switch leaver := m.findLeaver(); {
	case leaver != nil && leaver.Until > m.chain.GetState().Height+1:
		m.hasLeft = false
	case !m.hasLeft:
		m.gates.KeepReports()
		m.hasLeft = leaver == nil || m.gates.HasQuorumReporting(func(peer message.Report) bool { return peer.AcceptedHeight+1 >= leaver.Until })
	}
}

// RequestChange asks to join if the node has caught up and is not a member, as after an eviction, and
// to leave if it is draining. A drain sees a requested join through first, since the join could
// otherwise take effect after the node has gone.
func (m *Membership) RequestChange() {
	self, _ := m.peers.GetSelf()
	change := chain.RosterChange{RequestHeight: m.chain.GetState().Height, Validator: m.step.Self}
	m.isJoining = m.isJoining && (self == nil || self.Until != roster.NoEnd)
	switch {
	case m.gates.GetPhase() != readiness.Ready || m.step.Now-m.askedAt < requestInterval || m.mode == ShuttingDown:
		return
	case m.isJoining || m.mode == Running && (self == nil || self.Until <= change.RequestHeight+1):
		change.Kind, m.isJoining = chain.Join, true
	case m.mode == Draining:
		leaver := m.findLeaver()
		if leaver == nil || leaver.Until != roster.NoEnd {
			return
		}
		change.Kind, change.Validator = chain.Leave, leaver.Validator
	default:
		return
	}
	m.askedAt = m.step.Now
	m.SubmitChange(change)
}

// SubmitChange sends change to the proposers once. The caller repeats it until a block applies it.
func (m *Membership) SubmitChange(change chain.RosterChange) {
	for _, slot := range m.peers.GetRoles().Proposers {
		if m.peers.IsSelf(slot) {
			m.ReceiveChange(change)
		} else {
			m.step.SendPacket(m.peers.GetID(slot), message.KindChange, func(buffer []byte, _ int) []byte { return change.AppendEncoded(buffer) })
		}
	}
}
