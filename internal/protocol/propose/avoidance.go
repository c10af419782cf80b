package propose

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/proposer"
)

// The proposer's role costs a machine a fifth of its core at the peak, so backups and successors should be the least loaded
// of many candidates. Validators hear of loads at different times, and backups that disagree on their order propose rivals.
// So the proposer judges the loads, and its header states the result and its demotions.
// journal/busy-nodes.md has the measurements.
const (
	// The avoided ranks change only once in reviewInterval heights, since new backups cost handshakes. A term's
	// last review precedes the heights in which the next one's candidates get ready.
	reviewInterval = 16
	// At least minPreferredCount candidates are not avoided: a proposer and its backups.
	minPreferredCount = 5
	// In a smaller roster too few validators would remain for the other roles.
	minAvoidingRoster = 2 * proposer.AvoidableRankCount
)

// setAvoidedRanks sets the ranks that the roles for the child of header pass over.
func (p *Proposer) setAvoidedRanks(header *chain.Header, parent *consensus.Node) {
	p.setLoadedRanks(header, parent)
	childHeight := parent.Height + 2
	header.AvoidedRanks |= p.findDemotedRanks(childHeight)
	header.NextAvoidedRanks |= p.findDemotedRanks(childHeight + proposer.GetTermLength(p.step.Parameters))
}

// findDemotedRanks returns the ranks, in the term of height, of the candidates that this node has demoted.
func (p *Proposer) findDemotedRanks(height uint64) (ranks uint32) {
	for rank, slot := range proposer.ListAvoidableRanks(p.step.Genesis, p.peers.GetRoster(), height) {
		if _, isDemoted := p.peers.FindDemotion(p.peers.GetID(slot)); isDemoted {
			ranks |= 1 << rank
		}
	}
	return ranks
}

// setLoadedRanks copies the avoided ranks of parent to header, or reviews them. So a demotion may stay in them until the term ends.
func (p *Proposer) setLoadedRanks(header *chain.Header, parent *consensus.Node) {
	if p.peers.GetSpan().Size < minAvoidingRoster || p.step.Parameters.ShortTerms {
		return
	}
	height, termLength := parent.Height+1, proposer.GetTermLength(p.step.Parameters)
	header.AvoidedRanks, header.NextAvoidedRanks = parent.GetHeader().AvoidedRanks, parent.GetHeader().NextAvoidedRanks
	if (height+1)%termLength == 0 {
		header.AvoidedRanks, header.NextAvoidedRanks = header.NextAvoidedRanks, 0
	}
	if height%reviewInterval != 0 {
		return
	}
	header.NextAvoidedRanks, _ = p.findLoadedRanks(height + termLength)
	loaded, maxLoad := p.findLoadedRanks(height)
	backups := p.peers.GetRoles().Backups
	if slices.ContainsFunc(backups[:min(len(backups), peers.StandbyCount)], func(slot roster.Slot) bool { return p.peers.GetLoad(slot) > maxLoad }) {
		header.AvoidedRanks = loaded
	}
}

// findLoadedRanks returns the ranks, in the term of height, of the candidates whose load exceeds maxLoad. That is the least
// load that leaves minPreferredCount of them.
func (p *Proposer) findLoadedRanks(height uint64) (ranks uint32, maxLoad liveness.Load) {
	var ranksByLoad [liveness.FullLoad + 1]uint32
	var counts [liveness.FullLoad + 1]int
	for rank, slot := range proposer.ListAvoidableRanks(p.step.Genesis, p.peers.GetRoster(), height) {
		if load := p.peers.GetLoad(slot); p.peers.IsLive(slot) && !p.peers.IsSelf(slot) {
			ranksByLoad[load] |= 1 << rank
			counts[load]++
		}
	}
	preferredCount := 0
	for load := range liveness.FullLoad + 1 {
		if preferredCount >= minPreferredCount {
			ranks |= ranksByLoad[load]
		} else {
			maxLoad, preferredCount = load, preferredCount+counts[load]
		}
	}
	return ranks, maxLoad
}
