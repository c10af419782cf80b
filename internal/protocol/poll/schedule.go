package poll

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/readiness"
	"rowena.example/snownet/internal/protocol/snow"
)

// The query rate is a constant. What the queries are spent on depends on the state of the heights:
//
//   - A first round starts when a block arrives or, in a stream of blocks, before. It draws k validators uniformly, and each holds its
//     answer until it has locked the block. The next block's first round brings its peers' tallies.
//   - A pooling round spares a waiting client that delay. It draws from the node's own site, and each
//     peer holds its answer until its own first round has ended.
//   - A preference round is Snowball's, between rival blocks.
//   - A gossip round spreads the sets of backers, while too many peers are silent for sampling.
//
// journal/pooled-evidence.md has the measurements.
const (
	// A pooling round asks 2k peers, so that it need not wait for the slowest ones or their samples. If
	// the budget is short, it asks at least extraPoolingPeers more than k.
	extraPoolingPeers = 2
	// A preference round asks two peers in each of three sites. It is no evidence, so it needs no more.
	preferenceSize = 6
	// A gossip round asks mostly peers of the same site, whose answers are back within a few milliseconds.
	gossipLocalSize, gossipSize = 3, 4
	// Sampling gives way to counting if over maxLossShare of the queries go unanswered, or if it needs many times the samples that it
	// needs in a healthy network: maxUrgentSampleFactor times for a waiting client or in a race, and otherwise maxSampleFactor times.
	maxUrgentSampleFactor, maxSampleFactor, maxLossShare = 1.25, 1.5, 0.12
	// In a roster below minSampledRoster, counted and adopted evidence do not wait for the node's own test.
	minSampledRoster = 500
	// In a roster of up to maxDirectRoster, the query rate affords a round of everybody for every block.
	maxDirectRoster = 5
	// A peer may lock an owned block ownedLockRoundTrips after that has arrived here.
	ownedLockRoundTrips = 1.25
)

type schedule struct {
	budget budget
	// lastRoundAt is the start of the last round that could find a new block. The others are by kind of round.
	lastRoundAt, lastGossipAt, lastPreferenceAt time.Duration
	// pooledHeight is the greatest height that had a pooling round.
	pooledHeight             uint64
	conflictSets             []consensus.ConflictSet
	usesGossip, countsInTree bool
	// countsForClients says that samples are too slow for a waiting client, though they may serve the other validators.
	countsForClients bool
	// lateShare is the recent share of the first rounds' peers whose lock came late or never, while most others' came in time.
	lateShare float64
	// needsFollowUp says that an answer has been late in a uniform round.
	needsFollowUp bool
	// followUpsEmptyAt is when the allowance of follow-up rounds would have been empty, had it been filling ever since.
	followUpsEmptyAt time.Duration
	// early is the latest early round, until its block arrives.
	early earlyRound
}

// Start gives the Poller a full budget.
func (p *Poller) Start() {
	now := p.step.Now
	p.schedule = schedule{budget: budget{p.step, now - budgetDepth}, lastRoundAt: now - readiness.MaxStepGap, followUpsEmptyAt: now - maxFollowUps*p.step.Timing.FollowUpInterval}
}

// CountsOwnedLocks reports whether the node reports its lock on an owned block to the aggregation tree. It does
// so well before sampling gives way, since the tree needs a quorum's reports and each node sees another share of losses.
func (p *Poller) CountsOwnedLocks() bool {
	return p.schedule.usesGossip || p.schedule.countsInTree || p.schedule.countsForClients
}

// CanVote implements consensus.Policy.
func (p *Poller) CanVote(height uint64) bool { return p.gates.CanVote() && p.peers.IsSelfVoter(height) }

// prefersSamples reports whether the network is large and steady enough for the node's own test to decide.
func (p *Poller) prefersSamples() bool {
	return !p.schedule.usesGossip && !p.schedule.countsInTree && p.peers.GetSpan().Size >= minSampledRoster && p.step.Parameters.Evidence == chain.SampledEvidence
}

// GetShortcutTime implements consensus.Policy. In a large and steady network, the node's own test gets
// its time first.
func (p *Poller) GetShortcutTime(conflictSet *consensus.ConflictSet) time.Duration {
	networkHeight, _ := p.gates.GetNetworkHead()
	isStraggler := networkHeight > conflictSet.Height+2+p.getStaggerLag(conflictSet) || !p.gates.CanVote()
	// The tree finds a quorum only if most validators miss locks, and then the pooled tallies wait for those. The heights
	// below the client's stay with their own tests for as long as that delays nobody.
	isCountedForClient := conflictSet.IsUrgentCounted && p.CountsOwnedLocks()
	if isStraggler || !p.prefersSamples() || isCountedForClient {
		return 0
	}
	return p.getOverdueTime(conflictSet)
}

// getOverdueTime returns when the node's own test should have decided conflictSet.
func (p *Poller) getOverdueTime(conflictSet *consensus.ConflictSet) time.Duration {
	roundTrip, interval := p.peers.GetRoundTrip()+p.step.Timing.LateBlockMargin/2, p.peers.GetBlockInterval()
	overdueAt := conflictSet.LockedAt + roundTrip
	switch {
	case conflictSet.IsOwned:
		overdueAt = conflictSet.ArrivedAt + 2*(roundTrip+p.getLoadDelay())
	case conflictSet.LockedAt == 0:
		return conflictSet.ArrivedAt + 3*roundTrip // Snowball and the count of votes come first.
	case conflictSet.UrgentHeight > conflictSet.Height:
		overdueAt += interval // The pooling round of the next height serves both.
	}
	if conflictSet.UrgentHeight == 0 {
		overdueAt += time.Duration(2+p.getStaggerLag(conflictSet)) * interval
	} else if conflictSet.IsOwned {
		overdueAt += time.Duration(min(conflictSet.UrgentHeight-conflictSet.Height, 2+p.getStaggerLag(conflictSet))) * interval
	}
	return overdueAt
}

// getLoadDelay returns how much later than usual peers get and verify a block, going by the interval
// that the load has forced. Rounds that gave up too early would leave the decision to far more queries.
func (p *Poller) getLoadDelay() time.Duration {
	return max(p.peers.GetBlockInterval()-p.peers.GetMinBlockInterval(), 0)
}

func (p *Poller) getRoundSize() int {
	return min(p.step.Parameters.SampleSize, p.peers.GetPopulationSize())
}

// isSmall reports whether one round reaches most of the roster.
func (p *Poller) isSmall() bool { return p.peers.GetSpan().Size <= 2*p.step.Parameters.SampleSize }

// needsTooManySamples reports whether so many members are suspected that counting is faster than sampling.
func (p *Poller) needsTooManySamples(maxFactor float64) bool {
	span, parameters := p.peers.GetSpan(), p.step.Parameters
	quorumSize := snow.GetQuorumSize(parameters.Theta, span.Size)
	return span.LiveCount < span.Size && float64(snow.GetUnanimousSamples(span.LiveCount, quorumSize, parameters.Epsilon)) >
		maxFactor*float64(snow.GetUnanimousSamples(span.Size, quorumSize, parameters.Epsilon))
}

// shouldCountInTree reports whether the tree decides owned blocks. It avoids suspects, so it then needs no gossip beside it.
func (p *Poller) shouldCountInTree() bool {
	size := p.peers.GetSpan().Size
	return p.step.Parameters.Proposers == 1 && size > maxDirectRoster &&
		(size < minSampledRoster || p.peers.GetLossShare() > maxLossShare || p.needsTooManySamples(maxSampleFactor))
}

// shouldGossip reports whether rounds should spread the sets of backers, because neither samples nor
// the tree can be relied on. Lateness alone is no reason.
func (p *Poller) shouldGossip() bool {
	parameters := p.step.Parameters
	switch {
	case p.isSmall() || !p.peers.HasQuorum():
		return false
	case parameters.Evidence == chain.CountedEvidence:
		return true
	case parameters.Proposers > 1:
		return p.peers.GetLossShare() > maxLossShare || p.needsTooManySamples(maxUrgentSampleFactor)
	default:
		return slices.ContainsFunc(p.schedule.conflictSets, func(conflictSet consensus.ConflictSet) bool { return !conflictSet.IsOwned })
	}
}

// StartRounds starts the rounds that are due. hasWork says that another part waits for a new block.
func (p *Poller) StartRounds(hasWork bool) {
	p.recheckClaimant()
	s := &p.schedule
	s.conflictSets = p.chain.AppendConflictSets(s.conflictSets[:0])
	if p.gates.IsImporting() {
		p.startPlainRound(readiness.MaxStepGap)
		return
	}
	hasWork = hasWork || len(p.chain.ListUndecided()) > 0 || p.fetcher.HasMissingBlocks() || !p.peers.HasQuorum()
	s.usesGossip, s.countsInTree = p.shouldGossip(), p.shouldCountInTree()
	s.countsForClients = max(p.peers.GetLossShare(), s.lateShare) > maxLossShare/4 || p.needsTooManySamples(maxUrgentSampleFactor)
	p.chain.SetMaxDeferral(p.getMaxDeferral())
	if !p.startPreferenceRound() || !s.usesGossip && !p.startFirstRounds() {
		return // The next queries are theirs.
	}
	if p.gates.NeedsReports() && !p.gates.IsFarBehind() && p.peers.HasQuorum() {
		p.startPlainRound(p.step.Timing.MinGossipInterval)
		return
	}
	tip, interval := p.chain.GetTip(), p.peers.GetBlockInterval()
	expectsBlock := tip.Block != nil && len(tip.Block.Transfers) > 0 && p.step.Now < tip.ArrivedAt+3*interval
	p.startGossipRound()
	// In a stream of blocks, the first rounds do the work of plain ones.
	isStreaming := !s.usesGossip && !p.step.AwaitDeadline(p.getStreamEnd())
	p.startFollowUpRound(!s.usesGossip && p.getStreamEnd() != 0)
	switch {
	case p.gates.NeedsReports():
		interval = max(interval+p.step.Timing.LateBlockMargin, p.step.Timing.MinPlainRoundInterval)
	case isStreaming:
		interval += p.step.Timing.MaxTurnInterval
	case hasWork || expectsBlock:
		interval = min(max(interval+p.step.Timing.LateBlockMargin+p.getLoadDelay(), p.step.Timing.MinPlainRoundInterval), readiness.MaxStepGap)
	default:
		interval = readiness.MaxStepGap // This only keeps the heartbeats moving.
	}
	p.startPlainRound(interval)
}

// startPlainRound starts a uniform round that is not held, interval after the last one.
func (p *Poller) startPlainRound(interval time.Duration) {
	if p.step.AwaitDeadline(p.schedule.lastRoundAt+interval) && p.schedule.budget.await(p.getRoundSize()) {
		p.sendUniformRound(&round{isRepresentative: true}, nil)
		p.step.WakeAt(max(p.step.Now+interval, p.schedule.budget.getAffordableAt(p.getRoundSize())))
	}
}

// sendUniformRound sends r to a uniform sample, as the first round in conflictSets.
func (p *Poller) sendUniformRound(r *round, conflictSets []*consensus.ConflictSet) peers.Draw {
	draw := p.peers.DrawUniform(p.step.Parameters.SampleSize)
	r.slots, r.isWatched, p.schedule.lastRoundAt = draw.Slots, true, p.step.Now
	if held := p.schedule.conflictSets; len(held) > 0 {
		p.chain.AddLaterRound(slices.DeleteFunc(slices.Clone(r.slots), p.peers.IsSelf), held[len(held)-1].Height, false)
	}
	for _, conflictSet := range conflictSets {
		p.chain.AddFirstRound(conflictSet, draw.Restrict(conflictSet.Height))
		r.firstOf = append(r.firstOf, firstRound{conflictSet.Parent, conflictSet.Height})
	}
	p.gates.NoteDraw(draw)
	p.sendRound(r)
	return draw
}

func (p *Poller) newCondition(event message.Event, height uint64, roundTripCount float64) message.Condition {
	return message.Condition{Event: event, Height: height, MaxHold: time.Duration(roundTripCount*float64(p.peers.GetRoundTrip())) + p.step.Timing.LateBlockMargin + p.getLoadDelay()}
}

// startPreferenceRound runs Snowball where it is needed, one round at a time. It returns false if it
// waits for the budget.
func (p *Poller) startPreferenceRound() bool {
	index := slices.IndexFunc(p.schedule.conflictSets, func(conflictSet consensus.ConflictSet) bool {
		// A race whose votes are split may well have a quorum all the same, so it gets its time.
		if conflictSet.HasVote && p.step.Parameters.Proposers > 1 && p.step.Now < conflictSet.ArrivedAt+4*p.peers.GetRoundTrip() {
			return false
		}
		return conflictSet.NeedsSnowball || conflictSet.ChildCount > 1 && !conflictSet.KnowsLock && conflictSet.HasPreference
	})
	if index < 0 || slices.ContainsFunc(p.open, func(r *round) bool { return r.awaited.Event == message.PreferenceEvent && r.isRepresentative }) {
		return true
	}
	s, conflictSet := &p.schedule, &p.schedule.conflictSets[index]
	// Rounds that only confirm a preference leave half of the budget to the evidence.
	if !conflictSet.NeedsSnowball && !p.step.AwaitDeadline(s.lastPreferenceAt+2*s.budget.getCost(p.getRoundSize())) {
		return true
	}
	size := p.getRoundSize()
	if !p.isSmall() {
		size = min(size, preferenceSize)
	}
	if !s.budget.await(size) {
		return false
	}
	s.lastRoundAt, s.lastPreferenceAt = p.step.Now, p.step.Now
	p.sendRound(&round{
		slots: p.peers.DrawStratified(size), isRepresentative: true,
		awaited: p.newCondition(message.PreferenceEvent, conflictSet.Height, 0.5),
	})
	return true
}

// getReserve returns how many queries the rounds of this priority leave in the budget. In a race, the
// next height's Snowball round must not wait for it.
func (p *Poller) getReserve(priority int) int {
	if p.step.Parameters.Proposers == 1 {
		return 0
	}
	return priority * p.getRoundSize()
}

// startFirstRounds starts the pooled tests that can begin. It returns false if it waits for the budget.
func (p *Poller) startFirstRounds() bool {
	s := &p.schedule
	var unstarted []*consensus.ConflictSet
	for i := range s.conflictSets {
		conflictSet := &s.conflictSets[i]
		if awaitsVote := !conflictSet.IsOwned && !conflictSet.KnowsLock && !conflictSet.HasVote && p.CanVote(conflictSet.Height); awaitsVote {
			continue
		}
		if !p.repeatEarlyRound(conflictSet) {
			return false
		}
		if !conflictSet.HasFirstRound {
			unstarted = append(unstarted, conflictSet)
		}
	}
	if len(unstarted) > 0 && !p.defersFirstRound(unstarted) {
		if !s.budget.await(p.getRoundSize() + p.getReserve(1)) {
			return false
		}
		last := unstarted[len(unstarted)-1]
		p.startFirstRound(&round{awaited: p.newCondition(message.LockEvent, last.Height, getLockRoundTrips(last))}, unstarted)
		unstarted = nil
	}
	p.startEarlyRound(unstarted)
	for i := range slices.Backward(s.conflictSets) {
		if conflictSet := &s.conflictSets[i]; conflictSet.UrgentHeight != 0 && (conflictSet.HasFirstRound || conflictSet.IsOwned) {
			if p.prefersSamples() {
				p.startPoolingRound(conflictSet)
			}
			break
		}
	}
	return true
}

// getLockRoundTrips returns for how many round trips a peer may still have to wait for its lock.
func getLockRoundTrips(conflictSet *consensus.ConflictSet) float64 {
	if conflictSet.IsOwned || conflictSet.KnowsLock {
		return ownedLockRoundTrips
	}
	return 3
}

// startPoolingRound asks peers of this site for their tallies, once for each height, if the budget allows.
func (p *Poller) startPoolingRound(conflictSet *consensus.ConflictSet) {
	s, size, turn := &p.schedule, p.step.Parameters.SampleSize+extraPoolingPeers, p.getTurn(conflictSet)
	reserve := p.getReserve(2)
	if turn.Stride > 1 {
		reserve = p.getRoundSize() // Peers rely on the node's next turn.
	}
	if conflictSet.Height <= s.pooledHeight || p.getRoundSize() == p.peers.GetPopulationSize() || !s.budget.has(size+reserve) {
		return
	}
	if largeSize := 2 * p.step.Parameters.SampleSize; s.budget.has(largeSize + size + reserve) {
		size = largeSize
	}
	s.pooledHeight = conflictSet.Height
	slots := p.peers.DrawLocalTurn(size, turn)
	// The yearly bound allows for one new test at each height for every k queries.
	p.chain.AddLaterRound(slots, conflictSet.Height, len(slots) >= p.step.Parameters.SampleSize)
	p.sendRound(&round{slots: slots, awaited: p.newCondition(message.LockTallyEvent, conflictSet.Height, getLockRoundTrips(conflictSet)+0.75)})
}

// isDetectingFailures reports whether queries go unanswered while a block is due. Gossip then goes on
// between heights, since a suspicion rests on a number of queries.
func (p *Poller) isDetectingFailures() bool {
	tip := p.chain.GetTip()
	if tip.Block == nil || len(tip.Block.Transfers) == 0 || p.step.Now > tip.ArrivedAt+proposer.IdleInterval || p.peers.GetLossShare() < maxLossShare/4 {
		return false
	}
	return p.step.AwaitDeadline(tip.ArrivedAt + p.peers.GetBlockInterval() + p.step.Timing.LateBlockMargin)
}

// startGossipRound spends the spare budget on a height that sampling will not decide, or has not in time.
func (p *Poller) startGossipRound() {
	s, requiredCount := &p.schedule, gossipSize+p.getReserve(2)
	if len(s.conflictSets) == 0 && !p.isDetectingFailures() || !p.peers.HasQuorum() {
		return
	}
	interval := p.step.Timing.MinGossipInterval
	if !s.usesGossip {
		if requiredCount += p.getRoundSize(); len(s.conflictSets) > 0 && !p.step.AwaitDeadline(p.getOverdueTime(&s.conflictSets[0])) {
			return
		}
		// In an overloaded network every height is overdue, and only a waiting client is worth the queries, while cores have time for them.
		if len(s.conflictSets) > 0 && (s.conflictSets[0].UrgentHeight == 0 || p.peers.IsSaturated()) && p.step.Parameters.Proposers == 1 {
			interval = p.step.Timing.MinPlainRoundInterval + p.getLoadDelay()
		}
	}
	if !p.step.AwaitDeadline(s.lastGossipAt+interval) || !s.budget.await(requiredCount) {
		return
	}
	slots := p.peers.DrawLocal(gossipLocalSize)
	for _, slot := range p.peers.DrawUniform(gossipSize + gossipLocalSize).Slots {
		if len(slots) < gossipSize && !slices.Contains(slots, slot) && (len(slots) < gossipLocalSize || !p.peers.IsLocal(p.peers.GetID(slot))) {
			slots = append(slots, slot)
		}
	}
	if s.lastGossipAt = p.step.Now; s.usesGossip {
		s.lastRoundAt = p.step.Now
	}
	p.sendRound(&round{slots: slots})
	p.step.WakeAt(max(p.step.Now+interval, s.budget.getAffordableAt(requiredCount)))
}
