package propose

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/proposer"
)

type offer struct {
	from chain.ValidatorID
	message.Offer
}

// ReceiveOffer keeps and acknowledges a peer's offer.
func (p *Proposer) ReceiveOffer(from chain.ValidatorID, received message.Offer) {
	p.offers = slices.DeleteFunc(p.offers, func(kept offer) bool { return kept.from == from || !p.isCurrent(kept) })
	p.offers = append(p.offers, offer{from, received})
	if p.gates.IsFit() {
		p.step.SendPacket(from, message.KindAck, message.Ack{Stamp: received.Stamp, NextHeight: p.chain.GetTip().Height + 1}.AppendEncoded)
	}
}

// countLifetimeBlocks returns how many blocks past the tip that it names an offer or a notice still counts.
func (p *Proposer) countLifetimeBlocks() uint64 {
	return max(3, uint64(p.step.Timing.OfferLifetime/p.peers.GetBlockInterval()))
}

func (p *Proposer) isCurrent(kept offer) bool {
	return kept.TipHeight+p.countLifetimeBlocks() > p.chain.GetTip().Height
}

// findOffer returns the current offer of the first of candidates that has one and can propose at height.
func (p *Proposer) findOffer(candidates []roster.Slot, height uint64) *offer {
	for _, slot := range candidates {
		member := p.peers.GetRoster().GetMember(slot)
		index := slices.IndexFunc(p.offers, func(kept offer) bool { return kept.from == member.ID && p.isCurrent(kept) })
		if _, isDemoted := p.peers.FindDemotion(member.ID); index >= 0 && !isDemoted && member.IsActive(height) {
			return &p.offers[index]
		}
	}
	return nil
}

// findResignation returns the backup to which the child of parent should hand over within the term, or nil.
func (p *Proposer) findResignation(parent *consensus.Node) *offer {
	_, isDemoted := p.peers.FindDemotion(p.step.Self.ID)
	mustResign := isDemoted && !p.step.Parameters.ShortTerms || p.peers.IsFenced(p.step.Self.ID)
	if p.isRacing() || !mustResign && p.membership.GetMode() == membership.Running && p.peers.IsMember(parent.Height+2) {
		return nil
	}
	// A node that has found its own earlier block invalid takes its first backup for the proposer.
	roles := p.peers.GetRoles()
	return p.findOffer(slices.Concat(roles.Proposers, roles.Backups), parent.Height+2)
}

// setSuccession says in header whether the block is owned, and who may own its child.
func (p *Proposer) setSuccession(header *chain.Header, parent *consensus.Node) {
	if p.ownsChildOf(parent) {
		header.Flags |= chain.FlagOwned
	}
	header.Successor, header.SuccessorProcess = p.step.Self.ID, p.step.Process
	successor := p.findResignation(parent)
	if next := p.peers.GetNextRoles(); next != nil && (parent.Height+2)%proposer.GetTermLength(p.step.Parameters) == 0 && (next.Rank != 0 || successor != nil) {
		if candidate := p.findOffer(slices.Concat(next.Proposers, next.Backups), parent.Height+2); candidate != nil {
			successor = candidate
		}
	}
	if successor != nil {
		header.Successor, header.SuccessorProcess = successor.from, successor.Process
	}
}
