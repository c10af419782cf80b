package propose

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/proposer"
)

// Every replacement within a term takes the same steps. A backup sends all validators a notice, on which
// they fence the proposer. It waits one round trip for the blocks that passed before the fence, and extends
// the last of them. journal/sick-proposers.md has the measurements.

// NoteChanges follows the arriving blocks, and demotes the proposers of invalid ones.
func (p *Proposer) NoteChanges(changes *consensus.Changes) {
	p.arrivals.noteBlocks(changes.Held)
	p.endOutdatedFence()
	for _, node := range changes.Held {
		if node.Block.Proposer == p.detector.incumbent {
			p.detector.heldHeight = max(p.detector.heldHeight, node.Height)
			p.throughput.addBlock(node.Block)
		}
	}
	for _, node := range changes.Rejected {
		if parent := p.chain.FindNode(node.Block.Parent); parent != nil && parent.IsAttached() && !node.HasUnknownRules() {
			p.peers.NoteInvalidBlock(&node.Block.Header)
		}
	}
}

// NoteRefutedNotice says that a notice's evidence has an invalid signature. Validators with the sender's faulty check obey it:
// they relay none of the accused's blocks and propose rivals, which makes it and its successor look late to all.
func (p *Proposer) NoteRefutedNotice() { p.excusedUntil = p.step.Now + 2*p.step.Timing.FenceTime }

// isExcused reports whether a notice for fault is void. A backup still steps in, without one, for a proposer that is really silent.
func (p *Proposer) isExcused(fault chain.BlockFlags) bool {
	return p.step.Now < p.excusedUntil && !fault.Has(chain.FlagOmitting)
}

// ReceiveNotice demotes the proposer that a backup's notice names, unless the chain has moved on since.
func (p *Proposer) ReceiveNotice(notice *chain.Header) {
	fault := peers.Unresponsive
	switch {
	case notice.Flags.Has(chain.FlagOmitting):
		fault = peers.Omitting
	case notice.Flags.Has(chain.FlagSilent):
		fault = peers.Silent
	}
	if !p.isOutdated(fault, notice.Height) && !p.isExcused(notice.Flags) {
		p.peers.Demote(notice.Successor, fault, notice.Height)
	}
}

// isOutdated reports whether the chain has moved on since a notice for fault at noticeHeight.
func (p *Proposer) isOutdated(fault peers.Fault, noticeHeight uint64) bool {
	lifetime := p.countLifetimeBlocks()
	switch fault {
	case peers.Omitting:
		lifetime *= 2
	case peers.Silent:
		lifetime = 1
	}
	height := p.chain.GetTip().Height
	if !p.fetcher.CanRelay() {
		height = p.chain.GetRoot().Height // The blocks above it may be its own, which reach nobody.
	}
	return height > noticeHeight+lifetime
}

// endOutdatedFence makes the effect of a notice independent of whether it arrived before or after the blocks that
// outdate it. Otherwise the validators that lagged would send their transfers to a backup that never proposes.
func (p *Proposer) endOutdatedFence() {
	incumbent := p.chain.GetTip().GetHeader().Successor
	if demotion, _ := p.peers.FindDemotion(incumbent); incumbent != p.step.Self.ID && p.peers.IsFenced(incumbent) && p.isOutdated(demotion.Fault, demotion.Height) {
		p.peers.EndFence(incumbent)
	}
}

// watchProposer demotes a proposer that has failed, or that is shown to omit transfers.
func (p *Proposer) watchProposer() {
	roles, accused := p.peers.GetRoles(), p.forwarder.TakeOmission()
	if len(roles.Proposers) == 0 {
		return
	}
	p.updateDetector()
	isFit := p.gates.IsFit() && p.membership.GetMode() == membership.Running && p.peers.GetLossShare() <= maxOwnLossShare && p.peers.HasQuorum()
	if isFit && slices.ContainsFunc(roles.Proposers, func(slot roster.Slot) bool { return p.peers.GetID(slot) == accused }) {
		p.sendNotice(accused, chain.FlagOmitting)
	}
	if !p.hasProposerFailed() {
		return
	}
	if p.step.Now >= p.getBlockDueTime()+p.step.Timing.MaxLateness {
		p.sendNotice(p.detector.incumbent, chain.FlagSilent)
	} else {
		p.sendNotice(p.detector.incumbent, chain.FlagUnresponsive)
	}
}

// getTakeoverTime returns when the validator of this rank proposes in place of the fenced one. That
// one itself hands over at once.
func (p *Proposer) getTakeoverTime(fenced chain.ValidatorID, rank int) time.Duration {
	demotion, _ := p.peers.FindDemotion(fenced)
	if fenced == p.step.Self.ID {
		return demotion.At
	}
	if p.ownDemotion == demotion && p.haveBetterRanksFailed() {
		rank = 1 // Nobody else would step in sooner.
	} else if p.detector.incumbent != fenced {
		rank++ // The first backup has taken the role, and has rank 0.
	}
	fenceDelay := p.peers.GetAnswerTimeout()
	if demotion.Fault == peers.Silent {
		fenceDelay = min(fenceDelay, p.getUsualTimeout()) // No block is likely to be on its way.
	}
	return max(demotion.At+fenceDelay, p.blockedAt, p.detector.promotedAt) + p.getBackupDelay(rank)
}

// confirmTurn reports whether a proposal that isDue goes ahead. One that would replace the parent's
// successor first sends a notice, unless this node's own link is in doubt.
func (p *Proposer) confirmTurn(parent *consensus.Node, isDue bool) bool {
	previous := parent.GetHeader().Successor
	demotion, _ := p.peers.FindDemotion(previous)
	switch {
	case !isDue:
		return false
	case p.isRacing():
		p.makeRoomAmongRacers(parent)
		return true
	case previous == p.step.Self.ID:
		return !p.peers.IsFenced(previous) || p.findResignation(parent) != nil
	case demotion.Fault == peers.Invalid || !p.isConnected():
		return true
	default:
		return !p.sendNotice(previous, chain.FlagSilent)
	}
}

// makeRoomAmongRacers demotes a racer as a backup steps in: one that has missed an acknowledgement or, at
// the second height in a row that needs a backup, the first.
func (p *Proposer) makeRoomAmongRacers(parent *consensus.Node) {
	roles := p.peers.GetRoles()
	if roles.Rank == 0 || !p.isConnected() {
		return
	}
	index := slices.IndexFunc(roles.Proposers, func(slot roster.Slot) bool { return p.peers.HasMissedAck(p.peers.GetID(slot)) })
	if index >= 0 || parent == p.last || p.isBlockOfBackup(parent) {
		p.sendNotice(p.peers.GetID(roles.Proposers[max(index, 0)]), chain.FlagSilent)
	}
}

// isBlockOfBackup reports whether a backup of the child's term proposed parent.
func (p *Proposer) isBlockOfBackup(parent *consensus.Node) bool {
	return (parent.Height+1)%proposer.GetTermLength(p.step.Parameters) != 0 &&
		slices.ContainsFunc(p.peers.GetRoles().Backups, func(slot roster.Slot) bool { return p.peers.GetID(slot) == parent.GetHeader().Proposer })
}

// findEvidence returns the transfer on which a notice for fault rests, if it rests on one. A proposer that
// acknowledges owes a block at once only for a valid transfer.
func (p *Proposer) findEvidence(fault chain.BlockFlags) []chain.Transfer {
	switch {
	case fault == chain.FlagOmitting:
		return []chain.Transfer{p.forwarder.GetOmissionEvidence()}
	case fault == chain.FlagSilent && !p.peers.HasMissedAck(p.detector.incumbent) && p.step.Now < p.getProbeDeadline():
		return p.forwarder.FindWorkEvidence()
	}
	return nil
}

// sendNotice tells every validator, accused first, that accused is demoted. It reports whether that is news.
func (p *Proposer) sendNotice(accused chain.ValidatorID, fault chain.BlockFlags) (isSent bool) {
	previous, isDemoted := p.peers.FindDemotion(accused)
	if p.peers.IsFenced(accused) || p.isExcused(fault) || isDemoted && p.step.Parameters.ShortTerms && fault != chain.FlagSilent {
		return false
	}
	notice := chain.NewBlock(chain.Header{
		Format: chain.CurrentFormat, Rules: chain.Rules2, Height: p.chain.GetTip().Height, Epoch: p.step.Epoch, Proposer: p.step.Self.ID, Process: p.step.Process,
		Flags: chain.FlagNotice | fault, Successor: accused,
	}, nil, p.findEvidence(fault))
	p.ReceiveNotice(&notice.Header)
	if demotion, _ := p.peers.FindDemotion(accused); demotion == previous {
		return false
	}
	p.ownDemotion, _ = p.peers.FindDemotion(accused)
	p.step.SendBlock(accused, message.BlockPrefix{}, notice)
	p.fetcher.Publish(notice)
	p.step.WakeAt(p.step.Now)
	return true
}
