package engine

import (
	"math"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/snow"
)

// Rounds start when they can succeed. When a block arrives, the node spends a whole interval's
// queries on one burst, and each peer holds its answer until it has voted. Those answers are
// evidence for locking the new block and, since they also report the peers' locks, for accepting
// the previous one. When blocks stop coming or have rivals, rounds start at an even pace instead,
// which is what Snowball needs. journal/poll-timing.md has the measurements.
const (
	// idleRoundInterval keeps heartbeats moving while nothing is undecided.
	idleRoundInterval = 400 * time.Millisecond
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
	// newestHeight is the greatest height of a block received, and newestAt when it arrived.
	newestHeight uint64
	newestAt     time.Duration
	// evenUntil is the end of the latest silenceWindow.
	evenUntil time.Duration
	// polled is what the last burst waits for. Its owedRounds start as soon as they fit the rate.
	polled     progress
	owedRounds int
}

// newPacer returns a pacer with all the queries saved up that it may hold.
func newPacer(now time.Duration) pacer {
	return pacer{paidUntil: math.MinInt64, lastRoundAt: now - idleRoundInterval}
}

func (e *Engine) getQueryTime(queryCount int) time.Duration {
	return time.Duration(queryCount) * time.Second / time.Duration(e.parameters.QueryRate)
}

func (e *Engine) getRoundTime() time.Duration {
	return e.getQueryTime(max(min(e.parameters.SampleSize, len(e.peers.population)), minRoundCost))
}

func (e *Engine) getBurstTime() time.Duration {
	return time.Duration(e.peers.burstRounds) * e.getRoundTime()
}

// computeBurstRounds returns the fewest rounds that can be evidence, by sampling or one by one.
func (e *Engine) computeBurstRounds() int {
	if !e.peers.hasQuorum {
		return 1
	}
	span := e.peers.spans[0]
	sampled := snow.GetUnanimousRounds(e.parameters, float64(span.liveCount)/float64(span.Size))
	exactQueries := min(quorumMargin*float64(snow.GetQuorumSize(e.parameters.Theta, span.Size)), float64(span.liveCount))
	return min(sampled, int(math.Ceil(exactQueries/float64(e.parameters.SampleSize))), maxBurstRounds)
}

// usesBursts reports whether rounds should follow the blocks.
func (e *Engine) usesBursts() bool {
	return e.parameters.Consensus == chain.Locking && e.parameters.Proposers == 1
}

// observesSilence reports whether a silenceWindow is open.
func (e *Engine) observesSilence() bool { return e.now < e.pacer.evenUntil }

// getBlockInterval returns the least time between blocks. While rounds follow the blocks, it is a
// little more than it takes to earn a burst.
func (e *Engine) getBlockInterval() time.Duration {
	switch {
	case e.parameters.Proposers > 1 && !e.awaitsRosterChange(e.tree.getTip()):
		return racingInterval
	case !e.usesBursts() || e.observesSilence():
		return proposer.BlockInterval
	default:
		return max(proposer.BlockInterval, e.getBurstTime()*103/100)
	}
}

func (p *pacer) noteBlock(now time.Duration, height uint64) {
	if height > p.newestHeight {
		p.newestHeight, p.newestAt = height, now
	}
}

func (p *pacer) noteRound(now time.Duration, r *round) {
	if missingCount := len(r.slots) - len(r.answers); missingCount*silentDivisor > len(r.slots) {
		p.evenUntil = now + silenceWindow
	}
}

// getBurstSize returns how many queries the node is sending at a time.
func (e *Engine) getBurstSize() int {
	if !e.usesBursts() || e.observesSilence() {
		return e.parameters.SampleSize
	}
	return e.peers.burstRounds * e.parameters.SampleSize
}

// startRounds starts the rounds that are due. A lost query is never retried.
func (e *Engine) startRounds() {
	p, roundTime := &e.pacer, e.getRoundTime()
	p.paidUntil = max(p.paidUntil, e.now-time.Duration(e.peers.burstRounds+spareRounds)*roundTime)

	dueAt := max(p.paidUntil, p.lastRoundAt+roundTime)
	if e.usesBursts() && e.canVote() && !e.tree.hasRivals() && !e.observesSilence() {
		nextBlockAt := p.newestAt + e.getBlockInterval()
		if e.planBurst(nextBlockAt); p.owedRounds > 0 && e.isDue(p.paidUntil) {
			roundCount := min(p.owedRounds, 1+int((e.now-p.paidUntil)/roundTime))
			p.owedRounds -= roundCount
			e.sendRounds(roundCount, p.polled)
			return
		}
		dueAt = max(dueAt, nextBlockAt+lateBlockMargin)
	}
	if !e.hasWork() {
		dueAt = max(dueAt, p.lastRoundAt+idleRoundInterval)
	}
	if e.isDue(dueAt) {
		e.sendRounds(1, progress{})
	}
}

// planBurst starts a burst for a new block or lock, or extends one that has fallen short.
func (e *Engine) planBurst(nextBlockAt time.Duration) {
	p, decidedHeight := &e.pacer, e.tree.root.height
	awaited := progress{p.newestHeight, e.log.greatestLockHeight}
	if p.newestHeight > decidedHeight+1 {
		// Even if this node lacks the lock on the parent, its peers have it or are about to hear of it.
		awaited.lockedHeight = max(awaited.lockedHeight, p.newestHeight-1)
	}
	isNewBlock := awaited.votedHeight > max(p.polled.votedHeight, decidedHeight)
	// A lock gets a burst of its own only if the next block's burst can still be paid for.
	isNewLock := awaited.lockedHeight > max(p.polled.lockedHeight, decidedHeight) && p.paidUntil+2*e.getBurstTime() <= max(nextBlockAt, e.now)
	switch {
	case isNewBlock || isNewLock:
		p.polled, p.owedRounds = awaited, e.peers.burstRounds
	case p.owedRounds == 0 && len(e.poller.open) == 0 && decidedHeight < p.polled.lockedHeight:
		p.owedRounds = 1
	}
}

// chargeQueries accounts for the queries of rounds that start now.
func (e *Engine) chargeQueries(queryCount int) {
	e.pacer.lastRoundAt = e.now
	e.pacer.paidUntil += e.getQueryTime(max(queryCount, minRoundCost))
	e.wakeAt(e.now + e.getRoundTime())
}
