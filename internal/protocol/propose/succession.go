package propose

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/proposer"
)

// A proposer chooses its successor alone, so the choice may rest on figures on which validators disagree.
// journal/role-placement.md has the measurements.

type offer struct {
	from chain.ValidatorID
	message.Offer
	receivedAt time.Duration
}

// ReceiveOffer keeps and acknowledges a peer's offer.
func (p *Proposer) ReceiveOffer(from chain.ValidatorID, received message.Offer) {
	p.offers = slices.DeleteFunc(p.offers, func(kept offer) bool { return kept.from == from || !p.isCurrent(kept) })
	p.offers = append(p.offers, offer{from, received, p.step.Now})
	if p.gates.IsFit() {
		p.step.SendPacket(from, message.KindAck, message.Ack{Stamp: received.Stamp, NextHeight: p.chain.GetTip().Height + 1}.AppendEncoded)
	}
}

func (p *Proposer) buildOffer(stamp uint64) message.Offer {
	return message.Offer{Stamp: stamp, Process: p.step.Process, TipHeight: p.chain.GetTip().Height, RoundTrip: p.peers.GetUsualRoundTrip()}
}

// countLifetimeBlocks returns how many blocks past the tip that it names an offer or a notice still counts.
func (p *Proposer) countLifetimeBlocks() uint64 {
	return max(3, uint64(p.step.Timing.OfferLifetime/p.peers.GetBlockInterval()))
}

// isCurrent reports whether the sender of kept is likely to run. A backup offers at each new tip, and in every ProbeInterval
// before it sends a notice. So an offer expires OfferLifetime after the next one was due, also while no block is proposed.
func (p *Proposer) isCurrent(kept offer) bool {
	tip, age := p.chain.GetTip(), p.step.Now-kept.receivedAt
	if !p.peers.IsFenced(p.step.Self.ID) {
		if age = min(age, p.step.Now-tip.ArrivedAt); kept.TipHeight >= tip.Height {
			age = 0
		}
	}
	return age <= p.step.Timing.OfferLifetime && kept.TipHeight+p.countLifetimeBlocks() > tip.Height
}

// candidate is a possible successor.
type candidate struct {
	offer
	slot roster.Slot
}

// chooseSuccessor returns the best of the validators in roles that have a current offer and can propose at height,
// or nil. The node itself counts only if mayStay.
func (p *Proposer) chooseSuccessor(roles *proposer.Roles, height uint64, mayStay bool) (best *candidate) {
	for _, slot := range slices.Concat(roles.Proposers, roles.Backups) {
		member := p.peers.GetRoster().GetMember(slot)
		next := &candidate{offer{member.ID, p.buildOffer(0), p.step.Now}, slot}
		if index := slices.IndexFunc(p.offers, func(kept offer) bool { return kept.from == member.ID && p.isCurrent(kept) }); index >= 0 {
			next.offer = p.offers[index]
		} else if !mayStay || !p.peers.IsSelf(slot) {
			continue
		}
		if _, isDemoted := p.peers.FindDemotion(member.ID); !isDemoted && member.IsActive(height) && (best == nil || p.outranks(next, best)) {
			best = next
		}
	}
	return best
}

// outranks reports whether later is a better successor than earlier, which precedes it in rank.
func (p *Proposer) outranks(later, earlier *candidate) bool {
	if isUnsuitable := p.peers.HasUnsuitableBuild(earlier.slot); isUnsuitable != p.peers.HasUnsuitableBuild(later.slot) {
		return isUnsuitable
	}
	laterLoad, earlierLoad := p.peers.GetLoad(later.slot), p.peers.GetLoad(earlier.slot)
	if laterLoad != earlierLoad && (max(laterLoad, earlierLoad) >= liveness.HighLoad || p.peers.IsSaturated()) {
		return laterLoad < earlierLoad
	}
	// A build keeps its turns wherever it runs, or a canary outside the central site would never propose.
	return p.peers.GetProfile(later.slot).Build == p.peers.GetProfile(earlier.slot).Build &&
		later.RoundTrip < earlier.RoundTrip-p.step.Timing.TimeoutMargin/4
}

// findResignation returns the backup to which the child of parent should hand over within the term, or nil.
func (p *Proposer) findResignation(parent *consensus.Node) *candidate {
	_, isDemoted := p.peers.FindDemotion(p.step.Self.ID)
	mustResign := isDemoted && !p.step.Parameters.ShortTerms || p.peers.IsFenced(p.step.Self.ID) ||
		p.membership.GetMode() != membership.Running || !p.peers.IsMember(parent.Height+2)
	if p.isRacing() || !mustResign && !p.isBehind() {
		return nil
	}
	// A node that has found its own earlier block invalid takes its first backup for the proposer.
	successor := p.chooseSuccessor(p.peers.GetRoles(), parent.Height+2, false)
	if !mustResign && successor != nil && (p.peers.GetLoad(successor.slot) == liveness.FullLoad || p.peers.HasUnsuitableBuild(successor.slot)) {
		return nil // It would fall behind too.
	}
	return successor
}

// isBehind reports whether the node proposes, and lacks the CPU or the disk for it. It then hands over before a backup demotes it.
// A backup that has taken over was not chosen for its load, and so may do that at once.
func (p *Proposer) isBehind() bool {
	hasServed := p.step.Now >= p.detector.handedOverAt+p.getMinTenure()
	// During a backlog, a successor may have locked late only because it got its predecessor's large blocks late.
	if p.peers.LocksLate() && (hasServed || !p.forwarder.HadBacklog(p.step.Timing.MinTenure)) {
		return true
	}
	return hasServed && p.detector.ownLateness > p.step.Timing.MaxOwnLateness
}

// keepsRole reports whether a proposer that keeps up stays for another term, instead of naming successor. At the peak a
// change delays a block's transfers, and nothing shows whether the other machine can carry the role.
func (p *Proposer) keepsRole(successor *candidate) bool {
	_, slot := p.peers.GetSelf()
	if !p.verifier.HasHighRate() || p.step.Parameters.ShortTerms || successor == nil || p.peers.HasUnsuitableBuild(slot) {
		return false
	}
	// The role adds about one class of load.
	return p.peers.GetLoad(slot) <= p.peers.GetLoad(successor.slot)+1 || p.peers.GetLoad(slot) < liveness.HighLoad
}

// setSuccession says in header whether the block is owned, and who may own its child.
func (p *Proposer) setSuccession(header *chain.Header, parent *consensus.Node) {
	if p.ownsChildOf(parent) {
		header.Flags |= chain.FlagOwned
	}
	header.Successor, header.SuccessorProcess = p.step.Self.ID, p.step.Process
	successor := p.findResignation(parent)
	if next := p.peers.GetNextRoles(); next != nil && (parent.Height+2)%proposer.GetTermLength(p.step.Parameters) == 0 {
		if chosen := p.chooseSuccessor(next, parent.Height+2, successor == nil); successor != nil || !p.keepsRole(chosen) {
			successor = cmp.Or(chosen, successor)
		}
	}
	if successor != nil {
		header.Successor, header.SuccessorProcess = successor.from, successor.Process
	}
}
