package propose

import (
	"math"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/proposer"
)

// The proposer paces the network by how fast its recent blocks were decided. Most of a validator's
// cost is for each block, so a longer interval is the cheapest capacity.
const (
	// Proposals stop while the preferred chain holds this many undecided blocks or transfers, so an
	// overloaded network pushes back on clients instead of queueing blocks.
	// The cap on transfers is twice the estimated window, from minUndecidedTransfers to maxFullBlocks full blocks.
	maxUndecidedBlocks                   = 16
	minUndecidedTransfers, maxFullBlocks = 3 * minSizeLimit / 2, 4
	// A block has room for one window of recent transfers, and for minSizeLimit however slow decisions are.
	minSizeLimit = 4096
	// The interval grows by intervalShare of the time by which decisions exceed half of their target.
	intervalShare = 0.75
	// The interval grows in proportion to the transfers a second, and reaches LoadedBlockInterval at loadedRate.
	loadedRate = 50_000
	// It also rises by intervalRise a block while over minFullShare of the validators have FullLoad, and does not fall while
	// minHighShare have HighLoad. Both need minMediumShare with MediumLoad, so that a sick fifth alone delays nobody.
	minMediumShare, minHighShare, minFullShare = 0.25, 0.05, 0.02
	intervalRise, intervalFall                 = 4 * time.Millisecond, 2 * time.Millisecond
	// The window of undecided transfers is estimated from one of at least minWindow.
	minWindow = 1024
	// The target time of a decision is unsaturatedFactor times longer while no machine has HighLoad. The factor falls to 0
	// as the share of those that have rises to saturatedShare, so it passes 1 beyond a sick fifth.
	unsaturatedFactor, saturatedShare = 1.5, 0.75
	// From deepRosterSize on, the relay has two more hops, which take Timing.DeepRelayTime for a large block without any queue.
	deepRosterSize = 500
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
		maxTransferCount = min(max(2*window, minUndecidedTransfers), p.getMaxWindow())
	}
	if p.isRacing() {
		maxCount /= 4
	}
	if rank > 0 {
		maxCount, maxTransferCount = maxCount-1, minSizeLimit
	}
	return p.chain.GetTip().Height >= p.chain.GetHorizon() || len(p.chain.ListPreferred()) >= maxCount || transferCount >= maxTransferCount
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
		maxTarget = max(interval*time.Duration(p.step.Parameters.BlockTransfers/2)/time.Duration(len(parent.Block.Transfers)+1), minInterval)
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

// estimateWindow returns the number of undecided transfers at which a block is decided in the target
// time. It is unknown after a stall.
//
// It is scaled from the window that the timed block met, so the signal's lag does not compound. Only part
// of a decision's time grows with the window, hence the exponent.
func (p *Proposer) estimateWindow() (window int, isKnown bool) {
	decisionTime, targetTime := max(p.chain.GetDecisionTime(), time.Millisecond), proposer.GetTargetDecisionTime(p.step.Parameters)
	if decisionTime > p.peers.GetQuorumTime() {
		return 0, false
	}
	if p.peers.GetSpan().Size >= deepRosterSize {
		targetTime += p.step.Timing.DeepRelayTime
	}
	ratio := float64(targetTime) / float64(decisionTime)
	scale := math.Pow(ratio, 1.5)
	// While cores are free, slow links or a few slow validators delay decisions, which a smaller window would not
	// speed up. So it then aims at a longer time, in proportion, which cannot overshoot.
	scale = max(scale, unsaturatedFactor*ratio*(1-p.peers.GetLoadShare(liveness.HighLoad)/saturatedShare))
	return int(min(scale*float64(max(p.chain.GetRoot().GetHeader().UndecidedTransfers, minWindow)), float64(p.getMaxWindow()))), true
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
	window, _ := p.estimateWindow()
	maxSize := p.step.Parameters.BlockTransfers
	if p.peers.GetQuorumTime() < p.step.Timing.CatchUpTime {
		maxSize = min(maxSize, minSizeLimit/3)
	}
	return min(window-p.countUndecidedTransfers(), window*2/5, maxSize)
}
