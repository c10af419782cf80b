package membership

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/snow"
)

const (
	// requestLifetime is how long a proposer keeps a request that is not repeated.
	requestLifetime = time.Second
	// A join expires as soon as one repetition is missing, since a dead joiner counts against the quorum.
	joinLifetime = requestInterval * 3 / 2
	// An activation cannot be undone, so its request counts only once it has been repeated for this long. Those that
	// waited in the socket of a paused proposer arrive together, and the operator may have withdrawn them since.
	activationRepeatTime = 200 * time.Millisecond
	// maxChanges caps the requests that a proposer keeps, and a block's evictions. The rest are repeated.
	maxChanges = 256
	// replacementTimeout is the eviction timeout while silent members keep a join or leave waiting.
	replacementTimeout = 3 * time.Second
)

type request struct {
	chain.RosterChange
	firstReceivedAt, receivedAt time.Duration
	isEarlyJoin                 bool
}

// ReceiveChange keeps a request for this node's next block.
func (m *Membership) ReceiveChange(change chain.RosterChange) {
	m.keepRequest(change, message.KindChange)
}

func (m *Membership) keepRequest(change chain.RosterChange, kind message.Kind) {
	m.expireRequests()
	index := slices.IndexFunc(m.requests, func(other request) bool { return isReplacedBy(other.RosterChange, change) })
	if received := (request{change, m.step.Now, m.step.Now, kind == message.KindEarlyJoin}); index >= 0 {
		if m.requests[index].RosterChange == change {
			received.firstReceivedAt = m.requests[index].firstReceivedAt
		}
		m.requests[index] = received
	} else if len(m.requests) < maxChanges {
		m.requests = append(m.requests, received)
	}
	m.hasNewRequest = true
}

// isReplacedBy reports whether later is the same node's request about the same subject as earlier.
func isReplacedBy(earlier, later chain.RosterChange) bool {
	return earlier.Validator.Name == later.Validator.Name && (earlier.Kind == later.Kind || earlier.Kind.HasMembers() && later.Kind.HasMembers()) &&
		earlier.Archive.Instance == later.Archive.Instance && earlier.Heights.First == later.Heights.First
}

// HasNewRequest reports whether a request has come since the last SelectChanges.
func (m *Membership) HasNewRequest() bool { return m.hasNewRequest }

func (m *Membership) expireRequests() {
	m.requests = slices.DeleteFunc(m.requests, func(kept request) bool {
		age := m.step.Now - kept.receivedAt
		return age > requestLifetime || kept.Kind == chain.Join && age > joinLifetime
	})
}

// SelectChanges returns the requests and evictions for a child of parent. A change that could cost
// the quorum waits. A request that waits brings forward the evictions that make it safe.
func (m *Membership) SelectChanges(parent *consensus.Node) []chain.RosterChange {
	m.expireRequests()
	m.hasNewRequest = false
	var requests, earlyJoins, otherChanges []chain.RosterChange
	for _, kept := range m.requests {
		if kept.isEarlyJoin {
			earlyJoins = append(earlyJoins, kept.RosterChange)
		} else if kept.Kind.HasMembers() {
			requests = append(requests, kept.RosterChange)
		} else if kept.Kind != chain.Activate || kept.receivedAt-kept.firstReceivedAt >= activationRepeatTime {
			otherChanges = append(otherChanges, kept.RosterChange)
		}
	}
	requests = append(requests, m.limitEarlyJoins(parent, earlyJoins)...)
	effective, isSafe := m.tryChanges(parent, requests, m.listEvictions(m.step.Parameters.EvictionTimeout()))
	if !isSafe {
		effective = m.selectSafeChanges(parent, requests)
	}
	return append(effective, otherChanges...)
}

// selectSafeChanges returns the early evictions with as many requests as are safe, or nil.
func (m *Membership) selectSafeChanges(parent *consensus.Node, requests []chain.RosterChange) []chain.RosterChange {
	if len(requests) == 0 {
		return nil
	}
	evictions := m.listEvictions(min(replacementTimeout, m.step.Parameters.EvictionTimeout()))
	var admitted []chain.RosterChange
	for _, change := range requests {
		candidates := append(slices.Clip(admitted), change)
		if _, isSafe := m.tryChanges(parent, candidates, evictions); isSafe {
			admitted = candidates
		}
	}
	if effective, isSafe := m.tryChanges(parent, admitted, evictions); isSafe {
		return effective
	}
	return nil
}

// tryChanges returns the changes that take effect in a child of parent, and whether they keep the quorum.
func (m *Membership) tryChanges(parent *consensus.Node, requests, evictions []chain.RosterChange) (effective []chain.RosterChange, isSafe bool) {
	// Evictions follow the joins, so that one block can replace a silent member of a roster of three.
	members, height := m.chain.GetRoster(parent), parent.Height+1
	next, effective := members.Apply(height, slices.Concat(requests, evictions))
	if allowed := m.limitRequests(parent, effective); len(allowed) < len(effective) {
		next, effective = members.Apply(height, allowed)
	}
	return effective, len(effective) == 0 || m.keepsLiveQuorum(next, height, !slices.ContainsFunc(effective, m.isOldJoin))
}

// isOldJoin reports whether change is a join that may have been delayed, and so is no evidence that its key still exists.
func (m *Membership) isOldJoin(change chain.RosterChange) bool {
	return change.Kind == chain.Join && m.chain.GetDecisionAge(change.RequestHeight+1) > requestLifetime
}

// keepsLiveQuorum reports whether, in next, the members that are confirmed to run are a quorum even if
// every validator whose join is not yet active fails. With trustsJoiners, it also holds if all other members are confirmed.
func (m *Membership) keepsLiveQuorum(next *roster.Roster, height uint64, trustsJoiners bool) bool {
	members, validators := m.peers.GetRoster(), next.ListMembers(height+m.step.Parameters.Depth)
	confirmedCount, unconfirmedCount := 0, 0
	for _, validator := range validators {
		slot, found := members.FindSlot(validator.ID)
		switch {
		case !found || members.GetMember(slot).Until != roster.NoEnd: // Its join is not yet accepted.
		case !m.peers.IsConfirmed(slot):
			unconfirmedCount++
		case members.GetMember(slot).IsActive(height):
			confirmedCount++
		}
	}
	return trustsJoiners && unconfirmedCount == 0 || confirmedCount >= snow.GetQuorumSize(m.step.Parameters.Theta, len(validators))
}

// listEvictions names the members that have been silent for timeout. Silence counts only while this
// node had a quorum, so the end of a partition or of a stall evicts nobody.
func (m *Membership) listEvictions(timeout time.Duration) (changes []chain.RosterChange) {
	members := m.peers.GetRoster()
	for slot := range roster.Slot(members.SlotCount()) {
		if member := members.GetMember(slot); member.Until == roster.NoEnd && m.peers.GetSilence(slot) > timeout && len(changes) < maxChanges {
			changes = append(changes, chain.RosterChange{Kind: chain.Evict, RequestHeight: m.chain.GetState().Height, Validator: member.Validator})
		}
	}
	return changes
}
