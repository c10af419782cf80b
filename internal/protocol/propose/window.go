package propose

import (
	"math"
	"time"

	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/proposer"
)

// The window is the number of undecided transfers at which a block is decided in time. It sizes blocks and the undecided chain.
const (
	// Proposals stop while the preferred chain holds this many undecided blocks or transfers, so an
	// overloaded network pushes back on clients instead of queueing blocks.
	// The cap on transfers is twice the estimated window, from minUndecidedTransfers to maxFullBlocks full blocks.
	maxUndecidedBlocks                   = 16
	minUndecidedTransfers, maxFullBlocks = 3 * minSizeLimit / 2, 4
	// A block has room for one window of recent transfers, and for minSizeLimit however slow decisions are.
	minSizeLimit = 4096
	// The window of undecided transfers is estimated from one of at least minWindow.
	minWindow = 1024
	// The target time of a decision is unsaturatedFactor times longer while no machine has HighLoad. The factor falls to 0
	// as the share of those that have rises to saturatedShare, so it passes 1 beyond a degraded fifth.
	unsaturatedFactor, saturatedShare = 1.5, 0.75
	// From deepRosterSize on, the relay has two more hops, which take Timing.DeepRelayTime for a large block without any queue.
	deepRosterSize = 500
	// A backlog may raise the decision time to drainFactor times its target, or deepDrainFactor times from deepRosterSize on, while at most
	// minDrainShare of the machines have FullLoad. The factor falls to 1 as that share rises to maxDrainShare, near the median machine.
	drainFactor, deepDrainFactor = 1.5, 2.0
	minDrainShare, maxDrainShare = 0.2, 0.45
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
	maxTransferCount := 2 * minUndecidedTransfers
	if window, isKnown := p.estimateWindow(); isKnown {
		maxTransferCount = min(max(2*window, p.estimateBacklogWindow(), minUndecidedTransfers), p.getMaxWindow())
	}
	if p.isRacing() {
		maxCount /= 4
	}
	if rank > 0 {
		maxCount, maxTransferCount = maxCount-1, minSizeLimit
	}
	return p.chain.GetTip().Height >= p.chain.GetHorizon() || len(p.chain.ListPreferred()) >= maxCount || transferCount >= maxTransferCount
}

// estimateWindow returns the number of undecided transfers at which a block is decided in the target
// time. It is unknown after a stall.
//
// It is scaled from the window that the timed block met, so the signal's lag does not compound. Only part
// of a decision's time grows with the window, hence the exponent.
func (p *Proposer) estimateWindow() (window int, isKnown bool) {
	ratio, isKnown := p.getTimeRatio()
	if !isKnown {
		return 0, false
	}
	scale := math.Pow(ratio, 1.5)
	// While cores are free, slow links or a few slow validators delay decisions, which a smaller window would not
	// speed up. So it then aims at a longer time, in proportion, which cannot overshoot.
	scale = max(scale, unsaturatedFactor*ratio*(1-p.peers.GetLoadShare(liveness.HighLoad)/saturatedShare))
	return p.scaleWindow(scale), true
}

// estimateBacklogWindow returns the window that a backlog may fill. The slowest tenth of a large roster delays a decision
// beyond its target however small the block is. So this window follows the CPU of the median machine, and has a floor while that has some to spare.
func (p *Proposer) estimateBacklogWindow() int {
	window, isKnown := p.estimateWindow()
	spareShare := min((maxDrainShare-p.peers.GetLoadShare(liveness.FullLoad))/(maxDrainShare-minDrainShare), 1)
	if !isKnown || spareShare <= 0 {
		return window
	}
	ratio, _ := p.getTimeRatio()
	maxFactor := drainFactor
	if p.peers.GetSpan().Size >= deepRosterSize {
		maxFactor = deepDrainFactor
	}
	scale := ratio * (1 + spareShare*(maxFactor-1))
	return max(window, p.scaleWindow(scale), int(spareShare*min(scale, 1)*minUndecidedTransfers))
}

// getTimeRatio returns the target time of a decision over the measured one.
func (p *Proposer) getTimeRatio() (ratio float64, isKnown bool) {
	decisionTime, targetTime := max(p.chain.GetDecisionTime(), time.Millisecond), proposer.GetTargetDecisionTime(p.step.Parameters)
	if p.peers.GetSpan().Size >= deepRosterSize {
		targetTime += p.step.Timing.DeepRelayTime
	}
	return float64(targetTime) / float64(decisionTime), decisionTime <= p.peers.GetQuorumTime()
}

// scaleWindow returns scale times the window that the last decided block met.
func (p *Proposer) scaleWindow(scale float64) int {
	return int(min(scale*float64(max(p.chain.GetRoot().GetHeader().UndecidedTransfers, minWindow)), float64(p.getMaxWindow())))
}

func (p *Proposer) getMaxWindow() int {
	return maxFullBlocks * max(p.step.Parameters.BlockTransfers, minSizeLimit)
}

// getSizeLimit returns the size up to which recent transfers may fill the next block.
func (p *Proposer) getSizeLimit() int {
	window, _ := p.estimateWindow()
	return min(max(window, minSizeLimit), p.step.Parameters.BlockTransfers)
}

// getTargetSize returns the size up to which a backlog may fill the next block.
func (p *Proposer) getTargetSize() int {
	window := p.estimateBacklogWindow()
	maxSize := p.step.Parameters.BlockTransfers
	if p.peers.GetQuorumTime() < p.step.Timing.CatchUpTime {
		maxSize = min(maxSize, minSizeLimit/3)
	}
	return min(window-p.countUndecidedTransfers(), window*2/5, maxSize)
}
