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

// With each block, the first backups and the next term's candidates offer their process to the proposer.
// An offer shows that its sender is up to date, and its acknowledgement that the proposer is reachable.
const (
	// An offer counts until the chain is offerLifetime blocks past the tip that it names.
	offerLifetime = 3
	// A backup demotes a proposer after maxUnackedOffers in a row without a timely acknowledgement, but not
	// within demotionInterval of another demotion, since overload makes every proposer late.
	maxUnackedOffers = 3
	demotionInterval = 5 * time.Second
	// A block interval above maxHealthyIntervalMs says that decisions have long been slow.
	maxHealthyIntervalMs = 250
	// noticeInterval is the least time between a backup's notices.
	noticeInterval = 500 * time.Millisecond
	// A node that loses over maxOwnLossShare of its own queries takes itself to be at fault.
	maxOwnLossShare = 0.45
	// minTakeoverTimeout is how late a block must be before a backup steps in.
	minTakeoverTimeout = 100 * time.Millisecond
)

type offer struct {
	from chain.ValidatorID
	message.Offer
}

type succession struct {
	// offers has the latest offer of each peer.
	offers []offer

	// incumbent is the proposer that this node watches, and offeredTip the last tip that it offered on.
	incumbent  chain.ValidatorID
	offeredTip chain.Hash
	// watchedSince is when incumbent last changed.
	watchedSince time.Duration
	// unacked holds the offers since the last one that was acknowledged in time.
	unacked      []sentOffer
	lastNoticeAt time.Duration
	// judgedHeight is the greatest height whose block was searched for a demotion.
	judgedHeight uint64
}

type sentOffer struct {
	stamp    uint64
	deadline time.Duration
}

func (p *Proposer) isLocking() bool { return p.step.Parameters.Consensus == chain.Locking }

// ReceiveOffer keeps and acknowledges a peer's offer.
func (p *Proposer) ReceiveOffer(from chain.ValidatorID, received message.Offer) {
	s := &p.succession
	s.offers = slices.DeleteFunc(s.offers, func(kept offer) bool { return kept.from == from || !p.isCurrent(kept) })
	s.offers = append(s.offers, offer{from, received})
	if p.gates.IsFit() {
		p.step.SendPacket(from, message.KindAck, message.Ack{Stamp: received.Stamp}.AppendEncoded)
	}
}

func (p *Proposer) isCurrent(kept offer) bool {
	return kept.TipHeight+offerLifetime > p.chain.GetTip().Height
}

// findOffer returns the current offer of the first of candidates that has one and can propose at height.
func (p *Proposer) findOffer(candidates []roster.Slot, height uint64) *offer {
	for _, slot := range candidates {
		member := p.peers.GetRoster().GetMember(slot)
		index := slices.IndexFunc(p.succession.offers, func(kept offer) bool { return kept.from == member.ID && p.isCurrent(kept) })
		if _, isDemoted := p.peers.FindDemotion(member.ID); index >= 0 && !isDemoted && member.IsActive(height) {
			return &p.succession.offers[index]
		}
	}
	return nil
}

// findResignation returns the backup to which the child of parent should hand over within the term, or nil.
func (p *Proposer) findResignation(parent *consensus.Node) *offer {
	_, isDemoted := p.peers.FindDemotion(p.step.Self.ID)
	if p.isRacing() || !isDemoted && p.membership.GetMode() == membership.Running && p.peers.IsMember(parent.Height+2) {
		return nil
	}
	return p.findOffer(p.peers.GetRoles().Backups, parent.Height+2)
}

// setSuccession says in header whether the block is owned, whom it replaces, and who may own its child.
func (p *Proposer) setSuccession(header *chain.Header, parent *consensus.Node) {
	previous := parent.GetHeader().Successor
	demotion, _ := p.peers.FindDemotion(previous)
	if p.ownsChildOf(parent) {
		header.Flags |= chain.FlagOwned
	} else if previous != 0 && previous != p.step.Self.ID && demotion.Fault != peers.Invalid && p.peers.GetLossShare() <= maxOwnLossShare {
		header.Flags |= chain.FlagSilent
	}
	header.Successor, header.SuccessorProcess = p.step.Self.ID, p.step.Process
	successor := p.findResignation(parent)
	if next := p.peers.GetNextRoles(); next != nil && (parent.Height+2)%proposer.TermLength == 0 && (next.Rank != 0 || successor != nil) {
		if candidate := p.findOffer(slices.Concat(next.Proposers, next.Backups), parent.Height+2); candidate != nil {
			successor = candidate
		}
	}
	if successor != nil {
		header.Successor, header.SuccessorProcess = successor.from, successor.Process
	}
}

// getTakeoverTimeout returns how late a block must be before the first backup proposes. A proposer that
// acknowledges is alive, and gets longer.
func (p *Proposer) getTakeoverTimeout() time.Duration {
	s, timeout := &p.succession, max(minTakeoverTimeout, p.peers.GetAckTimeout(false))
	isSilent := len(s.unacked) > 0 && p.step.AwaitDeadline(s.unacked[0].deadline) || p.peers.HasMissedAck(s.incumbent)
	if _, isDemoted := p.peers.FindDemotion(s.incumbent); (isSilent || isDemoted) && p.peers.GetLossShare() <= maxOwnLossShare {
		return timeout
	}
	return 3 * timeout
}

// NoteAck records an acknowledgement, which may be that of an offer.
func (p *Proposer) NoteAck(ack message.Ack) {
	s := &p.succession
	if index := slices.IndexFunc(s.unacked, func(sent sentOffer) bool { return sent.stamp == ack.Stamp }); index >= 0 {
		// The deadline is for a takeover. Only a proposer that is several times slower than other peers is at fault.
		if p.step.Now <= s.unacked[index].deadline+2*p.peers.GetAnswerTimeout() {
			s.unacked = slices.Delete(s.unacked, 0, index+1)
		}
	}
}

// NoteChanges demotes the proposers that the chain shows to be at fault.
func (p *Proposer) NoteChanges(changes *consensus.Changes) {
	p.arrivals.noteBlocks(changes.Held)
	for _, node := range changes.Rejected {
		if parent := p.chain.FindNode(node.Block.Parent); parent != nil && parent.IsAttached() {
			p.peers.Demote(node.Block.Proposer, peers.Invalid, node.Height)
		}
	}
	parent := p.chain.GetRoot()
	for _, node := range p.chain.ListPreferred() {
		if changes.HasNewTip && node.Height > p.succession.judgedHeight && node.Block.Flags.Has(chain.FlagSilent) {
			p.succession.judgedHeight = node.Height
			p.peers.Demote(parent.GetHeader().Successor, peers.Silent, node.Height)
		}
		parent = node
	}
}

// ReceiveNotice demotes the proposer that a backup's notice names.
func (p *Proposer) ReceiveNotice(notice *chain.Header) {
	fault := peers.Unresponsive
	if notice.Flags.Has(chain.FlagOmitting) {
		fault = peers.Omitting
	}
	if notice.Height+2*offerLifetime >= p.chain.GetTip().Height {
		p.peers.Demote(notice.Successor, fault, notice.Height)
	}
}

// watchProposer sends this node's offer, and demotes a proposer that omits transfers or does not acknowledge.
func (p *Proposer) watchProposer() {
	s, roles, tip, accused := &p.succession, p.peers.GetRoles(), p.chain.GetTip(), p.forwarder.TakeOmission()
	if len(roles.Proposers) == 0 {
		return
	}
	if incumbent := p.peers.GetID(roles.Proposers[0]); incumbent != s.incumbent {
		s.incumbent, s.watchedSince, s.unacked = incumbent, p.step.Now, nil
		if roles.Rank > 0 && incumbent != tip.GetHeader().Successor {
			p.blockedAt = p.step.Now // The new proposer gets its full time before a backup steps in.
		}
	}
	isCandidate := peers.IsOnStandby(roles) || peers.IsOnStandby(p.peers.GetNextRoles())
	isFit := p.gates.IsFit() && p.membership.GetMode() == membership.Running && p.peers.GetLossShare() <= maxOwnLossShare && p.peers.HasQuorum()
	if p.isRacing() || roles.Rank == 0 || !isCandidate || !isFit {
		s.unacked = nil
		return
	}
	if s.offeredTip != tip.ID {
		stamp := p.step.NewStamp()
		s.offeredTip, s.unacked = tip.ID, append(s.unacked[max(0, len(s.unacked)-4*maxUnackedOffers):], sentOffer{stamp, p.step.Now + p.peers.GetAckTimeout(false)})
		p.step.SendPacket(s.incumbent, message.KindOffer, message.Offer{Stamp: stamp, Process: p.step.Process, TipHeight: tip.Height}.AppendEncoded)
	}
	switch {
	case accused == s.incumbent:
		p.sendNotice(chain.FlagOmitting)
	case p.isIncumbentLate() && !p.hasRecentDemotion():
		p.sendNotice(chain.FlagOmitting)
	case len(s.unacked) >= maxUnackedOffers && p.step.AwaitDeadline(s.unacked[maxUnackedOffers-1].deadline+p.peers.GetAnswerTimeout()) && !p.hasRecentDemotion():
		p.sendNotice(chain.FlagUnresponsive)
	}
}

// isIncumbentLate reports whether blocks with room to spare keep arriving without a transfer that this
// backup has long held. A proposer with a slow core or a narrow link still acknowledges in time.
func (p *Proposer) isIncumbentLate() bool {
	workSince, hasWork := p.forwarder.GetWork()
	tip := p.chain.GetTip()
	dueAt := max(workSince, p.blockedAt, p.succession.watchedSince) + 2*proposer.BlockInterval + 3*p.peers.GetAnswerTimeout()
	if !hasWork || tip.ArrivedAt <= dueAt || tip.GetHeader().Proposer != p.succession.incumbent {
		return false
	}
	// Under a heavy load, transfers also wait on their way to a healthy proposer.
	return !tip.Block.Flags.Has(chain.FlagBacklog) && max(len(tip.Block.Transfers), p.forwarder.CountPooled()) < chain.MaxBlockTransfers/4
}

// hasRecentDemotion reports whether this node must not demote the incumbent yet. While blocks are decided
// in time, one more demotion is allowed, since the last one may have put a sick backup in charge.
func (p *Proposer) hasRecentDemotion() bool {
	recentCount := 0
	if _, isDemoted := p.peers.FindDemotion(p.succession.incumbent); isDemoted {
		return false
	}
	for _, demotion := range p.peers.ListDemotions() {
		if p.step.Now-demotion.At < demotionInterval {
			recentCount++
		}
	}
	return recentCount > 1 || recentCount == 1 && p.chain.GetTip().GetHeader().IntervalMs > maxHealthyIntervalMs
}

// sendNotice tells every validator, the incumbent first, that the incumbent is demoted.
func (p *Proposer) sendNotice(fault chain.BlockFlags) {
	s := &p.succession
	if demotion, isDemoted := p.peers.FindDemotion(s.incumbent); isDemoted && p.step.Now-demotion.At < noticeInterval {
		return
	}
	notice := chain.NewBlock(chain.Header{
		Rules: chain.Rules2, Height: p.chain.GetTip().Height, Epoch: p.step.Epoch, Proposer: p.step.Self.ID, Process: p.step.Process,
		Flags: chain.FlagNotice | fault, Successor: s.incumbent,
	}, nil, nil)
	p.ReceiveNotice(&notice.Header)
	if s.lastNoticeAt == 0 || p.step.Now-s.lastNoticeAt >= noticeInterval/4 {
		s.lastNoticeAt = p.step.Now
		p.step.SendBlock(s.incumbent, message.BlockPrefix{}, notice)
		p.fetcher.Publish(notice)
	}
}
