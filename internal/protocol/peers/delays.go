package peers

import (
	"maps"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/step"
)

const (
	// A delay has ended after minFastCount consecutive round trips of under half the usual one. They must span the
	// estimate, within which the slow answers of their first round would have come.
	minFastCount = 6
	// lossWindow is the number of queries over which the share of unanswered ones is averaged.
	lossWindow = 50
	// IsConnected looks at the rounds that closed within connectedWindow of the last one.
	connectedWindow = 150 * time.Millisecond
)

// path holds the delays measured to the peers of this site, or to all peers.
type path struct {
	timing *step.Timing
	// roundTrip estimates the 98th percentile of a query's round trip, but at most twice usualRoundTrip,
	// the 67th, plus TimeoutMargin. So a fifth of the peers on slow links lengthen no timeout by much.
	roundTrip, usualRoundTrip time.Duration
	// ackDelay is the slowest recent acknowledgement as of ackedAt. Nodes with a role are busier than most.
	ackDelay, ackedAt time.Duration
	// promptSentAt is when the latest packet was sent whose acknowledgement took at most half of DegradedRoundTrip longer than usual.
	promptSentAt time.Duration
	// The last fastCount round trips, from fastSince on, took under half of usualRoundTrip, and at most maxFastRoundTrip.
	fastCount                   int
	fastSince, maxFastRoundTrip time.Duration
}

// detectEndOfDelay lowers an estimate above InitialRoundTrip at once. An idle node gets too few answers for small steps.
func (p *path) detectEndOfDelay(now, roundTrip time.Duration) {
	if 2*roundTrip >= p.usualRoundTrip {
		p.fastCount = 0
		return
	}
	if p.fastCount++; p.fastCount == 1 {
		p.fastSince, p.maxFastRoundTrip = now, 0
	}
	if p.maxFastRoundTrip = max(p.maxFastRoundTrip, roundTrip); p.fastCount >= minFastCount && now-p.fastSince >= p.usualRoundTrip+p.timing.InitialRoundTrip {
		p.limitEstimates(max(p.maxFastRoundTrip, p.timing.InitialRoundTrip))
		p.fastCount = 0
	}
}

func (p *path) limitEstimates(limit time.Duration) {
	if limit < p.usualRoundTrip {
		p.usualRoundTrip, p.ackDelay = limit, min(p.ackDelay, limit)
	}
}

// observeRoundTrip moves the estimate up 49 times as far as down, so it settles where 2% exceed it.
func (p *path) observeRoundTrip(now, roundTrip time.Duration) {
	p.detectEndOfDelay(now, roundTrip)
	switch stepSize := p.roundTrip / 25; {
	case roundTrip > p.roundTrip:
		p.roundTrip = min(p.roundTrip+stepSize, p.timing.MaxRoundTrip)
	case roundTrip < p.roundTrip/8: // The estimate is far off, as at the start.
		p.roundTrip = max(p.roundTrip-stepSize/8, time.Millisecond)
	default:
		p.roundTrip = max(p.roundTrip-stepSize/49, time.Millisecond)
	}
	if stepSize := p.usualRoundTrip / 25; roundTrip > p.usualRoundTrip {
		p.usualRoundTrip = min(p.usualRoundTrip+stepSize, p.timing.MaxRoundTrip)
	} else {
		p.usualRoundTrip = max(p.usualRoundTrip-stepSize/2, time.Millisecond)
	}
	p.roundTrip = min(p.roundTrip, 2*p.usualRoundTrip+p.timing.TimeoutMargin)
}

func (p *path) getAckDelay(now time.Duration) time.Duration {
	return time.Duration(float64(p.ackDelay) * math.Exp2(-float64(now-p.ackedAt)/float64(p.timing.AckHalfLife)))
}

type penalty struct{ until, duration time.Duration }

type closedRound struct {
	at                      time.Duration
	queryCount, answerCount int
}

// Delays measures how fast peers answer, and which of them fail to acknowledge. Every timeout derives from it.
type Delays struct {
	step           *step.Context
	local, all     path
	hasRemoteSites bool
	// isSiteQuorum says that the live members of this site are a quorum by themselves.
	isSiteQuorum bool
	penalties    map[chain.ValidatorID]penalty

	// closedQueryCount counts the queries that were answered or timed out, and lossShare is the recent share without an answer.
	closedQueryCount uint64
	lastClosedAt     time.Duration
	lossShare        float64
	recentRounds     []closedRound
	// reachedAt is when the latest query was sent that a peer answered, from another site if a quorum needs one.
	reachedAt time.Duration
}

func newDelays(context *step.Context) *Delays {
	initial := path{timing: &context.Timing, roundTrip: context.Timing.InitialRoundTrip, usualRoundTrip: context.Timing.InitialRoundTrip}
	return &Delays{step: context, local: initial, all: initial, penalties: map[chain.ValidatorID]penalty{}}
}

func (d *Delays) getPath(isLocal bool) *path {
	if isLocal {
		return &d.local
	}
	return &d.all
}

// NoteRoundTrip records the time that one query and its answer spent in transit.
func (d *Delays) NoteRoundTrip(roundTrip time.Duration, isLocal bool) {
	// Nearby peers are asked more often than the others, and must not drag the wider estimate down.
	if !isLocal || !d.hasRemoteSites {
		d.all.observeRoundTrip(d.step.Now, roundTrip)
	}
	if !isLocal || !d.hasRemoteSites || d.isSiteQuorum {
		d.reachedAt = max(d.reachedAt, d.step.Now-roundTrip)
	}
	if isLocal {
		d.local.observeRoundTrip(d.step.Now, roundTrip)
	}
}

// NoteAnswer records an answer in an open round. It counts at once, so that silent peers do not delay their own detection.
func (d *Delays) NoteAnswer() { d.closedQueryCount, d.lastClosedAt = d.closedQueryCount+1, d.step.Now }

// NoteRound records a closed round.
func (d *Delays) NoteRound(queryCount, answerCount int) {
	d.closedQueryCount, d.lastClosedAt = d.closedQueryCount+uint64(queryCount-answerCount), d.step.Now
	weight := min(1, float64(queryCount)/lossWindow)
	d.lossShare += weight * (1 - float64(answerCount)/float64(queryCount) - d.lossShare)
	d.recentRounds = slices.DeleteFunc(d.recentRounds, func(round closedRound) bool { return round.at < d.step.Now-connectedWindow })
	d.recentRounds = append(d.recentRounds, closedRound{d.step.Now, queryCount, answerCount})
}

// IsConnected reports whether most queries of the latest rounds were answered in time, and one that
// was sent after since, to another site if a quorum needs one.
// If so, a peer's silence since then is no fault of this node or its site.
func (d *Delays) IsConnected(since time.Duration) bool {
	surplus := 0
	for _, round := range d.recentRounds {
		surplus += 2*round.answerCount - round.queryCount
	}
	return surplus > 0 && d.reachedAt > since
}

// GetUsualRoundTrip returns the 67th percentile of the round trip to any peer, which a fifth of slow peers barely moves.
func (d *Delays) GetUsualRoundTrip() time.Duration { return d.all.usualRoundTrip }

// GetLossShare returns the share of recent queries that got no answer in time.
func (d *Delays) GetLossShare() float64 { return d.lossShare }

// GetRoundTrip returns the 98th percentile of the round trip to any peer.
func (d *Delays) GetRoundTrip() time.Duration { return d.all.roundTrip }

// GetAnswerTimeout returns how long a query that is not held may take.
func (d *Delays) GetAnswerTimeout() time.Duration {
	return d.all.roundTrip*5/4 + d.step.Timing.TimeoutMargin
}

// GetAckTimeout returns how long an acknowledgement may take.
func (d *Delays) GetAckTimeout(isLocal bool) time.Duration {
	p := d.getPath(isLocal)
	return max(p.roundTrip, p.getAckDelay(d.step.Now))*5/4 + d.step.Timing.TimeoutMargin
}

// NoteAck records that from has acknowledged, in time or not, what was sent at sentAt.
func (d *Delays) NoteAck(from chain.ValidatorID, sentAt time.Duration, isLocal bool) {
	p := d.getPath(isLocal)
	if d.step.Now-sentAt <= p.usualRoundTrip+d.step.Timing.DegradedRoundTrip/2 {
		p.promptSentAt = max(p.promptSentAt, sentAt)
	}
	// One slow peer can at most triple the timeout for the others.
	delay := min(d.step.Now-sentAt, 3*p.roundTrip+d.step.Timing.TimeoutMargin)
	if delay > p.getAckDelay(d.step.Now) {
		p.ackDelay, p.ackedAt = delay, d.step.Now
	}
	if d.step.Now-sentAt == delay && d.penalties[from].duration <= d.step.Timing.MaxPenalty {
		delete(d.penalties, from)
	}
}

// NoteMissingAck makes routes avoid id for a while, or until it acknowledges in time.
func (d *Delays) NoteMissingAck(id chain.ValidatorID) {
	if d.IsResponsive(id) {
		shortest := d.step.Timing.MinPenalty
		if d.step.Parameters.Proposers > 1 {
			shortest = d.step.Timing.MinRacingPenalty
		}
		duration := min(max(2*d.penalties[id].duration, shortest), d.step.Timing.MaxPenalty)
		d.penalties[id] = penalty{d.step.Now + duration, duration}
	}
}

// extendPenalty makes routes avoid id for at least duration, or until it acknowledges in time.
func (d *Delays) extendPenalty(id chain.ValidatorID, duration time.Duration) {
	d.penalties[id] = penalty{max(d.penalties[id].until, d.step.Now+duration), max(d.penalties[id].duration, duration)}
}

// Avoid makes routes avoid id for a few seconds, although it acknowledges.
func (d *Delays) Avoid(id chain.ValidatorID) {
	d.penalties[id] = penalty{d.step.Now + d.step.Timing.MaxPenalty, d.step.Timing.MaxPenalty + 1}
}

// IsResponsive reports whether routes may use id.
func (d *Delays) IsResponsive(id chain.ValidatorID) bool { return d.step.Now >= d.penalties[id].until }

// HasMissedAck reports whether the last acknowledgement that was due from id is missing.
func (d *Delays) HasMissedAck(id chain.ValidatorID) bool { return d.penalties[id].duration > 0 }

func (d *Delays) expirePenalties() {
	maps.DeleteFunc(d.penalties, func(_ chain.ValidatorID, p penalty) bool { return d.step.Now > p.until+d.step.Timing.MaxPenalty })
}
