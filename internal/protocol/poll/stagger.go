package poll

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
)

// In a stream of owned blocks, a validator starts a first round only at every few heights, its turns, and that
// one draw serves the heights since its last turn. A validator with a waiting client pools from the peers whose
// turn it is. journal/early-and-staggered-rounds-proof.md has the rules that keep the error bound.
const (
	// The sampled test of a height ends within three strides, which one answer must cover.
	minStride, maxStride = 2, message.MaxBranchHeights / 3
	// While the tree decides, first rounds mostly detect failures, which a longer stride would delay.
	maxCountingStride = 4
	// A turn selects at least minTurnSize validators of a site, so that a pooling round finds enough of them.
	minTurnSize = 20
	// maxFollowUps rounds suffice for a suspicion. Peers that are late for longer are slow, and more queries would only add load.
	maxFollowUps = 8
	// lateShareWeight is the weight of one first round in schedule.lateShare. One late lock of ten starts the reports to the tree.
	lateShareWeight = 1.0 / 3
)

// getTurn returns who starts a first round in conflictSet. It follows from the chain, so the members of a site agree on it.
func (p *Poller) getTurn(conflictSet *consensus.ConflictSet) peers.Turn {
	stride := max(int(p.step.Timing.MaxTurnInterval/max(conflictSet.ParentInterval, p.step.Timing.MaxTurnInterval/maxStride)), minStride)
	if p.schedule.countsInTree {
		stride = min(stride, maxCountingStride)
	}
	if p.isSmall() {
		stride = minStride
	}
	for stride > 1 && !p.schedule.countsInTree && (p.peers.GetSiteSize() < stride*minTurnSize || p.step.Parameters.Proposers > 1) {
		stride--
	}
	return peers.Turn{Height: conflictSet.Height, Stride: uint64(stride)}
}

// getStaggerLag returns by how many heights turns delay the test of conflictSet, if no client waits for it: up to one
// stride for the own first round, and one for those of the pooled peers. Beside late or absent peers it takes one more round.
func (p *Poller) getStaggerLag(conflictSet *consensus.ConflictSet) uint64 {
	stride := p.getTurn(conflictSet).Stride
	if p.schedule.countsForClients && p.prefersSamples() && stride > 1 {
		return 3*stride - 2
	}
	return 2 * (stride - 1)
}

// getMaxDeferral returns for how long turns may delay the pooling for the first undecided height.
func (p *Poller) getMaxDeferral() time.Duration {
	if len(p.schedule.conflictSets) == 0 || !p.prefersSamples() {
		return 0
	}
	return time.Duration(p.getStaggerLag(&p.schedule.conflictSets[0])) * p.peers.GetBlockInterval()
}

// defersFirstRound reports whether the first round in unstarted waits for the node's next turn.
func (p *Poller) defersFirstRound(unstarted []*consensus.ConflictSet) bool {
	for _, conflictSet := range unstarted {
		if !conflictSet.IsOwned || p.peers.HasTurn(p.getTurn(conflictSet)) {
			return false
		}
	}
	return !p.step.AwaitDeadline(p.getStreamEnd())
}

// startFirstRound starts the first round in conflictSets. It also serves the heights since the last turn that were
// decided without one, since the peers that pool this turn need their tallies too.
func (p *Poller) startFirstRound(r *round, conflictSets []*consensus.ConflictSet) peers.Draw {
	last := conflictSets[len(conflictSets)-1]
	firstHeight := last.Height - min(last.Height, p.getTurn(last).Stride) + 1
	return p.sendUniformRound(r, append(p.chain.ListDecidedWithoutFirstRound(firstHeight), conflictSets...))
}

// watchRound measures how many locks of a first round are late. It asks for a follow-up round once an answer to r is late,
// unless its sender's load explains that.
func (p *Poller) watchRound(r *round, isClosing bool) {
	if r.lateAt == 0 && r.awaited.Event == message.NoEvent {
		r.lateAt = r.expectedAt
	} else if r.lateAt == 0 && p.chain.HasReached(r.awaited) {
		r.lateAt = p.step.Now + p.peers.GetRoundTrip() + p.step.Timing.LateBlockMargin/2 + p.getLoadDelay()
	}
	if r.lateAt == 0 || !isClosing && !p.step.AwaitDeadline(r.lateAt) {
		return
	}
	s := &p.schedule
	r.isWatched = false
	// Without a majority the block itself is late, which says nothing about any peer.
	if r.awaited.Event == message.LockEvent && 2*r.reachedCount > len(r.slots) {
		s.lateShare += lateShareWeight * (1 - float64(r.reachedCount)/float64(len(r.slots)) - s.lateShare)
	}
	s.needsFollowUp = s.needsFollowUp || p.step.Now >= r.lateAt && slices.ContainsFunc(r.slots, func(slot roster.Slot) bool {
		return !slices.Contains(r.answered, slot) && p.peers.GetLoad(slot) < liveness.HighLoad
	})
}

// startFollowUpRound sends a plain round between turns. A suspicion rests on a number of queries, so turns
// alone would detect failures slowly. While many peers are silent, each such round causes the next, up to maxFollowUps.
func (p *Poller) startFollowUpRound(isUnderLoad bool) {
	s, interval := &p.schedule, p.step.Timing.FollowUpInterval
	if s.needsFollowUp && isUnderLoad && p.step.Now >= s.followUpsEmptyAt+interval && s.budget.has(2*p.getRoundSize()) {
		s.followUpsEmptyAt = max(s.followUpsEmptyAt, p.step.Now-maxFollowUps*interval) + interval
		p.sendUniformRound(&round{isRepresentative: true}, nil)
	}
	s.needsFollowUp = false
}
