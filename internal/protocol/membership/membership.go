// Package membership owns the requests to join and leave, and the evictions.
package membership

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/readiness"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

// Requests is not safe for concurrent use.
type Requests struct {
	step      *step.Context
	chain     *consensus.Chain
	peers     *peers.View
	gates     *readiness.Gates
	forwarder *forward.Forwarder

	membership membershipState
}

// New returns the part in its initial state.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View, gates *readiness.Gates, forwarder *forward.Forwarder) *Requests {
	return &Requests{step: context, chain: blocks, peers: view, gates: gates, forwarder: forwarder}
}

const (
	// A node repeats its join or leave every changeInterval until a block applies it.
	changeInterval = 200 * time.Millisecond
	// changeLifetime is how long a proposer keeps a request that is not repeated.
	changeLifetime = time.Second
	// maxChanges caps the requests that a proposer keeps, and a block's evictions. The rest are repeated.
	maxChanges = 256
	// replacementTimeout is the eviction timeout while silent members keep a join or leave waiting.
	replacementTimeout = 3 * time.Second
	// shutdownNotice is how long a stopping node goes on working with its heartbeat still, which
	// gives its peers time to route around it.
	shutdownNotice = 700 * time.Millisecond
)

type runMode uint8

const (
	running runMode = iota
	draining
	shuttingDown
)

type changeRequest struct {
	chain.RosterChange
	receivedAt time.Duration
}

type membershipState struct {
	mode               runMode
	modeSince, askedAt time.Duration
	// isJoining says that a join has been requested and has not been seen in a block.
	isJoining bool
	// hasLeft says that the remaining roster no longer needs this node's answers.
	hasLeft bool
	// requests are the joins and leaves that this node may propose.
	requests []changeRequest
}

// BeginDrain makes the node finish its transfers and leave the roster. Status.CanExit reports the end.
func (e *Requests) BeginDrain() { e.setMode(draining) }

// BeginShutdown makes the node finish its transfers and lets its peers route around it. It stays in
// the roster. Status.CanExit reports the end.
func (e *Requests) BeginShutdown() { e.setMode(shuttingDown) }

func (e *Requests) setMode(mode runMode) {
	if mode > e.membership.mode {
		e.membership.mode, e.membership.modeSince = mode, e.step.Now
		e.gates.SetDraining(mode == draining)
	}
}

func (e *Requests) CanExit(now time.Duration) bool {
	m := &e.membership
	if m.mode == shuttingDown && e.gates.IsHalted() {
		return true
	}
	return e.forwarder.CountPending() == 0 && (m.mode == draining && m.hasLeft || m.mode == shuttingDown && now-m.modeSince >= shutdownNotice)
}

// findLeaver returns the entry that a drain removes, or nil: this node's own or, if it lost its disk
// and has not joined again, that of its previous key.
func (e *Requests) findLeaver() *roster.Member {
	if e.peers.GetSelf() != nil {
		return e.peers.GetSelf()
	}
	var leaver *roster.Member
	for slot := range roster.Slot(e.peers.GetRoster().SlotCount()) {
		if member := e.peers.GetRoster().GetMember(slot); member.Name == e.step.Self.Name && (leaver == nil || member.Until > leaver.Until) {
			leaver = member
		}
	}
	return leaver
}

// UpdateDeparture ends a drain once over θ of the new roster have accepted the leaver's last height.
func (e *Requests) UpdateDeparture() {
	m := &e.membership
	if m.mode != draining || m.isJoining || !e.gates.ServesReads() {
		return
	}
	switch leaver := e.findLeaver(); {
	case leaver != nil && leaver.Until > e.chain.GetState().Height+1:
		m.hasLeft = false
	case !m.hasLeft:
		m.hasLeft = leaver == nil || e.gates.HasQuorumReporting(func(peer message.Report) bool { return peer.AcceptedHeight+1 >= leaver.Until })
	}
}

// RequestRosterChange asks to join if the node has caught up and is not a member, as after an
// eviction, and to leave if it is draining. A drain sees a requested join through first, since the
// join could otherwise take effect after the node has gone.
func (e *Requests) RequestRosterChange() {
	m, self := &e.membership, e.peers.GetSelf()
	change := chain.RosterChange{RequestHeight: e.chain.GetState().Height, Validator: e.step.Self}
	m.isJoining = m.isJoining && (self == nil || self.Until != roster.NoEnd)
	switch {
	case !e.gates.ServesReads() || e.step.Now-m.askedAt < changeInterval:
		return
	case m.mode == shuttingDown:
		return
	case m.isJoining || m.mode == running && (self == nil || self.Until <= e.chain.GetState().Height+1):
		change.Kind, m.isJoining = chain.Join, true
	case m.mode == draining:
		leaver := e.findLeaver()
		if leaver == nil || leaver.Until != roster.NoEnd {
			return
		}
		change.Kind, change.Validator = chain.Leave, leaver.Validator
	default:
		return
	}
	m.askedAt = e.step.Now
	e.SubmitChange(change)
}

// SubmitChange sends change to the proposers once. The caller repeats it until a block applies it.
func (e *Requests) SubmitChange(change chain.RosterChange) {
	for _, slot := range e.peers.ListProposers(false) {
		if to := e.peers.GetID(slot); to == e.step.Self.ID {
			e.ReceiveRosterChange(change)
		} else {
			e.step.SendPacket(to, message.KindChange, change.AppendEncoded)
		}
	}
}

func (e *Requests) ReceiveRosterChange(change chain.RosterChange) {
	m := &e.membership
	e.expireRosterChanges()
	request := changeRequest{change, e.step.Now}
	if index := slices.IndexFunc(m.requests, func(other changeRequest) bool {
		return other.Validator.Name == change.Validator.Name && (other.Kind == change.Kind || !other.Kind.HasRules() && !change.Kind.HasRules())
	}); index >= 0 {
		m.requests[index] = request
	} else if len(m.requests) < maxChanges {
		m.requests = append(m.requests, request)
	}
	e.forwarder.NoteWork()
}

func (e *Requests) expireRosterChanges() {
	m := &e.membership
	m.requests = slices.DeleteFunc(m.requests, func(request changeRequest) bool { return e.step.Now-request.receivedAt > changeLifetime })
}

// SelectRosterChanges returns the requests and evictions that would take effect in a child of parent.
// A request that could cost the quorum waits, and brings forward the evictions that make it safe.
func (e *Requests) SelectRosterChanges(parent *consensus.Node) []chain.RosterChange {
	e.expireRosterChanges()
	var requests, ruleChanges []chain.RosterChange
	for _, request := range e.membership.requests {
		if request.Kind.HasRules() {
			ruleChanges = append(ruleChanges, request.RosterChange)
		} else {
			requests = append(requests, request.RosterChange)
		}
	}
	evictions := e.listEvictions(e.step.Parameters.EvictionTimeout())
	if len(requests)+len(evictions) == 0 {
		return ruleChanges
	}
	members, height := e.chain.GetRoster(parent), parent.Height+1
	for {
		// Evictions follow the joins, so that one block can replace a silent member of a roster of three.
		next, effective := members.Apply(height, slices.Concat(requests, evictions))
		if len(effective) == 0 || effective[0].Kind == chain.Evict || e.keepsLiveQuorum(next, height) {
			return append(effective, ruleChanges...)
		}
		if early := e.listEvictions(replacementTimeout); len(early) > len(evictions) {
			evictions = early
		} else {
			requests = slices.DeleteFunc(requests, func(request chain.RosterChange) bool { return request == effective[0] })
		}
	}
}

// keepsLiveQuorum reports whether, in next, the unsuspected members are a quorum even if every
// validator whose join is not yet active fails. It also holds if no other member is suspected.
func (e *Requests) keepsLiveQuorum(next *roster.Roster, height uint64) bool {
	validators := next.ListMembers(height + e.step.Parameters.Depth)
	liveCount, suspectCount := 0, 0
	for _, validator := range validators {
		if slot, found := e.peers.GetRoster().FindSlot(validator.ID); found && e.peers.GetRoster().GetMember(slot).IsActive(height) {
			if e.peers.IsLive(slot) {
				liveCount++
			} else {
				suspectCount++
			}
		}
	}
	return suspectCount == 0 || liveCount >= snow.GetQuorumSize(e.step.Parameters.Theta, len(validators))
}

// listEvictions names the members that have been silent for timeout. Silence counts
// only while this node had a quorum, so the end of a partition or of a stall evicts nobody.
func (e *Requests) listEvictions(timeout time.Duration) (changes []chain.RosterChange) {
	for slot := range roster.Slot(e.peers.GetRoster().SlotCount()) {
		silentSince := max(e.peers.GetLastAdvance(slot), e.peers.GetQuorumSince())
		if member := e.peers.GetRoster().GetMember(slot); member.Until == roster.NoEnd && e.step.Now-silentSince > timeout && len(changes) < maxChanges {
			changes = append(changes, chain.RosterChange{Kind: chain.Evict, RequestHeight: e.chain.GetState().Height, Validator: member.Validator})
		}
	}
	return changes
}

func (e *Requests) IsDraining() bool { return e.membership.mode == draining }

func (e *Requests) IsShuttingDown() bool { return e.membership.mode == shuttingDown }
