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
const (
	// The probes feed a cumulative-sum test. A failure adds 1 to the suspicion, and every probe subtracts
	// toleratedFailureShare and the node's own loss share. Three failures in a row exceed maxSuspicion.
	toleratedFailureShare, maxSuspicion = 0.2, 2
	// A probe may take probeTransferTime longer for each transfer of the last block, since the proposer is that much busier.
	probeTransferTime = 200 * time.Microsecond
	// minSilenceTimeout is how late a block must be before a backup steps in.
	minSilenceTimeout = 100 * time.Millisecond
	// A node that loses over maxOwnLossShare of its own queries takes itself to be at fault.
	maxOwnLossShare = 0.45
	// Such a node steps in unfitDelay later than it would, by when it knows whether it has a quorum.
	unfitDelay = time.Second
	// For overloadMemory after a sign of overload or of a stall, the proposer gets overloadFactor times as long.
	overloadMemory, overloadFactor = 2 * time.Second, 3
	// Under overload, lateness alone demotes no proposer within demotionInterval of another.
	demotionInterval = 6 * time.Second
)

// probe is an offer that has not yet shown the proposer to be healthy. It succeeds once it is acknowledged
// and the proposer's latest block as of then has arrived, which tests the core, datagrams and streams alike.
type probe struct {
	stamp  uint64
	sentAt time.Duration
	// nextHeight is that of the acknowledgement, or 0.
	nextHeight uint64
}

// watch is what a backup knows about the proposer.
type watch struct {
	incumbent chain.ValidatorID
	// These describe the incumbent's latest block here, verified or not.
	heldHeight        uint64
	heldTransferCount int
	// offeredTip is the tip of the last offer.
	offeredTip chain.Hash
	// probes are those without a result. The last probe was sent at probedAt.
	probes    []probe
	probedAt  time.Duration
	suspicion float64
	// successor is the one that the last committed block names.
	successor       chain.ValidatorID
	overloadedUntil time.Duration
	// ownDemotion is that of the last notice that this node sent.
	ownDemotion peers.Demotion
}

// NoteAck records an acknowledgement, which may be that of an offer.
func (p *Proposer) NoteAck(ack message.Ack) {
	if index := slices.IndexFunc(p.watch.probes, func(sent probe) bool { return sent.stamp == ack.Stamp }); index >= 0 {
		p.watch.probes[index].nextHeight = ack.NextHeight
	}
}

// NoteChanges follows the arriving blocks. It demotes the proposers of invalid blocks, and those that were replaced without a notice.
func (p *Proposer) NoteChanges(changes *consensus.Changes) {
	p.arrivals.noteBlocks(changes.Held)
	for _, node := range changes.Held {
		if node.Block.Proposer == p.watch.incumbent {
			p.watch.heldHeight, p.watch.heldTransferCount = node.Height, len(node.Block.Transfers)
		}
		if node.Block.Flags.Has(chain.FlagBacklog) || len(node.Block.Transfers) >= minSizeLimit/2 {
			p.watch.overloadedUntil = p.step.Now + overloadMemory
		}
	}
	for _, node := range changes.Rejected {
		if parent := p.chain.FindNode(node.Block.Parent); parent != nil && parent.IsAttached() && !node.HasUnknownRules() {
			p.peers.NoteInvalidBlock(&node.Block.Header)
		}
	}
	for _, node := range changes.Committed {
		if _, isDemoted := p.peers.FindDemotion(p.watch.successor); !isDemoted && node.Block.Proposer != p.watch.successor && p.gates.IsFit() {
			p.peers.Demote(p.watch.successor, peers.Silent, node.Height)
		}
		p.watch.successor = node.Block.Successor
	}
}

// ReceiveNotice demotes the proposer that a backup's notice names, unless the chain has moved on since.
func (p *Proposer) ReceiveNotice(notice *chain.Header) {
	fault, lifetime := peers.Unresponsive, uint64(offerLifetime)
	switch {
	case notice.Flags.Has(chain.FlagOmitting):
		fault, lifetime = peers.Omitting, 2*offerLifetime
	case notice.Flags.Has(chain.FlagSilent):
		fault, lifetime = peers.Silent, 1
	}
	height := p.chain.GetTip().Height
	if !p.fetcher.CanRelay() {
		height = p.chain.GetRoot().Height // The blocks above it may be its own, which reach nobody.
	}
	if notice.Height+lifetime >= height {
		p.peers.Demote(notice.Successor, fault, notice.Height)
	}
}

// watchProposer probes the proposer, and demotes it if it omits transfers or fails the probes.
func (p *Proposer) watchProposer() {
	w, roles, tip, accused := &p.watch, p.peers.GetRoles(), p.chain.GetTip(), p.forwarder.TakeOmission()
	if len(roles.Proposers) == 0 {
		return
	}
	if incumbent := p.peers.GetID(roles.Proposers[0]); incumbent != w.incumbent {
		w.incumbent, w.heldHeight, w.probes, w.suspicion = incumbent, 0, nil, 0
		if roles.Rank > 0 && incumbent != tip.GetHeader().Successor {
			p.blockedAt = p.step.Now // The new proposer gets its full time before a backup steps in.
		}
	}
	if !p.peers.HasQuorum() {
		w.overloadedUntil = p.step.Now + overloadMemory
	}
	isCandidate := peers.IsOnStandby(roles) || peers.IsOnStandby(p.peers.GetNextRoles()) || slices.ContainsFunc(roles.Backups, p.peers.IsSelf) && p.isInDoubt()
	isFit := p.gates.IsFit() && p.membership.GetMode() == membership.Running && p.peers.GetLossShare() <= maxOwnLossShare && p.peers.HasQuorum()
	if isFit && slices.ContainsFunc(roles.Proposers, func(slot roster.Slot) bool { return p.peers.GetID(slot) == accused }) {
		p.sendNotice(accused, chain.FlagOmitting)
	}
	if p.isRacing() || roles.Rank == 0 || !isCandidate || !isFit {
		w.probes, w.suspicion = nil, 0
		return
	}
	p.probeProposer()
	if w.suspicion > maxSuspicion && p.isConnected() && !p.isDemotionLimited() {
		p.sendNotice(w.incumbent, chain.FlagUnresponsive)
	}
}

// isInDoubt reports whether the proposer has missed an acknowledgement, or its next block is late under
// load. The first backups may be sick too, so the others then probe as well.
func (p *Proposer) isInDoubt() bool {
	w, tip := &p.watch, p.chain.GetTip()
	isLate := tip.Block != nil && len(tip.Block.Transfers) > 0 && p.step.Now > tip.ArrivedAt+3*p.peers.GetBlockInterval()/2
	return isLate || len(w.probes) > 0 || w.suspicion > 0 || p.peers.HasMissedAck(w.incumbent)
}

// probeProposer offers after each block, and in each block interval while the proposer is in doubt.
func (p *Proposer) probeProposer() {
	w, tip := &p.watch, p.chain.GetTip()
	w.probes = slices.DeleteFunc(w.probes, func(sent probe) bool {
		hasSucceeded := sent.nextHeight != 0 && sent.nextHeight <= max(tip.Height, w.heldHeight)+1
		if !hasSucceeded && !p.step.AwaitDeadline(sent.sentAt+p.getProbeTimeout()+time.Duration(w.heldTransferCount)*probeTransferTime) {
			return false
		}
		if !hasSucceeded {
			w.suspicion++
		}
		w.suspicion = min(max(w.suspicion-toleratedFailureShare-p.peers.GetLossShare(), 0), 2*maxSuspicion)
		return true
	})
	if w.offeredTip == tip.ID && len(w.probes) == 0 && w.suspicion == 0 || !p.step.AwaitDeadline(w.probedAt+proposer.BlockInterval) {
		return
	}
	sent := probe{stamp: p.step.NewStamp(), sentAt: p.step.Now}
	w.offeredTip, w.probedAt, w.probes = tip.ID, p.step.Now, append(w.probes, sent)
	p.step.SendPacket(w.incumbent, message.KindOffer, message.Offer{Stamp: sent.stamp, Process: p.step.Process, TipHeight: tip.Height}.AppendEncoded)
}

// getProbeTimeout does not depend on the block interval or on acknowledgements, which a sick proposer stretches.
func (p *Proposer) getProbeTimeout() time.Duration {
	return p.allowForOverload(2*p.peers.GetUsualRoundTrip() + proposer.BlockInterval)
}

func (p *Proposer) allowForOverload(timeout time.Duration) time.Duration {
	if p.step.Now < p.watch.overloadedUntil {
		return overloadFactor * timeout
	}
	return timeout
}

// isDemotionLimited reports whether the network is overloaded and has lately demoted a proposer.
func (p *Proposer) isDemotionLimited() bool {
	return p.step.Now < p.watch.overloadedUntil && slices.ContainsFunc(p.peers.ListDemotions(), func(demotion peers.Demotion) bool {
		return p.step.Now-demotion.At < demotionInterval
	})
}

// getSilenceTimeout returns how late a block must be before the first backup steps in. A proposer that
// acknowledges is alive, and gets longer.
func (p *Proposer) getSilenceTimeout() time.Duration {
	w, timeout := &p.watch, max(minSilenceTimeout, p.peers.GetAnswerTimeout())
	if isSilent := len(w.probes) > 0 && p.step.AwaitDeadline(w.probes[0].sentAt+timeout) || p.peers.HasMissedAck(w.incumbent); !isSilent {
		return p.getProbeTimeout() + p.getUnfitDelay()
	}
	return p.allowForOverload(timeout) + p.getUnfitDelay()
}

// getUnfitDelay returns how much longer a backup waits because its own link or core is in doubt.
func (p *Proposer) getUnfitDelay() time.Duration {
	if p.isConnected() && p.fetcher.CanRelay() {
		return 0
	}
	return unfitDelay
}

// isConnected reports whether the node's peers have lately answered it: since the tip's child was due, if it is.
func (p *Proposer) isConnected() bool {
	since := p.step.Now - 2*p.getProbeTimeout()
	if dueAt := p.chain.GetTip().ArrivedAt + proposer.BlockInterval; dueAt+minSilenceTimeout <= p.step.Now {
		since = max(since, dueAt)
	}
	return p.peers.GetLossShare() <= maxOwnLossShare && p.peers.IsConnected(since)
}

// getTakeoverTime returns when the validator of this rank proposes in place of the fenced one. That
// one itself hands over at once.
func (p *Proposer) getTakeoverTime(fenced chain.ValidatorID, rank int) time.Duration {
	demotion, _ := p.peers.FindDemotion(fenced)
	if fenced == p.step.Self.ID {
		return demotion.At
	}
	if p.watch.ownDemotion == demotion && p.haveBetterRanksFailed() {
		rank = 1 // The node has waited for its rank before it sent the notice.
	}
	return max(demotion.At+p.peers.GetAnswerTimeout(), p.blockedAt) + proposer.GetBackupDelay(max(rank, 1)) + p.getUnfitDelay()
}

// haveBetterRanksFailed reports whether the proposer and every backup that precedes this node have missed an acknowledgement.
// The validators behind the backups get no transfers, so none of them would step in sooner.
func (p *Proposer) haveBetterRanksFailed() bool {
	roles := p.peers.GetRoles()
	return p.peers.HasMissedAck(p.watch.incumbent) && !slices.ContainsFunc(roles.Backups[:min(max(roles.Rank-1, 0), len(roles.Backups))], func(slot roster.Slot) bool {
		return !p.peers.HasMissedAck(p.peers.GetID(slot))
	})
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
	if roles.Rank == 0 || !p.isConnected() || p.isDemotionLimited() {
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
	case fault == chain.FlagSilent && !p.peers.HasMissedAck(p.watch.incumbent):
		return p.forwarder.FindWorkEvidence()
	}
	return nil
}

// sendNotice tells every validator, accused first, that accused is demoted. It reports whether that is news.
func (p *Proposer) sendNotice(accused chain.ValidatorID, fault chain.BlockFlags) (isSent bool) {
	previous, isDemoted := p.peers.FindDemotion(accused)
	if p.peers.IsFenced(accused) || isDemoted && p.step.Parameters.ShortTerms && fault != chain.FlagSilent {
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
	p.watch.ownDemotion, _ = p.peers.FindDemotion(accused)
	p.step.SendBlock(accused, message.BlockPrefix{}, notice)
	p.fetcher.Publish(notice)
	p.step.WakeAt(p.step.Now)
	return true
}
