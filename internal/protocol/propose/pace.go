package propose

import (
	"math"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/proposer"
)

// The proposer paces the network by how fast its recent blocks were decided. Most of a validator's
// cost is for each block, so a longer interval is the cheapest capacity.
const (
	// Proposals stop while the preferred chain holds this many undecided blocks or transfers, so an
	// overloaded network pushes back on clients instead of queueing blocks.
	maxUndecidedBlocks, maxUndecidedTransfers = 16, 3 * chain.MaxBlockTransfers
	// The interval grows by intervalShare of the time by which decisions exceed half of their target, up to maxInterval.
	intervalShare = 0.75
	maxInterval   = 400 * time.Millisecond
	// The window of undecided transfers is estimated from one of at least minWindow.
	minWindow = 1024
)

func (p *Proposer) countUndecidedTransfers() (count int) {
	for _, node := range p.chain.ListPreferred() {
		count += len(node.Block.Transfers)
	}
	return count
}

// isChainFull reports whether the preferred chain has reached a cap on undecided work. A backup allows
// for a proposer that knows of fewer decisions.
func (p *Proposer) isChainFull(rank int) bool {
	transferCount, maxCount := p.countUndecidedTransfers(), maxUndecidedBlocks
	if p.isRacing() {
		maxCount /= 4
	}
	if rank > 0 {
		maxCount, transferCount = maxCount-1, transferCount*3/2
	}
	return p.chain.GetTip().Height >= p.chain.GetHorizon() || len(p.chain.ListPreferred()) >= maxCount || transferCount >= maxUndecidedTransfers
}

// isResuming reports whether a stall has just ended, and the first block from before it is still undecided.
// Each side of a partition has a branch, and blocks on top of them would only delay the choice.
func (p *Proposer) isResuming() bool {
	preferred, quorumTime := p.chain.ListPreferred(), p.peers.GetQuorumTime()
	if len(preferred) == 0 || p.step.Now-preferred[0].ArrivedAt <= quorumTime+proposer.IdleInterval {
		return false
	}
	timeout := proposer.IdleInterval
	if preferred[0].Block.Flags.Has(chain.FlagOwned) {
		timeout = maxInterval // This branch nearly always wins.
	}
	return !p.step.AwaitDeadline(p.step.Now - quorumTime + timeout)
}

// getIntervalMs returns the interval that the child of parent advertises.
func (p *Proposer) getIntervalMs(parent *consensus.Node) uint16 {
	minInterval := proposer.GetMinInterval(p.step.Parameters)
	decisionTime := min(p.chain.GetDecisionTime(), p.peers.GetQuorumTime()) // The wait for a quorum says nothing about the capacity.
	excess := max(decisionTime-proposer.GetTargetDecisionTime(p.step.Parameters)/2, 0)
	target := min(minInterval+time.Duration(intervalShare*float64(excess)), maxInterval)
	if parent.Block != nil && len(parent.Block.Transfers) > chain.MaxBlockTransfers*15/16 {
		target = minInterval // A longer interval would not make the blocks any larger.
	}
	return uint16((3*max(minInterval, time.Duration(parent.GetHeader().IntervalMs)*time.Millisecond) + target).Milliseconds() / 4)
}

// getTargetSize returns the size up to which a backlog may fill the next block.
//
// The window is the number of undecided transfers at which a block is decided in the target time. It is
// scaled from the one that the timed block met, so the signal's lag does not compound. Only part of a
// decision's time grows with the window, hence the exponent.
func (p *Proposer) getTargetSize() int {
	decisionTime := max(p.chain.GetDecisionTime(), time.Millisecond)
	if decisionTime > p.peers.GetQuorumTime() {
		return 0 // After a stall, the recent transfers go first.
	}
	ratio := float64(proposer.GetTargetDecisionTime(p.step.Parameters)) / float64(decisionTime)
	window := int(min(math.Pow(ratio, 1.5)*float64(max(p.chain.GetRoot().GetHeader().UndecidedTransfers, minWindow)), maxUndecidedTransfers))
	return min(window-p.countUndecidedTransfers(), window*2/5, chain.MaxBlockTransfers)
}
