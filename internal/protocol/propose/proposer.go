// Package propose builds a validator's blocks, and passes the proposer's role on.
//
// A sole proposer marks its block as owned if the parent names its process, so that validators lock it
// at once. It names its successor at the end of a term, or when a backup demotes it. A backup's first
// block, and every block of a race, is not owned and needs a ballot of votes.
package propose

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/fetch"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/readiness"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
	"rowena.example/snownet/internal/protocol/verification"
)

// Proposer decides when this node proposes, and what.
type Proposer struct {
	step       *step.Context
	chain      *consensus.Chain
	peers      *peers.View
	gates      *readiness.Gates
	fetcher    *fetch.Fetcher
	verifier   *verification.Verifier
	forwarder  *forward.Forwarder
	membership *membership.Membership

	// last is this node's latest block.
	last *consensus.Node
	// ownedHeight is the greatest height at which this process has marked a block as owned. It marks
	// at most one child of any parent, even if that child was invalid or lost.
	ownedHeight uint64
	// blockedAt is the last time at which no validator could have proposed.
	blockedAt time.Duration
	// offers has the latest offer of each peer.
	offers   []offer
	detector detector
	// ownDemotion is that of the last notice that this node sent.
	ownDemotion peers.Demotion
	// Until excusedUntil, lateness demotes nobody.
	excusedUntil time.Duration
	arrivals     arrivals
	throughput   throughput
	// Until suspendedUntil, the racers take turns.
	suspendedUntil time.Duration
	// average is that of the decisions up to averagedHeight, or zero.
	average        decisionSample
	averagedHeight uint64
}

// Parts are what a Proposer reads and draws on.
type Parts struct {
	Chain      *consensus.Chain
	Peers      *peers.View
	Gates      *readiness.Gates
	Fetcher    *fetch.Fetcher
	Verifier   *verification.Verifier
	Forwarder  *forward.Forwarder
	Membership *membership.Membership
}

// New returns a Proposer that has proposed nothing.
func New(context *step.Context, parts Parts) *Proposer {
	return &Proposer{
		step: context, chain: parts.Chain, peers: parts.Peers, gates: parts.Gates,
		fetcher: parts.Fetcher, verifier: parts.Verifier, forwarder: parts.Forwarder, membership: parts.Membership,
	}
}

func (p *Proposer) isRacing() bool { return p.step.Parameters.Proposers > 1 }

// ownsChildOf reports whether this process may mark a child of parent as owned.
func (p *Proposer) ownsChildOf(parent *consensus.Node) bool {
	header := parent.GetHeader()
	return header.Successor == p.step.Self.ID && header.SuccessorProcess == p.step.Process && parent.Height >= p.ownedHeight
}

// Step proposes if this node's turn has come.
func (p *Proposer) Step() {
	p.updateAverage()
	p.watchProposer()
	roles, tip := p.peers.GetRoles(), p.chain.GetTip()
	if peers.IsOnStandby(roles) {
		p.chain.MarkUrgent(tip.Height) // The pace of proposals follows this node's decisions.
	}
	parent, isDue := p.chooseParent()
	if !isDue {
		p.forwarder.CancelSelection()
	} else {
		p.proposeBlock(parent)
	}
	var nextHeight uint64
	if p.last != nil && p.last.Height > tip.Height {
		tip = p.last
	}
	if roles.Rank == 0 && (p.isRacing() || p.ownsChildOf(tip)) {
		nextHeight = tip.Height + 1
	}
	p.forwarder.PromiseHeight(nextHeight)
}

// chooseParent returns the block to extend, if a proposal is due.
func (p *Proposer) chooseParent() (parent *consensus.Node, isDue bool) {
	rank, tip := p.peers.GetRoles().Rank, p.chain.GetTip()
	if p.isRacing() && rank == 0 {
		parent = p.chooseRacingParent()
	} else if !p.chain.HasUncheckedChild(tip) && !p.fetcher.ExpectsChild(tip) {
		parent = tip // A child that is on its way is not raced.
	}
	// A tip with a locked child is the tip only until that child has been fetched.
	if !p.peers.HasQuorum() || !p.gates.IsFit() || p.isChainFull(rank) || p.isResuming() || tip.HasLockedChild() {
		p.blockedAt = p.step.Now
		return nil, false
	}
	if parent == nil || rank < 0 || p.last != nil && p.last.Block.Parent == parent.ID && p.chain.FindNode(p.last.ID) != nil {
		return nil, false
	}
	if p.isRacing() && rank == 0 && (p.yieldsToBetterRacer(parent) || p.defersSmallBlock(parent)) {
		return nil, false
	}
	_, hasWork := p.forwarder.GetWork()
	busyAt, idleAt := p.getProposalTimes(parent, rank)
	hasWork = hasWork || p.chain.AwaitsRosterChange(parent) || rank == 0 && (p.membership.HasNewRequest() || p.findResignation(parent) != nil)
	isDue = hasWork && p.step.AwaitDeadline(busyAt) || p.step.AwaitDeadline(idleAt)
	return parent, p.confirmTurn(parent, isDue)
}

// getProposalTimes returns when the node may extend parent if it has work, and if it has none.
func (p *Proposer) getProposalTimes(parent *consensus.Node, rank int) (busyAt, idleAt time.Duration) {
	interval := p.peers.GetBlockInterval()
	switch previous := parent.GetHeader().Successor; {
	case p.peers.IsFenced(previous):
		takeoverAt := p.getTakeoverTime(previous, rank)
		return takeoverAt, takeoverAt
	case rank > 0 && p.isTurnToStepIn():
		return 0, parent.ArrivedAt + proposer.IdleInterval
	case rank > 0:
		return never, never
	case p.isRacing():
		return p.getRacingTimes(parent)
	case previous != 0 && previous != p.step.Self.ID:
		// The proposer is suspected. After a stall it may only be among the last to be heard again, and under load be busy.
		dueAt := max(parent.ArrivedAt+interval, p.step.Now-p.peers.GetQuorumTime(), p.blockedAt) + p.getDeliveryTimeout() + p.getBackupDelay(0)
		return dueAt, max(dueAt, parent.ArrivedAt+proposer.IdleInterval)
	case parent != p.last:
		interval /= 2 // The parent took about the rest to get here.
	}
	return parent.ArrivedAt + interval, parent.ArrivedAt + proposer.IdleInterval
}

func (p *Proposer) proposeBlock(parent *consensus.Node) {
	snapshotHash, isKnown := p.chain.GetSnapshotHash(parent.Height+1, chain.Rules2)
	if !isKnown {
		return
	}
	header := chain.Header{
		Proposer: p.step.Self.ID, Process: p.step.Process, Position: p.getPosition(parent.Height + 1), SnapshotHash: snapshotHash,
		TimeMs: p.step.ReadWallClock().UnixMilli(), IntervalMs: p.getIntervalMs(parent),
	}
	sizeLimit := p.getSizeLimit()
	if !p.isRacing() && !p.ownsChildOf(parent) {
		sizeLimit = min(sizeLimit, minSizeLimit) // A takeover's first block needs a ballot, and must arrive before the next backup's turn.
	}
	selection, isReady := p.forwarder.SelectTransfers(parent, min(p.getTargetSize(), sizeLimit), sizeLimit)
	if !isReady {
		return
	}
	header.UndecidedTransfers = uint32(p.countUndecidedTransfers() + selection.TransferCount)
	changes := p.membership.SelectChanges(parent)
	if header.Flags = selection.Flags; selection.IsStarved {
		header.Position = snow.StarvedPosition
	}
	if !p.isRacing() {
		p.setSuccession(&header, parent)
		p.setAvoidedRanks(&header, parent)
	}
	block, result, waiting := p.chain.GetState().BuildFromBatches(parent.Result, header, changes, selection.Batches, selection.Loose)
	if p.forwarder.NoteProposal(selection, block, waiting); block == nil {
		return
	}
	isIdle := len(block.Transfers)+len(block.Changes) == 0 && !p.chain.AwaitsRosterChange(parent) && p.findResignation(parent) == nil
	if _, idleAt := p.getProposalTimes(parent, p.peers.GetRoles().Rank); isIdle && !p.step.AwaitDeadline(idleAt) {
		return
	}
	node := p.chain.HoldOwnBlock(result)
	if node == nil {
		return
	}
	if block.Flags.Has(chain.FlagOwned) {
		p.ownedHeight = block.Height
	}
	p.last = node
	p.step.Counters.ProposedBlocks++
	if block.Successor != 0 && block.Successor != p.step.Self.ID {
		p.step.SendBlock(block.Successor, message.BlockPrefix{}, block)
	}
	p.fetcher.Publish(block)
	p.step.WakeAt(p.step.Now)
}
