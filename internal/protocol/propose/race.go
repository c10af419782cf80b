package propose

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/snow"
)

// In a race every proposer gets every transfer, and each takes the side of a conflict that reached it
// first. Their blocks then differ in little but the conflicts, so a loser leaves nothing to propose again.

// getPosition returns the rank of this node's block at height. Racers take turns at the best one.
func (p *Proposer) getPosition(height uint64) uint32 {
	roles := p.peers.GetRoles()
	if index := slices.IndexFunc(roles.Proposers, p.peers.IsSelf); index >= 0 {
		return snow.StarvedPosition + 1 + uint32((uint64(index)+height)%uint64(len(roles.Proposers)))
	}
	return snow.StarvedPosition + 1 + uint32(len(roles.Proposers)+roles.Rank)
}

// chooseRacingParent returns the tip's parent if a rival has just opened the tip's height, and the
// tip once Snowball has settled on it. Otherwise it returns nil.
func (p *Proposer) chooseRacingParent() *consensus.Node {
	preferred, tip := p.chain.ListPreferred(), p.chain.GetTip()
	if len(preferred) == 0 {
		return tip
	}
	parent := p.chain.FindNode(tip.Block.Parent)
	switch {
	case parent.HasVotedOnChildren():
		return tip
	case (p.last == nil || p.last.Height < tip.Height) && p.step.Now < tip.ArrivedAt+proposer.BlockInterval/4:
		return parent
	default:
		return nil
	}
}

// arrivals sums up when the blocks of the latest height came. The chain forgets the losers once it has decided.
type arrivals struct {
	height                     uint64
	firstAt, totalDelay, count time.Duration
	// maxTransferCount is the size of the largest block.
	maxTransferCount int
}

func (a *arrivals) noteBlocks(held []*consensus.Node) {
	for _, node := range held {
		if node.Height > a.height {
			*a = arrivals{height: node.Height, firstAt: node.ArrivedAt}
		}
		if node.Height == a.height {
			a.totalDelay, a.count = a.totalDelay+node.ArrivedAt-a.firstAt, a.count+1
			a.maxTransferCount = max(a.maxTransferCount, len(node.Block.Transfers))
		}
	}
}

// getRacingTimes aims all racers at the same instant: one interval after the mean arrival of the
// blocks at parent's height, less the time that the others' took to get here.
func (p *Proposer) getRacingTimes(parent *consensus.Node) (busyAt, idleAt time.Duration) {
	if parent != p.chain.GetTip() {
		return 0, parent.ArrivedAt + proposer.IdleInterval
	}
	arrivedAt := parent.ArrivedAt
	if a := p.arrivals; a.height == parent.Height && a.count > 0 {
		arrivedAt = a.firstAt + a.totalDelay/a.count
	}
	startedAt := arrivedAt - min(p.peers.GetRoundTrip()/3, proposer.BlockInterval/2)
	// Validators prefer the block that comes first, so a racer whose transfers the winners keep leaving out starts early.
	workSince, hasWork := p.forwarder.GetWork()
	if interval := p.peers.GetBlockInterval(); hasWork && workSince < startedAt-interval && !parent.GetHeader().Flags.Has(chain.FlagBacklog) {
		startedAt -= interval / 3
	}
	return startedAt + p.peers.GetBlockInterval(), startedAt + proposer.IdleInterval
}

// defersSmallBlock reports whether a racer holds back its block because the latest ones had smallBlockRatio
// times as many transfers as it holds. The collectors may not count it as a racer, or not yet. Its block
// would spread fastest and win, and the rivals' transfers would wait for another height.
func (p *Proposer) defersSmallBlock(parent *consensus.Node) bool {
	const smallBlockRatio = 16
	if (p.forwarder.CountPooled()+p.forwarder.CountUnverified())*smallBlockRatio >= p.arrivals.maxTransferCount {
		return false
	}
	busyAt, _ := p.getRacingTimes(parent)
	return parent != p.chain.GetTip() || !p.step.AwaitDeadline(busyAt+p.peers.GetBlockInterval()/2)
}

// A large roster suspends its race while it is short of validators or of CPU. A quorum then needs most of
// the remaining votes, so rivals split ballot after ballot, and each costs its relay and its sync. Any roster
// suspends it during a backlog, from which the racers would fill their blocks with different transfers.
const (
	minSuspendedRoster = 100
	// The race is suspended once maxMissingShare of the roster is suspected, or of the queries unanswered.
	maxMissingShare = 0.125
)

// yieldsToBetterRacer reports whether the race is suspended, and a racer with a better position has
// proposed a child of parent or still has time to.
func (p *Proposer) yieldsToBetterRacer(parent *consensus.Node) bool {
	span := p.peers.GetSpan()
	missingShare := max(1-float64(span.LiveCount)/float64(span.Size), p.peers.GetLossShare())
	isDegraded := missingShare >= maxMissingShare || p.chain.GetDecisionTime() > proposer.GetTargetDecisionTime(p.step.Parameters)
	if span.Size >= minSuspendedRoster && isDegraded || parent.GetHeader().Flags.Has(chain.FlagBacklog) {
		p.suspendedUntil = p.step.Now + p.step.Timing.SuspensionTime
	}
	if p.step.Now >= p.suspendedUntil {
		return false
	}
	if parent != p.chain.GetTip() || p.chain.HasUncheckedChild(parent) {
		return true
	}
	busyAt, _ := p.getRacingTimes(parent)
	betterCount := p.getPosition(parent.Height+1) - snow.StarvedPosition - 1
	turnTime := proposer.RacingInterval
	if p.peers.IsSaturated() && parent.GetHeader().Flags.Has(chain.FlagBacklog) {
		turnTime += min(p.chain.GetDecisionTime(), p.step.Timing.MaxBlockInterval) // The better racer is slow too, and a rival would double the work.
	}
	return betterCount > 0 && !p.step.AwaitDeadline(busyAt+time.Duration(betterCount)*turnTime)
}
