package poll

import (
	"time"

	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
)

// An early round is a first round that is sent before its block exists, which saves the query's outward trip.
// journal/early-and-staggered-rounds-proof.md has the rules that keep the error bound.
type earlyRound struct {
	firstRound
	draw peers.Draw
	// The peers hold the queries long enough for a block that arrives here by expiresAt.
	expiresAt time.Duration
}

// getStreamEnd returns until when a child of the tip is expected, if the tip has transfers, and otherwise 0.
func (p *Poller) getStreamEnd() time.Duration {
	tip := p.chain.GetTip()
	if tip.Block == nil || len(tip.Block.Transfers) == 0 || p.step.Parameters.Proposers > 1 {
		return 0
	}
	return tip.ArrivedAt + p.peers.GetBlockInterval() + 2*p.step.Timing.LateBlockMargin + p.getLoadDelay()
}

// startEarlyRound starts the first round for the tip's child and for unstarted, if that child is expected and is the node's turn.
func (p *Poller) startEarlyRound(unstarted []*consensus.ConflictSet) {
	streamEnd := p.getStreamEnd()
	next, isKnown := p.chain.DescribeNextConflictSet()
	if !isKnown || next.HasFirstRound || p.step.Now >= streamEnd || !p.peers.HasTurn(p.getTurn(&next)) || !p.schedule.budget.await(p.getRoundSize()) {
		return
	}
	awaited := p.newCondition(message.LockEvent, next.Height, ownedLockRoundTrips)
	awaited.MaxHold += streamEnd - p.step.Now
	draw := p.startFirstRound(&round{awaited: awaited}, append(unstarted, &next))
	p.schedule.early = earlyRound{firstRound{next.Parent, next.Height}, draw, streamEnd}
}

// repeatEarlyRound asks the same peers again if they may not hold the early round's queries until they lock in conflictSet.
// A new draw would let the validator keep the better of two. It returns false if it waits for the budget.
func (p *Poller) repeatEarlyRound(conflictSet *consensus.ConflictSet) bool {
	early := &p.schedule.early
	if early.firstRound != (firstRound{conflictSet.Parent, conflictSet.Height}) {
		return true
	}
	if !conflictSet.IsOwned || conflictSet.ArrivedAt > early.expiresAt {
		if !p.schedule.budget.await(len(early.draw.Slots)) {
			return false
		}
		p.schedule.lastRoundAt = p.step.Now
		p.chain.ReopenFirstRound(conflictSet)
		p.sendRound(&round{
			slots: early.draw.Slots, firstOf: []firstRound{early.firstRound},
			awaited: p.newCondition(message.LockEvent, conflictSet.Height, getLockRoundTrips(conflictSet)),
		})
	}
	*early = earlyRound{}
	return true
}
