package peers

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/snow"
)

// A validator behind a slow or lossy link, like one with a lockLag, answers, so nobody suspects it, and each of its roles delays others until a timeout.
// It can tell by itself, since even its nearest peer answers late. It then publishes that it is degraded, and its peers
// route around it as around a suspect. But it still gets the blocks, and is not evicted. journal/degraded-links.md has the measurements.
const (
	// If over maxDegradedShare of the live members are degraded, the network is slow, and nobody is avoided.
	maxDegradedShare = 0.3
	// A verdict rests on at least minSlowAnswerCount answers.
	minSlowAnswerCount = 3
	// A link is lossy from a loss of minLossyShare of the queries, which silent peers cause only until they are suspected,
	// and until the loss falls below half of that. It counts as degraded after lossyTime.
	minLossyShare, lossyTime = 0.25, time.Second
)

// ownLink describes the answers since the last fast one. Load rarely delays all answers, so this measures the link.
type ownLink struct {
	fastAt, firstSlowAt time.Duration
	slowCount           int
	// hasLocalAnswer distinguishes a slow link from a distant site.
	hasLocalAnswer bool
	lastRoundTrip  time.Duration
	isDegraded     bool
}

func (v *View) noteOwnLink(peer chain.ValidatorID, roundTrip time.Duration) {
	l, now, threshold := &v.ownLink, v.step.Now, v.step.Timing.DegradedRoundTrip
	if machine := v.step.Profiles[peer].Machine; machine != 0 && machine == v.step.Profiles[v.step.Self.ID].Machine {
		return
	}
	if l.isDegraded {
		threshold -= threshold / 4
	}
	if roundTrip < threshold {
		*l = ownLink{fastAt: now}
		return
	}
	if l.slowCount++; l.slowCount == 1 {
		l.firstSlowAt = now
	}
	l.hasLocalAnswer, l.lastRoundTrip = l.hasLocalAnswer || v.IsLocal(peer), roundTrip
	// The answers that have waited out a pause of this process arrive together.
	l.isDegraded = l.hasLocalAnswer && l.slowCount >= minSlowAnswerCount && now-l.firstSlowAt >= threshold/2 && now-l.fastAt >= 2*threshold &&
		(l.isDegraded || v.table.GetOwnLoad() < liveness.FullLoad) // On a saturated core, the delay is its own.
}

// NotePeerAck is NoteAck, unless the acknowledgement shows that the link of peer is slow. It then lengthens no timeout, and routes
// avoid peer until its own flag has had time to arrive.
func (v *View) NotePeerAck(peer chain.ValidatorID, sentAt time.Duration) {
	if v.isDelayedByLink(peer, sentAt) {
		v.extendPenalty(peer, v.step.Timing.SlowLinkPenalty)
		return
	}
	v.NoteAck(peer, sentAt, v.IsLocal(peer))
}

// isDelayedByLink reports whether the acknowledgement of what peer was sent at sentAt is far later than another of that time,
// although neither its load nor the proposer's role explains that.
func (v *View) isDelayedByLink(peer chain.ValidatorID, sentAt time.Duration) bool {
	p := v.getPath(v.IsLocal(peer))
	if v.step.Now-sentAt <= p.usualRoundTrip+v.step.Timing.DegradedRoundTrip || p.promptSentAt < sentAt {
		return false
	}
	slot, isMember := v.roster.FindSlot(peer)
	return isMember && v.GetLoad(slot) < liveness.HighLoad && !slices.Contains(v.GetRoles().Proposers, slot)
}

// updateOwnLoss reports whether the node's link has been lossy for lossyTime.
func (v *View) updateOwnLoss() (isDegraded bool) {
	switch share := v.GetLossShare(); {
	case share < minLossyShare/2 || !v.hasQuorum || v.GetQuorumTime() < lossyTime || v.table.GetOwnLoad() == liveness.FullLoad:
		v.lossySince = 0
	case share >= minLossyShare && v.lossySince == 0:
		v.lossySince = v.step.Now
	}
	return v.lossySince != 0 && v.step.Now-v.lossySince >= lossyTime
}

// PublishLastBeat makes the peers of a node that shuts down route around it as soon as that beat reaches them. A suspicion
// rests on a number of queries, which a large roster spreads over more time than the node goes on working.
func (v *View) PublishLastBeat() {
	if v.self != nil {
		v.table.SetOwnDegraded(true)
		v.table.Beat(v.step.Now, v.selfSlot)
	}
}

// HasPoorLink reports whether the node's own link is slow, or has been lossy for half of lossyTime.
func (v *View) HasPoorLink() bool {
	return v.ownLink.isDegraded || v.lossySince != 0 && v.step.Now-v.lossySince >= lossyTime/2
}

// DescribeSlowness names what makes the node much slower than most of its peers, or returns "".
func (v *View) DescribeSlowness() string {
	switch {
	case v.LocksLate() && v.lockLag.waitsForDisk && v.table.GetOwnLoad() < liveness.FullLoad: // A saturated core delays syncs too.
		return "its disk syncs late"
	case v.LocksLate():
		return "its CPU verifies blocks late"
	case v.table.GetOwnLoad() >= liveness.HighLoad && v.GetLoadShare(liveness.MediumLoad) < 0.5:
		return "its CPU has little time to spare"
	case v.ownLink.isDegraded:
		return "its link delays packets"
	case v.HasPoorLink():
		return "its link loses packets"
	}
	return ""
}

// GetDegradedRoundTrip returns the node's latest round trip if its peers avoid it for its link, and otherwise 0.
func (v *View) GetDegradedRoundTrip() time.Duration {
	if v.self == nil || !v.degraded[v.selfSlot] || !v.HasPoorLink() {
		return 0
	}
	return v.ownLink.lastRoundTrip
}

// IsHeard reports whether the heartbeat of the member in slot advances. Unlike IsLive, that holds for a degraded member.
func (v *View) IsHeard(slot roster.Slot) bool { return v.live[slot] || v.degraded[slot] }

// IsDegraded reports whether the member in slot is avoided for its slow disk, core or link.
func (v *View) IsDegraded(slot roster.Slot) bool { return v.degraded[slot] }

// IsSlow reports whether id is degraded, or was demoted for its lateness. What it is asked for queues behind its backlog.
func (v *View) IsSlow(id chain.ValidatorID) bool {
	slot, isMember := v.roster.FindSlot(id)
	fault := v.demotions[id].Fault
	return isMember && v.degraded[slot] || fault == Unresponsive || fault == Silent
}

// canAvoidDegraded reports whether few members are degraded, and the other live ones are a quorum at every undecided height.
func (v *View) canAvoidDegraded() bool {
	degradedCount := 0
	for slot := range roster.Slot(len(v.live)) {
		if v.table.IsLive(slot) && v.table.IsDegraded(slot) {
			degradedCount++
		}
	}
	if v.flaggedCount = degradedCount; degradedCount == 0 {
		return false
	}
	for _, span := range v.roster.ListSpans(v.chain.GetRoot().Height + 1) {
		healthyCount := 0
		for slot := range roster.Slot(len(v.live)) {
			if v.table.IsLive(slot) && !v.table.IsDegraded(slot) && v.roster.GetMember(slot).IsActive(max(span.From, v.chain.GetRoot().Height+1)) {
				healthyCount++
			}
		}
		if healthyCount < snow.GetQuorumSize(v.step.Parameters.Theta, span.Size) || float64(degradedCount) > maxDegradedShare*float64(healthyCount+degradedCount) {
			return false
		}
	}
	return true
}
