// Package membership owns a node's requests to join and leave the roster, and a proposer's choice
// among such requests and evictions.
package membership

import (
	"math"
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
	// A roster with more than maxLeaveReceivers live members evicts a leaver that is far behind.
	maxLeaveReceivers = 2 * roster.MinSizeAfterEviction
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
	// maxJoinHeight bounds the RequestHeight of every join of this node's name, also by an earlier process or key.
	maxJoinHeight uint64
	// earlyJoinHeight is the greatest RequestHeight of this engine's early joins, which may exceed its own height.
	earlyJoinHeight uint64
	earlyJoinAt     time.Duration
	// hasLeft says that the remaining roster no longer needs this node's answers.
	hasLeft bool

	drainedJoins drainedJoins
	requests     []request
	// hasNewRequest says that a request has come since the last SelectChanges.
	hasNewRequest bool
}

// New returns the Membership of a running node.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View, gates *readiness.Gates) *Membership {
	m := &Membership{step: context, chain: blocks, peers: view, gates: gates, maxJoinHeight: math.MaxUint64}
	m.drainedJoins = newDrainedJoins(m.getDepartures(blocks.GetRoot()), context.Parameters.Depth)
	return m
}

// GetMode returns the current Mode.
func (m *Membership) GetMode() Mode { return m.mode }

// HasWork reports whether the node is stopping or holds requests, both of which need fresh answers from its peers.
func (m *Membership) HasWork() bool {
	m.expireRequests()
	return m.mode != Running || len(m.requests) > 0
}

// SetMode advances the Mode.
func (m *Membership) SetMode(mode Mode) {
	if mode > m.mode {
		m.mode, m.modeSince = mode, m.step.Now
	}
}

// HasFinished reports whether the peers no longer need a node that drains or shuts down.
func (m *Membership) HasFinished(now time.Duration) bool {
	return m.mode == Draining && m.hasLeft || m.mode == ShuttingDown && now-m.modeSince >= m.step.Timing.ShutdownNotice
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

// canJoinApply reports whether a later block may still apply a join that this node's name has requested.
// That join may be in a packet, at a proposer or in a block that this node has not heard of.
func (m *Membership) canJoinApply() bool {
	state := m.chain.GetState()
	return !state.Roster.IsStale(state.Height+1, chain.RosterChange{RequestHeight: min(max(m.maxJoinHeight, m.earlyJoinHeight), state.Height), Validator: m.step.Self})
}

// UpdateDeparture ends a drain once no join can apply, and a quorum of the new roster has accepted the
// leaver's last height.
func (m *Membership) UpdateDeparture() {
	if m.mode != Draining || m.gates.GetPhase() != readiness.Ready || m.canJoinApply() {
		return
	}
	switch leaver := m.findLeaver(); {
	case leaver != nil && leaver.Until > m.chain.GetState().Height+1, m.peers.IsSelfVoter(m.chain.GetState().Height + 1):
		m.hasLeft = false
	case !m.hasLeft:
		m.gates.KeepReports()
		m.hasLeft = leaver == nil || m.gates.HasQuorumReporting(func(peer message.Report) bool { return peer.AcceptedHeight+1 >= leaver.Until })
	}
}

// RequestChange asks to join if the node has caught up and is not a member, as after an eviction, and
// to leave if it is draining. A node that is not a member leaves too, which cancels its joins.
func (m *Membership) RequestChange() {
	if m.step.Now-m.askedAt < requestInterval || m.mode == ShuttingDown {
		return
	}
	if m.gates.GetPhase() != readiness.Ready {
		m.requestJoinThroughSpare()
		m.requestLeaveFromBehind()
		m.requestEarlyJoin()
		return
	}
	change := chain.RosterChange{Kind: chain.Leave, RequestHeight: m.chain.GetState().Height, Validator: m.step.Self}
	m.maxJoinHeight = min(m.maxJoinHeight, change.RequestHeight) // No earlier process had accepted more than a Ready one.
	if m.mode == Running {
		if self, _ := m.peers.GetSelf(); self != nil && self.Until > change.RequestHeight+1 {
			return
		}
		change.Kind, m.maxJoinHeight = chain.Join, change.RequestHeight
	} else if leaver := m.findLeaver(); leaver != nil && leaver.Until == roster.NoEnd {
		change.Validator = leaver.Validator
	} else if !m.canJoinApply() {
		return
	}
	m.askedAt = m.step.Now
	m.SubmitChange(change)
}

// requestLeaveFromBehind lets a draining member leave that cannot catch up, as with a full disk. A small roster
// cannot evict it. The node does not know the proposer, so it asks every live member.
func (m *Membership) requestLeaveFromBehind() {
	self, _ := m.peers.GetSelf()
	height, _ := m.gates.GetNetworkHead()
	if m.mode != Draining || self == nil || self.Until != roster.NoEnd || height <= m.chain.GetHorizon() || m.peers.GetSpan().LiveCount > maxLeaveReceivers {
		return
	}
	m.askedAt = m.step.Now
	for slot := range roster.Slot(m.peers.GetRoster().SlotCount()) {
		if m.peers.IsHeard(slot) && !m.peers.IsSelf(slot) {
			m.sendChange(m.peers.GetID(slot), message.KindChange, chain.RosterChange{Kind: chain.Leave, RequestHeight: height, Validator: m.step.Self})
		}
	}
}

func (m *Membership) sendChange(to chain.ValidatorID, kind message.Kind, change chain.RosterChange) {
	m.step.SendPacket(to, kind, func(buffer []byte, _ int) []byte { return change.AppendEncoded(buffer) })
}

// SubmitChange sends change to the proposers once. The caller repeats it until a block applies it.
func (m *Membership) SubmitChange(change chain.RosterChange) {
	m.submitChange(change, message.KindChange)
}

func (m *Membership) submitChange(change chain.RosterChange, kind message.Kind) {
	slots := m.peers.GetRoles().Proposers
	// This node may pass over a proposer that the others still follow.
	if slot, found := m.peers.GetRoster().FindSlot(m.chain.GetTip().GetHeader().Successor); found && !slices.Contains(slots, slot) {
		slots = append(slices.Clip(slots), slot)
	}
	if voters := m.peers.ListVotersWithSpare(m.chain.GetRoot().Height + 1); voters != nil {
		slots = voters
	}
	for _, slot := range slots {
		if m.peers.IsSelf(slot) {
			m.keepRequest(change, kind)
		} else {
			m.sendChange(m.peers.GetID(slot), kind, change)
		}
	}
}
