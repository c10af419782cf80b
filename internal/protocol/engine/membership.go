package engine

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/snow"
)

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
func (e *Engine) BeginDrain(now time.Duration) { e.setMode(now, draining) }

// BeginShutdown makes the node finish its transfers and lets its peers route around it. It stays in
// the roster. Status.CanExit reports the end.
func (e *Engine) BeginShutdown(now time.Duration) { e.setMode(now, shuttingDown) }

func (e *Engine) setMode(now time.Duration, mode runMode) {
	e.setTime(now)
	if mode > e.membership.mode {
		e.membership.mode, e.membership.modeSince = mode, e.now
	}
}

func (e *Engine) canExit(now time.Duration) bool {
	m := &e.membership
	if m.mode == shuttingDown && e.isHalted() {
		return true
	}
	return e.transfers.pending.Len() == 0 && (m.mode == draining && m.hasLeft || m.mode == shuttingDown && now-m.modeSince >= shutdownNotice)
}

// findLeaver returns the entry that a drain removes, or nil: this node's own or, if it lost its disk
// and has not joined again, that of its previous key.
func (e *Engine) findLeaver() *roster.Member {
	if e.peers.self != nil {
		return e.peers.self
	}
	var leaver *roster.Member
	for slot := range roster.Slot(e.peers.roster.SlotCount()) {
		if member := e.peers.roster.GetMember(slot); member.Name == e.Self.Name && (leaver == nil || member.Until > leaver.Until) {
			leaver = member
		}
	}
	return leaver
}

// updateDeparture ends a drain once over θ of the new roster have accepted the leaver's last height.
func (e *Engine) updateDeparture() {
	m := &e.membership
	if m.mode != draining || m.isJoining || !e.readiness.servesReads {
		return
	}
	switch leaver := e.findLeaver(); {
	case leaver != nil && leaver.Until > e.state.Height+1:
		m.hasLeft = false
	case !m.hasLeft:
		m.hasLeft = leaver == nil || e.hasQuorumReporting(func(peer report) bool { return peer.acceptedHeight+1 >= leaver.Until })
	}
}

// requestRosterChange asks to join if the node has caught up and is not a member, as after an
// eviction, and to leave if it is draining. A drain sees a requested join through first, since the
// join could otherwise take effect after the node has gone.
func (e *Engine) requestRosterChange() {
	m, self := &e.membership, e.peers.self
	change := chain.RosterChange{RequestHeight: e.state.Height, Validator: e.Self}
	m.isJoining = m.isJoining && (self == nil || self.Until != roster.NoEnd)
	switch {
	case !e.readiness.servesReads || e.now-m.askedAt < changeInterval:
		return
	case m.mode == shuttingDown:
		return
	case m.isJoining || m.mode == running && (self == nil || self.Until <= e.state.Height+1):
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
	m.askedAt = e.now
	e.SubmitChange(e.now, change)
}

// SubmitChange sends change to the proposers once. The caller repeats it until a block applies it.
func (e *Engine) SubmitChange(now time.Duration, change chain.RosterChange) {
	e.setTime(now)
	for _, slot := range e.listProposers(false) {
		if to := e.getID(slot); to == e.Self.ID {
			e.receiveRosterChange(change)
		} else {
			e.sendPacket(to, changePacket, change.AppendEncoded)
		}
	}
}

func (e *Engine) receiveRosterChange(change chain.RosterChange) {
	m := &e.membership
	e.expireRosterChanges()
	request := changeRequest{change, e.now}
	if index := slices.IndexFunc(m.requests, func(other changeRequest) bool {
		return other.Validator.Name == change.Validator.Name && (other.Kind == change.Kind || !other.Kind.HasRules() && !change.Kind.HasRules())
	}); index >= 0 {
		m.requests[index] = request
	} else if len(m.requests) < maxChanges {
		m.requests = append(m.requests, request)
	}
	e.noteWork()
}

func (e *Engine) expireRosterChanges() {
	m := &e.membership
	m.requests = slices.DeleteFunc(m.requests, func(request changeRequest) bool { return e.now-request.receivedAt > changeLifetime })
}

// selectRosterChanges returns the requests and evictions that would take effect in a child of parent.
// A request that could cost the quorum waits, and brings forward the evictions that make it safe.
func (e *Engine) selectRosterChanges(parent *treeNode) []chain.RosterChange {
	e.expireRosterChanges()
	var requests, ruleChanges []chain.RosterChange
	for _, request := range e.membership.requests {
		if request.Kind.HasRules() {
			ruleChanges = append(ruleChanges, request.RosterChange)
		} else {
			requests = append(requests, request.RosterChange)
		}
	}
	evictions := e.listEvictions(e.parameters.EvictionTimeout())
	if len(requests)+len(evictions) == 0 {
		return ruleChanges
	}
	members, height := e.getRoster(parent), parent.height+1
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
func (e *Engine) keepsLiveQuorum(next *roster.Roster, height uint64) bool {
	validators := next.ListMembers(height + e.parameters.Depth)
	liveCount, suspectCount := 0, 0
	for _, validator := range validators {
		if slot, found := e.peers.roster.FindSlot(validator.ID); found && e.peers.roster.GetMember(slot).IsActive(height) {
			if e.isLive(slot) {
				liveCount++
			} else {
				suspectCount++
			}
		}
	}
	return suspectCount == 0 || liveCount >= snow.GetQuorumSize(e.parameters.Theta, len(validators))
}

// listEvictions names the members that have been silent for timeout. Silence counts
// only while this node had a quorum, so the end of a partition or of a stall evicts nobody.
func (e *Engine) listEvictions(timeout time.Duration) (changes []chain.RosterChange) {
	for slot := range roster.Slot(e.peers.roster.SlotCount()) {
		silentSince := max(e.peers.table.GetLastAdvance(slot), e.peers.quorumSince)
		if member := e.peers.roster.GetMember(slot); member.Until == roster.NoEnd && e.now-silentSince > timeout && len(changes) < maxChanges {
			changes = append(changes, chain.RosterChange{Kind: chain.Evict, RequestHeight: e.state.Height, Validator: member.Validator})
		}
	}
	return changes
}
