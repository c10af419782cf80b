package propose

import (
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/proposer"
)

// The failure detector has one variable, the proposer's lateness. It grows while any of three deadlines has
// passed, and decays otherwise:
//
//   - the acknowledgement of a probe, which tests the proposer's core and its datagrams;
//   - the arrival of the latest block as of that acknowledgement, which tests its streams;
//   - the arrival of the next block.
//
// The proposer has failed once its lateness exceeds Timing.MaxLateness, which is about the cost of replacing it.
// A proof of a fault, such as an invalid block or an omitted transfer, needs no lateness. journal/failure-detector.md
// has the measurements.
const (
	// latenessDecay is the rate at which lateness decays, so a proposer may be late for a fifth of the time.
	// The share of its own queries that the node loses is added.
	latenessDecay = 0.25
	// loadFactor is the ratio of a block's time from the proposer to here, to its time from here to its execution. Its
	// proposer and each relay are about as busy as this node.
	loadFactor = 4
	// During a backlog the next block may be backlogFactor times as large as the tip.
	backlogFactor = 3
	// A block with minSteadyTransfers is likely to be followed by work within the block interval.
	minSteadyTransfers = 4
	// A node that loses over maxOwnLossShare of its own queries takes itself to be at fault.
	maxOwnLossShare = 0.45
	never           = time.Duration(math.MaxInt64)
)

// probe is an offer that has not yet shown its receiver to be healthy.
type probe struct {
	to     chain.ValidatorID
	stamp  uint64
	sentAt time.Duration
	// nextHeight is that of the acknowledgement, or 0.
	nextHeight uint64
}

// detector is what a validator knows about the proposer.
type detector struct {
	incumbent chain.ValidatorID
	// heldHeight is that of the incumbent's latest block here, verified or not.
	heldHeight uint64
	// tip is the chain's as of updatedAt, and offeredTip that of the last offer.
	tip, offeredTip chain.Hash
	// probes went to the incumbent, the last at probedAt, and backupProbes to the backups. Both are oldest first.
	probes, backupProbes      []probe
	probedAt, backupsProbedAt time.Duration

	lateness, updatedAt time.Duration
	// silence is for how long the incumbent has left every probe unacknowledged.
	silence time.Duration
	// ownLateness is that of the node's own blocks while it proposes.
	ownLateness time.Duration
	// handedOverAt is when a proposer last handed over within a term, and promotedAt when the incumbent replaced a failed one.
	handedOverAt, promotedAt time.Duration
	// loadDelay is the largest recent delay by which load has slowed this node's blocks, as of updatedAt.
	loadDelay time.Duration
}

// NoteAck records an acknowledgement, which may be that of a probe.
func (p *Proposer) NoteAck(ack message.Ack) {
	d := &p.detector
	isAcknowledged := func(sent probe) bool { return sent.stamp == ack.Stamp }
	d.backupProbes = slices.DeleteFunc(d.backupProbes, isAcknowledged)
	if index := slices.IndexFunc(d.probes, isAcknowledged); index >= 0 {
		d.probes[index].nextHeight, d.silence = ack.NextHeight, 0
	}
}

// updateDetector probes the proposer, and updates its lateness.
func (p *Proposer) updateDetector() {
	d, roles, tip, timing := &p.detector, p.peers.GetRoles(), p.chain.GetTip(), &p.step.Timing
	// A node that was not running cannot tell when its inputs arrived.
	elapsed := min(p.step.Now-d.updatedAt, timing.ProbeInterval/2)
	p.updateLoadDelay()
	if incumbent := p.peers.GetID(roles.Proposers[0]); incumbent != d.incumbent {
		d.incumbent, d.heldHeight, d.probes, d.silence, d.ownLateness = incumbent, 0, nil, 0, 0
		if header := tip.GetHeader(); (tip.Height+1)%proposer.GetTermLength(p.step.Parameters) > 1 && incumbent == header.Successor && incumbent != header.Proposer {
			p.throughput.addHandover(p.step.Now - d.handedOverAt)
			d.handedOverAt = p.step.Now
		}
		// One that takes the place of a suspect gets its full time, unless it has failed a probe too.
		if incumbent == tip.GetHeader().Successor {
			d.lateness = 0
		} else if roles.Rank > 0 && !p.peers.HasMissedAck(incumbent) {
			d.lateness, d.promotedAt = 0, p.step.Now
		}
	}
	p.updateOwnLateness()
	if d.updatedAt = p.step.Now; d.tip != tip.ID {
		d.tip, d.silence, d.lateness = tip.ID, 0, min(d.lateness, p.getMaxLateness()) // The backups' turns begin again at each height.
	}
	if roles.Rank <= 0 || !p.gates.IsFit() || !p.peers.HasQuorum() {
		d.probes, d.backupProbes, d.silence, d.lateness = nil, nil, 0, 0
		return
	}
	p.updateSilence(elapsed)
	p.probeProposer()
	p.probeBackups()
	deadline := min(p.getProbeDeadline(), p.getBlockDeadline())
	d.lateness = accumulateLateness(d.lateness, elapsed, p.step.Now-deadline, latenessDecay+p.peers.GetLossShare())
	if p.step.AwaitDeadline(deadline) {
		p.step.WakeAt(p.step.Now + timing.ProbeInterval/4)
	}
}

// updateSilence shortens the wait for a proposer from which neither an acknowledgement nor a block comes. The
// timeout of one probe allows for a busy core, but that acknowledges some.
func (p *Proposer) updateSilence(elapsed time.Duration) {
	d := &p.detector
	if !slices.ContainsFunc(d.probes, func(sent probe) bool { return sent.nextHeight == 0 }) || p.hasBacklog() || p.isRacing() {
		d.silence = 0
		return
	}
	d.silence += elapsed
	if p.step.WakeAt(p.step.Now + p.step.Timing.ProbeInterval/4); d.silence > p.getUsualTimeout()+p.getMaxLateness() {
		d.lateness = max(d.lateness, p.getMaxLateness())
	}
}

// getUsualTimeout returns the time in which most peers answer.
func (p *Proposer) getUsualTimeout() time.Duration {
	return p.peers.GetUsualRoundTrip() + p.step.Timing.TimeoutMargin
}

// hasSteadyLoad reports whether the tip is likely to be followed by work within the block interval.
func (p *Proposer) hasSteadyLoad() bool {
	tip := p.chain.GetTip()
	return tip.Block != nil && len(tip.Block.Transfers) >= minSteadyTransfers
}

// updateOwnLateness applies the deadline for the next block to a node that proposes it.
func (p *Proposer) updateOwnLateness() {
	d, tip := &p.detector, p.chain.GetTip()
	if p.peers.GetRoles().Rank != 0 || p.blockedAt == d.updatedAt {
		return // No validator could have proposed.
	}
	dueAt := p.getBlockDueTime()
	// Transfers that have waited in the sockets of a stalled process look new. So under a steady load the node must
	// at least run when its block is due.
	if steadyAt := max(tip.ArrivedAt, p.blockedAt) + p.peers.GetBlockInterval(); p.hasSteadyLoad() && d.updatedAt < steadyAt && p.step.AwaitDeadline(steadyAt) {
		dueAt = min(dueAt, steadyAt)
	}
	if previous := tip.GetHeader().Successor; p.peers.IsFenced(previous) {
		dueAt = max(dueAt, p.getTakeoverTime(previous, 0)) // A needless handover would move the whole backlog again.
	}
	d.ownLateness = accumulateLateness(d.ownLateness, p.step.Now-d.updatedAt, p.step.Now-dueAt-p.step.Timing.TimeoutMargin, latenessDecay)
}

// accumulateLateness returns lateness after elapsed more time, at whose end a deadline has passed by overdueTime.
func accumulateLateness(lateness, elapsed, overdueTime time.Duration, decay float64) time.Duration {
	if overdueTime >= 0 {
		return lateness + min(elapsed, overdueTime)
	}
	return max(lateness-time.Duration(decay*float64(elapsed)), 0)
}

// updateLoadDelay measures what load adds to a block's way through this node, from its bytes and its verification. A degraded proposer can stretch neither.
func (p *Proposer) updateLoadDelay() {
	d, tip, timing := &p.detector, p.chain.GetTip(), &p.step.Timing
	d.loadDelay = time.Duration(float64(d.loadDelay) * math.Exp2(-float64(p.step.Now-d.updatedAt)/float64(timing.LoadHalfLife)))
	switch {
	case !p.peers.HasQuorum():
		d.loadDelay = timing.MaxLoadDelay / 2 // A backlog will follow.
	case tip.ID != d.tip && p.gates.IsFit():
		var byteTime time.Duration
		if tip.Block != nil {
			byteTime = time.Duration(len(tip.Block.Bytes())) * timing.GraceByteTime
		}
		if p.hasBacklog() {
			byteTime *= backlogFactor
		}
		if p.peers.IsSaturated() {
			// A backup is less loaded than the relays, whose delay shows in the time to a quorum.
			d.loadDelay = max(d.loadDelay, p.chain.GetDecisionTime())
		}
		d.loadDelay = min(max(d.loadDelay, loadFactor*p.chain.GetVerifyTime(tip), byteTime), timing.MaxLoadDelay)
	}
}

// hasBacklog reports whether the tip has left transfers out, or is a takeover's, which follows a gap.
func (p *Proposer) hasBacklog() bool {
	flags := p.chain.GetTip().GetHeader().Flags
	return flags.Has(chain.FlagBacklog) || !p.isRacing() && !flags.Has(chain.FlagOwned)
}

// getDeliveryTimeout returns how long a block may take from the proposer to this node. It depends on neither
// the block interval nor acknowledgements, which a degraded proposer stretches.
func (p *Proposer) getDeliveryTimeout() time.Duration {
	return 2*p.peers.GetUsualRoundTrip() + p.step.Timing.TimeoutMargin + p.detector.loadDelay
}

// getAckTimeout returns how long the proposer's acknowledgement may take.
func (p *Proposer) getAckTimeout() time.Duration {
	timeout := min(p.peers.GetAckTimeout(false), p.getDeliveryTimeout())
	if p.hasBacklog() && p.peers.GetQuorumTime() > p.step.Timing.LoadHalfLife {
		timeout += p.detector.loadDelay / 2 // The resent transfers queue before the probe.
	}
	return timeout
}

// getProbeDeadline returns the first time at which an open probe is overdue, or never.
func (p *Proposer) getProbeDeadline() time.Duration {
	deadline := never
	for _, sent := range p.detector.probes {
		deadline = min(deadline, p.getDeadlineOf(sent))
	}
	return deadline
}

func (p *Proposer) getDeadlineOf(sent probe) time.Duration {
	if sent.nextHeight == 0 {
		return sent.sentAt + p.getAckTimeout()
	}
	return sent.sentAt + p.getDeliveryTimeout()
}

// getBlockDueTime returns when the proposer should have proposed a child of the tip.
func (p *Proposer) getBlockDueTime() time.Duration {
	tip, interval := p.chain.GetTip(), p.peers.GetBlockInterval()
	readyAt := max(p.blockedAt, p.detector.promotedAt)
	dueAt := max(tip.ArrivedAt+proposer.IdleInterval, readyAt)
	if workSince, hasWork := p.forwarder.GetWork(); hasWork || p.chain.AwaitsRosterChange(tip) {
		progressAt := tip.ArrivedAt
		if p.isIdleBehindFailedRanks() {
			progressAt = 0 // A proposer that receives nothing still sends empty blocks.
		}
		dueAt = min(dueAt, max(progressAt+interval, readyAt+interval, workSince))
	}
	return dueAt
}

// getBlockDeadline returns when a child of the tip is overdue, or never if one is being verified.
func (p *Proposer) getBlockDeadline() time.Duration {
	if p.chain.HasUncheckedChild(p.chain.GetTip()) {
		return never
	}
	if p.peers.HasMissedAck(p.detector.incumbent) {
		return p.getBlockDueTime() + p.getAckTimeout()
	}
	dueAt := p.getBlockDueTime()
	if workSince, hasWork := p.forwarder.GetWork(); hasWork {
		dueAt = max(dueAt, min(p.verifier.GetWaitEnd(workSince), p.chain.GetTip().ArrivedAt+proposer.IdleInterval))
	}
	return dueAt + p.getDeliveryTimeout()
}

// isBlockInDoubt reports whether the proposer has been late, or only a wait for verdicts excuses it. It may be the late verifier itself.
func (p *Proposer) isBlockInDoubt() bool {
	return p.detector.lateness > 0 || p.verifier.IsOverBudget() && p.step.AwaitDeadline(p.getBlockDueTime()+p.getDeliveryTimeout())
}

// isWatching reports whether the node probes the proposer. The first backups do so always. Those may be degraded
// too, so the others join them while the proposer is suspected.
func (p *Proposer) isWatching() bool {
	d, roles, tip := &p.detector, p.peers.GetRoles(), p.chain.GetTip()
	if p.isRacing() || p.membership.GetMode() != membership.Running || p.peers.GetLossShare() > maxOwnLossShare {
		return false
	}
	isBlockLate := tip.Block != nil && len(tip.Block.Transfers) > 0 && p.step.Now > tip.ArrivedAt+p.peers.GetBlockInterval()+p.step.Timing.ProbeInterval/2
	isSuspected := isBlockLate || len(d.probes) > 0 || p.isBlockInDoubt() || p.peers.HasMissedAck(d.incumbent)
	return peers.IsOnStandby(roles) || peers.IsOnStandby(p.peers.GetNextRoles()) || isSuspected && slices.ContainsFunc(roles.Backups, p.peers.IsSelf)
}

// probeProposer offers after a new block, and in each ProbeInterval under load or while the proposer is suspected.
func (p *Proposer) probeProposer() {
	d, tip := &p.detector, p.chain.GetTip()
	d.probes = slices.DeleteFunc(d.probes, func(sent probe) bool {
		hasSucceeded := sent.nextHeight != 0 && sent.nextHeight <= max(tip.Height, d.heldHeight)+1
		return hasSucceeded || p.step.Now > p.getDeadlineOf(sent)+p.step.Timing.ProbeInterval // A failed probe counts for its interval.
	})
	if !p.isWatching() {
		d.probes = nil
	} else if (d.offeredTip != tip.ID || p.hasSteadyLoad() || len(d.probes) > 0 || p.isBlockInDoubt()) && p.step.AwaitDeadline(d.probedAt+p.step.Timing.ProbeInterval) {
		d.offeredTip, d.probedAt, d.probes = tip.ID, p.step.Now, append(d.probes, p.sendProbe(d.incumbent))
	}
}

// probeBackups probes every backup while the node holds a transfer and no proposer acknowledges. So one timeout
// shows which of them have failed too.
func (p *Proposer) probeBackups() {
	d, roles, timeout := &p.detector, p.peers.GetRoles(), p.peers.GetAckTimeout(false)
	if len(d.backupProbes) > 0 && p.step.AwaitDeadline(d.backupsProbedAt+timeout) {
		for _, sent := range d.backupProbes {
			p.peers.NoteMissingAck(sent.to)
		}
		d.backupProbes = nil
	}
	if _, hasWork := p.forwarder.GetWork(); !hasWork || !p.haveMissedAcks(roles.Proposers) || p.step.Now < d.backupsProbedAt+2*timeout {
		return
	}
	d.backupsProbedAt = p.step.Now
	for _, slot := range roles.Backups {
		if !p.peers.IsSelf(slot) {
			d.backupProbes = append(d.backupProbes, p.sendProbe(p.peers.GetID(slot)))
		}
	}
	p.step.WakeAt(p.step.Now + timeout)
}

func (p *Proposer) sendProbe(to chain.ValidatorID) probe {
	sent := probe{to: to, stamp: p.step.NewStamp(), sentAt: p.step.Now}
	p.step.SendPacket(to, message.KindOffer, p.buildOffer(sent.stamp).AppendEncoded)
	return sent
}

func (p *Proposer) haveMissedAcks(slots []roster.Slot) bool {
	return !slices.ContainsFunc(slots, func(slot roster.Slot) bool { return !p.peers.HasMissedAck(p.peers.GetID(slot)) })
}

// haveBetterRanksFailed reports whether the proposer and every backup that precedes this node have missed an acknowledgement.
// The validators behind the backups get no transfers, so none of them would step in sooner.
func (p *Proposer) haveBetterRanksFailed() bool {
	roles := p.peers.GetRoles()
	return p.peers.HasMissedAck(p.detector.incumbent) && p.haveMissedAcks(roles.Backups[:min(max(roles.Rank-1, 0), len(roles.Backups))])
}

// isIdleBehindFailedRanks is haveBetterRanksFailed without load, when suspicion is slow and few validators hold transfers.
func (p *Proposer) isIdleBehindFailedRanks() bool {
	tip := p.chain.GetTip()
	return p.peers.GetRoles().Rank > 1 && (tip.Block == nil || len(tip.Block.Transfers) == 0) && p.haveBetterRanksFailed()
}

// getEffectiveRank returns the node's rank without the validators that need not be waited for.
func (p *Proposer) getEffectiveRank() int {
	roles := p.peers.GetRoles()
	switch {
	case p.isIdleBehindFailedRanks():
		return min(roles.Rank, peers.StandbyCount+1)
	case p.haveBetterRanksFailed():
		return min(roles.Rank, len(roles.Backups)+1)
	}
	return roles.Rank
}

// getMaxLateness is lower in a race, where a backup's block needs no fence and costs no further ballot.
func (p *Proposer) getMaxLateness() time.Duration {
	if p.isRacing() {
		return p.step.Timing.MaxLateness / 4
	}
	return p.step.Timing.MaxLateness
}

// hasProposerFailed reports whether a node that probes the proposer should demote it. If peers hold the next
// block, the relay may be at fault, so the fetch gets some time.
func (p *Proposer) hasProposerFailed() bool {
	maxLateness := p.getMaxLateness()
	if p.fetcher.ExpectsChild(p.chain.GetTip()) {
		maxLateness += maxLateness / 2
	}
	return p.detector.lateness > maxLateness && p.isWatching() && p.isConnected()
}

// isTurnToStepIn reports whether the next block is so late that the backups before this node have failed too.
func (p *Proposer) isTurnToStepIn() bool {
	return p.step.Now >= p.getBlockDeadline() && p.detector.lateness > p.getMaxLateness()+p.getBackupDelay(p.getEffectiveRank())
}

// getBackupDelay returns how much longer than the first backup this node waits at rank. If its own link or core
// is in doubt, it waits until it knows whether it has a quorum.
func (p *Proposer) getBackupDelay(rank int) time.Duration {
	delay := time.Duration(proposer.CountBackupSteps(rank)) * p.step.Timing.BackupStep
	if !p.isConnected() || !p.fetcher.CanRelay() {
		delay += p.step.Timing.UnfitDelay
	}
	return delay
}

// isConnected reports whether the node's peers have lately answered it: since the tip's child was due, if that is late.
func (p *Proposer) isConnected() bool {
	since := p.step.Now - 2*(p.getDeliveryTimeout()+p.step.Timing.ProbeInterval)
	if dueAt := p.chain.GetTip().ArrivedAt + proposer.BlockInterval; dueAt+p.step.Timing.ProbeInterval <= p.step.Now {
		since = max(since, dueAt)
	}
	return p.peers.GetLossShare() <= maxOwnLossShare && p.peers.IsConnected(since)
}
