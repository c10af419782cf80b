package propose

import (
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
	// The interval moves towards intervalShare of the time to a decision, up to maxInterval.
	intervalShare = 0.45
	maxInterval   = 400 * time.Millisecond
	// The quota for overdue transfers grows by admissionStep while blocks are decided within
	// TargetDecisionTime and shrinks by a quarter when they are not, so a backlog gets the spare capacity.
	TargetDecisionTime = 400 * time.Millisecond
	admissionStep      = 128
)

// isChainFull reports whether the preferred chain has reached a cap on undecided work. A backup allows
// for a proposer that knows of fewer decisions.
func (p *Proposer) isChainFull(rank int) bool {
	preferred, transferCount, maxCount := p.chain.ListPreferred(), 0, maxUndecidedBlocks
	for _, node := range preferred {
		transferCount += len(node.Block.Transfers)
	}
	if p.isRacing() {
		maxCount /= 4
	}
	if rank > 0 {
		maxCount, transferCount = maxCount-1, transferCount*3/2
	}
	return p.chain.GetTip().Height >= p.chain.GetHorizon() || len(preferred) >= maxCount || transferCount >= maxUndecidedTransfers
}

// setPace sets the interval and the quota that the child of parent advertises.
func (p *Proposer) setPace(header *chain.Header, parent *consensus.Node) {
	previous, decisionTime := parent.GetHeader(), p.chain.GetDecisionTime()
	if decisionTime > p.peers.GetQuorumTime() {
		decisionTime = 0 // The block waited for a quorum, and says nothing about the capacity.
	}
	minInterval, targetTime := proposer.BlockInterval, TargetDecisionTime
	if p.isRacing() {
		minInterval, targetTime = proposer.RacingInterval, 2*TargetDecisionTime
	}
	target := min(max(time.Duration(intervalShare*float64(decisionTime)), minInterval), maxInterval)
	header.IntervalMs = uint16((3*max(minInterval, time.Duration(previous.IntervalMs)*time.Millisecond) + target).Milliseconds() / 4)
	header.Admission = previous.Admission * 3 / 4
	if previous.Flags.Has(chain.FlagBacklog) && decisionTime < targetTime {
		header.Admission = min(previous.Admission+admissionStep, chain.MaxBlockTransfers)
	}
	header.Admission = max(header.Admission, 2*admissionStep)
}
