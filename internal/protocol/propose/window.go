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
	// A block has room for minSizeLimit recent transfers however slow decisions are.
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
	// sampleWeight is the weight of one decision in the average.
	sampleWeight = 0.2
)

// decisionSample is the number of undecided transfers that a block met, and the seconds that its decision took.
type decisionSample struct{ undecidedCount, seconds float64 }

// updateAverage adds each new decision to the average. A stall clears it.
func (p *Proposer) updateAverage() {
	if height := p.chain.GetRoot().Height; height != p.averagedHeight {
		p.average, p.averagedHeight = p.getAverage(), height
	}
	if !p.isDecisionTimeKnown() {
		p.average = decisionSample{}
	}
}

// getAverage returns the geometric moving average of the decisions, with the pending one. The times of consecutive ones differ by a factor of two.
func (p *Proposer) getAverage() decisionSample {
	latest := decisionSample{float64(max(p.chain.GetRoot().GetHeader().UndecidedTransfers, minWindow)), max(p.chain.GetDecisionTime(), time.Millisecond).Seconds()}
	if p.average == (decisionSample{}) {
		return latest
	}
	addSample := func(average, sample float64) float64 { return average * math.Pow(sample/average, sampleWeight) }
	return decisionSample{addSample(p.average.undecidedCount, latest.undecidedCount), addSample(p.average.seconds, latest.seconds)}
}

func (p *Proposer) isDecisionTimeKnown() bool {
	return max(p.chain.GetDecisionTime(), time.Millisecond) <= p.peers.GetQuorumTime()
}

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
		maxCount--
	}
	isOverWindow := transferCount >= minSizeLimit && (rank > 0 || transferCount >= p.getMaxUndecidedTransfers())
	return p.chain.GetTip().Height >= p.chain.GetHorizon() || len(p.chain.ListPreferred()) >= maxCount || isOverWindow
}

func (p *Proposer) getMaxUndecidedTransfers() int {
	window, isKnown := p.estimateWindow()
	if !isKnown {
		return 2 * minUndecidedTransfers
	}
	return min(max(2*window, p.estimateBacklogWindow(), minUndecidedTransfers), p.getMaxWindow())
}

// estimateWindow returns the number of undecided transfers at which a block is decided in the target
// time. It is unknown after a stall.
//
// It is scaled from the window that the timed blocks met, so the signal's lag does not compound. Only part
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
	targetTime := proposer.GetTargetDecisionTime(p.step.Parameters)
	if p.peers.GetSpan().Size >= deepRosterSize {
		targetTime += p.step.Timing.DeepRelayTime
	}
	return targetTime.Seconds() / p.getAverage().seconds, p.isDecisionTimeKnown()
}

// scaleWindow returns scale times the window that the last decided blocks met.
func (p *Proposer) scaleWindow(scale float64) int {
	return int(min(scale*p.getAverage().undecidedCount, float64(p.getMaxWindow())))
}

func (p *Proposer) getMaxWindow() int {
	return maxFullBlocks * max(p.step.Parameters.BlockTransfers, minSizeLimit)
}

// getBlockShare divides window evenly between the undecided blocks and the next one. A block that took whatever is free
// would follow each decision's noise, and a large one delays all that queue behind it in the relay and in the verifiers.
func (p *Proposer) getBlockShare(window int) int { return window / (len(p.chain.ListPreferred()) + 1) }

// getSizeLimit returns the size up to which recent transfers may fill the next block.
func (p *Proposer) getSizeLimit() int {
	window, _ := p.estimateWindow()
	return min(max(min(window/2, p.getBlockShare(p.getMaxUndecidedTransfers())), minSizeLimit), p.step.Parameters.BlockTransfers)
}

// getTargetSize returns the size up to which a backlog may fill the next block.
func (p *Proposer) getTargetSize() int {
	window := p.estimateBacklogWindow()
	maxSize := p.step.Parameters.BlockTransfers
	if p.peers.GetQuorumTime() < p.step.Timing.CatchUpTime {
		maxSize = min(maxSize, minSizeLimit/3)
	}
	return min(p.getBlockShare(window), window*2/5, maxSize)
}
