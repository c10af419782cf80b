package poll

import (
	"math"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/snow"
)

// Rounds start when they can succeed. When a block arrives, the node spends a whole interval's
// queries on one burst, and each peer holds its answer until it has voted. Those answers are
// evidence for locking the new block and, since they also report the peers' locks, for accepting
// the previous one. When blocks stop coming or have rivals, rounds start at an even pace instead,
// which is what Snowball needs. journal/poll-timing.md has the measurements.
const (
	// IdleRoundInterval keeps heartbeats moving while nothing is undecided.
	IdleRoundInterval = 400 * time.Millisecond
	// lateBlockMargin past the block interval, rounds go back to an even pace.
	lateBlockMargin = 50 * time.Millisecond
	// A round that misses one answer in silentDivisor suggests a failure that is not yet suspected.
	// For silenceWindow, rounds then keep an even pace, which spreads heartbeats faster than bursts do.
	silentDivisor = 7
	silenceWindow = 300 * time.Millisecond
	// minRoundCost is the fewest queries that a round is charged, which paces very small networks.
	minRoundCost = 8
	// A node saves up at most one burst and spareRounds more, and a burst may overdraw by one round.
	spareRounds = 3
	// maxBurstRounds covers the loss of one site in three. A narrower majority needs several bursts.
	maxBurstRounds = 10
	// quorumMargin is how many more peers than a quorum a burst asks, where it can ask that many.
	quorumMargin = 1.1
)

// pacer keeps the queries under the query rate.
type pacer struct {
	// paidUntil is when the queries sent so far will have fitted the rate.
	paidUntil, lastRoundAt time.Duration
	// evenUntil is the end of the latest silenceWindow.
	evenUntil time.Duration
	// polled is what the last burst waits for. Its owedRounds start as soon as they fit the rate.
	polled     message.Progress
	owedRounds int
}

// newPacer returns a pacer with all the queries saved up that it may hold.
func newPacer(now time.Duration) pacer {
	return pacer{paidUntil: math.MinInt64, lastRoundAt: now - IdleRoundInterval}
}

func (e *Poller) getQueryTime(queryCount int) time.Duration {
	return time.Duration(queryCount) * time.Second / time.Duration(e.step.Parameters.QueryRate)
}

func (e *Poller) getRoundTime() time.Duration {
	return e.getQueryTime(max(min(e.step.Parameters.SampleSize, len(e.peers.GetPopulation())), minRoundCost))
}

func (e *Poller) getBurstTime() time.Duration {
	return time.Duration(e.burstRounds) * e.getRoundTime()
}

// computeBurstRounds returns the fewest rounds that can be evidence, by sampling or one by one.
func (e *Poller) computeBurstRounds() int {
	if !e.peers.HasQuorum() {
		return 1
	}
	span := e.peers.GetSpan()
	sampled := snow.GetUnanimousRounds(e.step.Parameters, float64(span.LiveCount)/float64(span.Size))
	exactQueries := min(quorumMargin*float64(snow.GetQuorumSize(e.step.Parameters.Theta, span.Size)), float64(span.LiveCount))
	return min(sampled, int(math.Ceil(exactQueries/float64(e.step.Parameters.SampleSize))), maxBurstRounds)
}

// usesBursts reports whether rounds should follow the blocks.
func (e *Poller) usesBursts() bool {
	return e.step.Parameters.Consensus == chain.Locking && e.step.Parameters.Proposers == 1
}

// observesSilence reports whether a silenceWindow is open.
func (e *Poller) observesSilence() bool { return e.step.Now < e.pacer.evenUntil }

// GetBlockInterval returns the least time between blocks. While rounds follow the blocks, it is a
// little more than it takes to earn a burst.
func (e *Poller) GetBlockInterval() time.Duration {
	switch {
	case e.step.Parameters.Proposers > 1 && !e.chain.AwaitsRosterChange(e.chain.GetTip()):
		return proposer.RacingInterval
	case !e.usesBursts() || e.observesSilence():
		return proposer.BlockInterval
	default:
		return max(proposer.BlockInterval, e.getBurstTime()*103/100)
	}
}

func (p *pacer) noteRound(now time.Duration, r *round) {
	if missingCount := len(r.Slots) - len(r.answers); missingCount*silentDivisor > len(r.Slots) {
		p.evenUntil = now + silenceWindow
	}
}

// getBurstSize returns how many queries the node is sending at a time.
func (e *Poller) getBurstSize() int {
	if !e.usesBursts() || e.observesSilence() {
		return e.step.Parameters.SampleSize
	}
	return e.burstRounds * e.step.Parameters.SampleSize
}

// StartRounds starts the rounds that are due. A lost query is never retried.
func (e *Poller) StartRounds(hasWork bool) {
	p, roundTime := &e.pacer, e.getRoundTime()
	p.paidUntil = max(p.paidUntil, e.step.Now-time.Duration(e.burstRounds+spareRounds)*roundTime)

	dueAt := max(p.paidUntil, p.lastRoundAt+roundTime)
	if e.usesBursts() && e.gates.CanVote() && !e.chain.HasRivals() && !e.observesSilence() {
		nextBlockAt := e.chain.GetNewestAt() + e.GetBlockInterval()
		if e.planBurst(nextBlockAt); p.owedRounds > 0 && e.step.AwaitDeadline(p.paidUntil) {
			roundCount := min(p.owedRounds, 1+int((e.step.Now-p.paidUntil)/roundTime))
			p.owedRounds -= roundCount
			e.sendRounds(roundCount, p.polled)
			return
		}
		dueAt = max(dueAt, nextBlockAt+lateBlockMargin)
	}
	if !hasWork {
		dueAt = max(dueAt, p.lastRoundAt+IdleRoundInterval)
	}
	if e.step.AwaitDeadline(dueAt) {
		e.sendRounds(1, message.Progress{})
	}
}

// planBurst starts a burst for a new block or lock, or extends one that has fallen short.
func (e *Poller) planBurst(nextBlockAt time.Duration) {
	p, decidedHeight := &e.pacer, e.chain.GetRoot().Height
	awaited := message.Progress{VotedHeight: e.chain.GetNewestHeight(), LockedHeight: e.chain.GetGreatestLockHeight()}
	if e.chain.GetNewestHeight() > decidedHeight+1 {
		// Even if this node lacks the lock on the parent, its peers have it or are about to hear of it.
		awaited.LockedHeight = max(awaited.LockedHeight, e.chain.GetNewestHeight()-1)
	}
	isNewBlock := awaited.VotedHeight > max(p.polled.VotedHeight, decidedHeight)
	// A lock gets a burst of its own only if the next block's burst can still be paid for.
	isNewLock := awaited.LockedHeight > max(p.polled.LockedHeight, decidedHeight) && p.paidUntil+2*e.getBurstTime() <= max(nextBlockAt, e.step.Now)
	switch {
	case isNewBlock || isNewLock:
		p.polled, p.owedRounds = awaited, e.burstRounds
	case p.owedRounds == 0 && len(e.poller.open) == 0 && decidedHeight < p.polled.LockedHeight:
		p.owedRounds = 1
	}
}

// chargeQueries accounts for the queries of rounds that start now.
func (e *Poller) chargeQueries(queryCount int) {
	e.pacer.lastRoundAt = e.step.Now
	e.pacer.paidUntil += e.getQueryTime(max(queryCount, minRoundCost))
	e.step.WakeAt(e.step.Now + e.getRoundTime())
}
