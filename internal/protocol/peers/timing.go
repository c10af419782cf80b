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
	initialRoundTrip, maxRoundTrip = 100 * time.Millisecond, 800 * time.Millisecond
	// A timeout is 1.25 times the 98th percentile of the round trip, plus timeoutMargin.
	timeoutMargin = 20 * time.Millisecond
	// A delay has ended after minFastCount consecutive round trips of under half the usual one, over minFastTime.
	minFastCount, minFastTime = 10, time.Second
	// The slowest recent acknowledgement counts half as much after ackHalfLife.
	ackHalfLife = 2 * time.Second
	// A peer is avoided for minPenalty after one missing acknowledgement, and twice as long after each further one.
	minPenalty, maxPenalty = 100 * time.Millisecond, 3200 * time.Millisecond
	// In a race the first penalty must outlast the next height, which may be 400 ms later, or that one times out too.
	minRacingPenalty = 800 * time.Millisecond
	// lossWindow is the number of queries over which the share of unanswered ones is averaged.
	lossWindow = 50
	// IsConnected looks at the rounds that closed within connectedWindow of the last one.
	connectedWindow = 150 * time.Millisecond
)

// path holds the delays measured to the peers of this site, or to all peers.
type path struct {
	// roundTrip estimates the 98th percentile of a query's round trip, but at most twice usualRoundTrip,
	// the 67th, plus timeoutMargin. So a fifth of the peers on slow links lengthen no timeout by much.
	roundTrip, usualRoundTrip time.Duration
	// ackDelay is the slowest recent acknowledgement as of ackedAt. Nodes with a role are busier than most.
	ackDelay, ackedAt time.Duration
	// The last fastCount round trips, from fastSince on, took under half of usualRoundTrip, and at most maxFastRoundTrip.
	fastCount                   int
	fastSince, maxFastRoundTrip time.Duration
}

// detectEndOfDelay lowers an estimate above initialRoundTrip at once. An idle node gets too few answers for small steps.
func (p *path) detectEndOfDelay(now, roundTrip time.Duration) {
	if 2*roundTrip >= p.usualRoundTrip {
		p.fastCount = 0
		return
	}
	if p.fastCount++; p.fastCount == 1 {
		p.fastSince, p.maxFastRoundTrip = now, 0
	}
	if p.maxFastRoundTrip = max(p.maxFastRoundTrip, roundTrip); p.fastCount >= minFastCount && now-p.fastSince >= minFastTime {
		p.usualRoundTrip, p.fastCount = min(p.usualRoundTrip, max(p.maxFastRoundTrip, initialRoundTrip)), 0
	}
}

// observeRoundTrip moves the estimate up 49 times as far as down, so it settles where 2% exceed it.
func (p *path) observeRoundTrip(now, roundTrip time.Duration) {
	p.detectEndOfDelay(now, roundTrip)
	switch stepSize := p.roundTrip / 25; {
	case roundTrip > p.roundTrip:
		p.roundTrip = min(p.roundTrip+stepSize, maxRoundTrip)
	case roundTrip < p.roundTrip/8: // The estimate is far off, as at the start.
		p.roundTrip = max(p.roundTrip-stepSize/8, time.Millisecond)
	default:
		p.roundTrip = max(p.roundTrip-stepSize/49, time.Millisecond)
	}
	if stepSize := p.usualRoundTrip / 25; roundTrip > p.usualRoundTrip {
		p.usualRoundTrip = min(p.usualRoundTrip+stepSize, maxRoundTrip)
	} else {
		p.usualRoundTrip = max(p.usualRoundTrip-stepSize/2, time.Millisecond)
	}
	p.roundTrip = min(p.roundTrip, 2*p.usualRoundTrip+timeoutMargin)
}

func (p *path) getAckDelay(now time.Duration) time.Duration {
	return time.Duration(float64(p.ackDelay) * math.Exp2(-float64(now-p.ackedAt)/float64(ackHalfLife)))
}

type penalty struct{ until, duration time.Duration }

type closedRound struct {
	at                      time.Duration
	queryCount, answerCount int
}

// Timing measures how fast peers answer, and which of them fail to acknowledge. Every timeout derives from it.
type Timing struct {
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

func newTiming(context *step.Context) *Timing {
	initial := path{roundTrip: initialRoundTrip, usualRoundTrip: initialRoundTrip}
	return &Timing{step: context, local: initial, all: initial, penalties: map[chain.ValidatorID]penalty{}}
}

func (t *Timing) getPath(isLocal bool) *path {
	if isLocal {
		return &t.local
	}
	return &t.all
}

// NoteRoundTrip records the time that one query and its answer spent in transit.
func (t *Timing) NoteRoundTrip(roundTrip time.Duration, isLocal bool) {
	// Nearby peers are asked more often than the others, and must not drag the wider estimate down.
	if !isLocal || !t.hasRemoteSites {
		t.all.observeRoundTrip(t.step.Now, roundTrip)
	}
	if !isLocal || !t.hasRemoteSites || t.isSiteQuorum {
		t.reachedAt = max(t.reachedAt, t.step.Now-roundTrip)
	}
	if isLocal {
		t.local.observeRoundTrip(t.step.Now, roundTrip)
	}
}

// NoteAnswer records an answer in an open round. It counts at once, so that silent peers do not delay their own detection.
func (t *Timing) NoteAnswer() { t.closedQueryCount, t.lastClosedAt = t.closedQueryCount+1, t.step.Now }

// NoteRound records a closed round.
func (t *Timing) NoteRound(queryCount, answerCount int) {
	t.closedQueryCount, t.lastClosedAt = t.closedQueryCount+uint64(queryCount-answerCount), t.step.Now
	weight := min(1, float64(queryCount)/lossWindow)
	t.lossShare += weight * (1 - float64(answerCount)/float64(queryCount) - t.lossShare)
	t.recentRounds = slices.DeleteFunc(t.recentRounds, func(round closedRound) bool { return round.at < t.step.Now-connectedWindow })
	t.recentRounds = append(t.recentRounds, closedRound{t.step.Now, queryCount, answerCount})
}

// IsConnected reports whether most queries of the latest rounds were answered in time, and one that
// was sent after since, to another site if a quorum needs one.
// If so, a peer's silence since then is no fault of this node or its site.
func (t *Timing) IsConnected(since time.Duration) bool {
	surplus := 0
	for _, round := range t.recentRounds {
		surplus += 2*round.answerCount - round.queryCount
	}
	return surplus > 0 && t.reachedAt > since
}

// GetUsualRoundTrip returns the 67th percentile of the round trip to any peer, which a fifth of slow peers barely moves.
func (t *Timing) GetUsualRoundTrip() time.Duration { return t.all.usualRoundTrip }

// GetLossShare returns the share of recent queries that got no answer in time.
func (t *Timing) GetLossShare() float64 { return t.lossShare }

// GetRoundTrip returns the 98th percentile of the round trip to any peer.
func (t *Timing) GetRoundTrip() time.Duration { return t.all.roundTrip }

// GetAnswerTimeout returns how long a query that is not held may take.
func (t *Timing) GetAnswerTimeout() time.Duration { return t.all.roundTrip*5/4 + timeoutMargin }

// GetAckTimeout returns how long an acknowledgement may take.
func (t *Timing) GetAckTimeout(isLocal bool) time.Duration {
	p := t.getPath(isLocal)
	return max(p.roundTrip, p.getAckDelay(t.step.Now))*5/4 + timeoutMargin
}

// NoteAck records that from has acknowledged, in time or not, what was sent at sentAt.
func (t *Timing) NoteAck(from chain.ValidatorID, sentAt time.Duration, isLocal bool) {
	p := t.getPath(isLocal)
	// One slow peer can at most triple the timeout for the others.
	delay := min(t.step.Now-sentAt, 3*p.roundTrip+timeoutMargin)
	if delay > p.getAckDelay(t.step.Now) {
		p.ackDelay, p.ackedAt = delay, t.step.Now
	}
	if t.step.Now-sentAt == delay && t.penalties[from].duration <= maxPenalty {
		delete(t.penalties, from)
	}
}

// NoteMissingAck makes routes avoid id for a while, or until it acknowledges in time.
func (t *Timing) NoteMissingAck(id chain.ValidatorID) {
	if t.IsResponsive(id) {
		shortest := minPenalty
		if t.step.Parameters.Proposers > 1 {
			shortest = minRacingPenalty
		}
		duration := min(max(2*t.penalties[id].duration, shortest), maxPenalty)
		t.penalties[id] = penalty{t.step.Now + duration, duration}
	}
}

// Avoid makes routes avoid id for a few seconds, although it acknowledges.
func (t *Timing) Avoid(id chain.ValidatorID) {
	t.penalties[id] = penalty{t.step.Now + maxPenalty, maxPenalty + 1}
}

// IsResponsive reports whether routes may use id.
func (t *Timing) IsResponsive(id chain.ValidatorID) bool { return t.step.Now >= t.penalties[id].until }

// HasMissedAck reports whether the last acknowledgement that was due from id is missing.
func (t *Timing) HasMissedAck(id chain.ValidatorID) bool { return t.penalties[id].duration > 0 }

func (t *Timing) expirePenalties() {
	maps.DeleteFunc(t.penalties, func(_ chain.ValidatorID, p penalty) bool { return t.step.Now > p.until+maxPenalty })
}
