package propose

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/proposer"
)

// The proposer paces the network by how fast its recent blocks were decided. Most of a validator's
// cost is for each block, so a longer interval is the cheapest capacity.
const (
	// The interval grows by intervalShare of the time by which decisions exceed half of their target.
	intervalShare = 0.75
	// Beyond LoadedBlockInterval it does so only up to blocks of amortizingSize transfers. Larger ones save little
	// more of the fixed cost, and take longer through the relay, which would lengthen the interval again.
	amortizingSize = 4096
	// The interval grows in proportion to the transfers a second, and reaches LoadedBlockInterval at loadedRate.
	loadedRate = 50_000
	// It also rises by intervalRise a block while over minFullShare of the validators have FullLoad, and does not fall while
	// minHighShare have HighLoad. Both need minMediumShare with MediumLoad, so that a degraded fifth alone delays nobody.
	minMediumShare, minHighShare, minFullShare = 0.25, 0.08, 0.04
	intervalRise, intervalFall                 = 4 * time.Millisecond, 2 * time.Millisecond
)

// isResuming reports whether a stall has just ended, and the first block from before it is still undecided.
// Each side of a partition has a branch, and blocks on top of them would only delay the choice.
func (p *Proposer) isResuming() bool {
	preferred, quorumTime := p.chain.ListPreferred(), p.peers.GetQuorumTime()
	if len(preferred) == 0 || p.step.Now-preferred[0].ArrivedAt <= quorumTime+proposer.IdleInterval {
		return false
	}
	timeout := proposer.IdleInterval
	if preferred[0].Block.Flags.Has(chain.FlagOwned) {
		timeout = p.step.Timing.MaxBlockInterval // This branch nearly always wins.
	}
	return !p.step.AwaitDeadline(p.step.Now - quorumTime + timeout)
}

// getIntervalMs returns the interval that the child of parent advertises.
func (p *Proposer) getIntervalMs(parent *consensus.Node) uint16 {
	minInterval := p.peers.GetMinBlockInterval()
	decisionTime := min(p.chain.GetDecisionTime(), p.peers.GetQuorumTime()) // The wait for a quorum says nothing about the capacity.
	excess := max(decisionTime-proposer.GetTargetDecisionTime(p.step.Parameters)/2, 0)
	interval := max(minInterval, time.Duration(parent.GetHeader().IntervalMs)*time.Millisecond)
	maxTarget := p.step.Timing.MaxBlockInterval
	target := min(minInterval+time.Duration(intervalShare*float64(excess)), maxTarget)
	if parent.Block != nil {
		load := min(float64(len(parent.Block.Transfers))/interval.Seconds()/loadedRate, 1)
		target = max(target, time.Duration(load*float64(p.step.Timing.LoadedBlockInterval)))
		// Blocks keep half of their limit free, for bursts and for a backlog.
		transferTime := float64(interval) / float64(len(parent.Block.Transfers)+1)
		maxTarget = max(time.Duration(transferTime*float64(p.step.Parameters.BlockTransfers/2)), minInterval)
		if p.step.Parameters.Proposers == 1 { // A height of a race has a far greater fixed cost.
			target = min(target, max(time.Duration(transferTime*amortizingSize), p.step.Timing.LoadedBlockInterval))
		}
	}
	return uint16(min(max((3*interval+target)/4, p.getIntervalForCPU(interval)), (3*interval+maxTarget)/4).Milliseconds())
}

// getIntervalForCPU returns the least interval that the validators' machines allow after interval. The busiest
// machines saturate long before the quorum's decisions slow down. It moves in small steps, since loads are a second old.
func (p *Proposer) getIntervalForCPU(interval time.Duration) time.Duration {
	switch isBusy := p.peers.GetLoadShare(liveness.MediumLoad) > minMediumShare; {
	case isBusy && p.peers.GetLoadShare(liveness.FullLoad) > minFullShare:
		interval += intervalRise
	case !isBusy || p.peers.GetLoadShare(liveness.HighLoad) <= minHighShare:
		interval -= intervalFall
	}
	return min(interval, p.step.Timing.LoadedBlockInterval)
}
