package verification

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/step"
)

const (
	// regroupInterval is the longest use of one list of groups.
	regroupInterval = 250 * time.Millisecond
	// In a build of fewer than minGroupSize validators, each would verify nearly everything anyway.
	minGroupSize = 5
	// maxGroups builds get verdicts, the commonest first. That covers two releases on two kinds of processors.
	maxGroups = 4
	// P3 needs a build that has at least 1/majorGroupDivisor of the roster.
	majorGroupDivisor = 5
)

// candidate is a validator that may be asked for a verdict.
type candidate struct {
	id      chain.ValidatorID
	machine uint64
	isLocal bool
}

// group is the live validators of one build.
type group struct {
	build   uint64
	isMajor bool
	// candidates are in the order in which this node asks them. It rarely changes, so their streams stay open.
	candidates []candidate
}

// listGroups returns the builds that have enough live machines to give verdicts.
func (v *Verifier) listGroups() []group {
	g := &v.gatherer
	if v.step.Now < g.regroupAt {
		return g.groups
	}
	members, height := v.peers.GetRoster(), v.chain.GetRoot().Height+1
	byBuild, siteIndex, siteSize := map[uint64][]candidate{}, 0, 0
	for slot := range roster.Slot(members.SlotCount()) {
		member, profile := members.GetMember(slot), v.peers.GetProfile(slot)
		if !member.IsActive(height) || !v.peers.IsLive(slot) {
			continue
		}
		isLocal := member.Site == v.step.Self.Site
		if v.peers.IsSelf(slot) {
			siteIndex = siteSize
		}
		if isLocal {
			siteSize++
		}
		if profile.Build != 0 && profile.Machine != 0 {
			byBuild[profile.Build] = append(byBuild[profile.Build], candidate{member.ID, uint64(profile.Machine), isLocal})
		}
	}
	g.groups, g.regroupAt = nil, v.step.Now+regroupInterval
	for _, build := range slices.Sorted(maps.Keys(byBuild)) {
		if candidates := byBuild[build]; len(candidates) >= minGroupSize && hasEnoughMachines(candidates) {
			isMajor := majorGroupDivisor*len(candidates) >= v.peers.GetSpan().Size
			g.groups = append(g.groups, group{build, isMajor, v.orderCandidates(candidates, siteIndex, max(siteSize, 1))})
		}
	}
	slices.SortStableFunc(g.groups, func(a, b group) int { return cmp.Compare(len(b.candidates), len(a.candidates)) })
	g.groups = g.groups[:min(len(g.groups), maxGroups)]
	return g.groups
}

func hasEnoughMachines(candidates []candidate) bool {
	var machines []uint64
	for _, listed := range candidates {
		if !slices.Contains(machines, listed.machine) {
			if machines = append(machines, listed.machine); len(machines) == verdict.RequiredMachines {
				return true
			}
		}
	}
	return false
}

// orderCandidates puts the node's own site first. In each half, occupied machines come late and the proposers' last. Both
// halves begin at the fraction that the node's index is of its site, so that the senders of a site ask different validators.
func (v *Verifier) orderCandidates(candidates []candidate, siteIndex, siteSize int) (ordered []candidate) {
	hasProposer := func(listed candidate) bool {
		return slices.ContainsFunc(v.peers.GetRoles().Proposers, func(slot roster.Slot) bool { return uint64(v.peers.GetMachine(slot)) == listed.machine })
	}
	isOccupied := v.peers.ListOccupiedMachines()
	for _, isLocal := range []bool{true, false} {
		half := slices.DeleteFunc(slices.Clone(candidates), func(listed candidate) bool { return listed.isLocal != isLocal })
		var occupied, proposers []candidate
		for offset := range half {
			if listed := half[(siteIndex*len(half)/siteSize+offset)%len(half)]; hasProposer(listed) {
				proposers = append(proposers, listed)
			} else if isOccupied[step.MachineID(listed.machine)] {
				occupied = append(occupied, listed)
			} else {
				ordered = append(ordered, listed)
			}
		}
		ordered = slices.Concat(ordered, occupied, proposers)
	}
	return ordered
}

// openStreams opens the streams to the first verifiers of a node that is about to become a collector or, under load,
// the proposer. So its first batches wait for no handshake, even if the load rises from nothing.
func (v *Verifier) openStreams() {
	hasOpened, next := v.gatherer.expectsBatches, v.peers.GetNextRoles()
	v.gatherer.expectsBatches = slices.ContainsFunc(v.peers.GetRoles().Collectors, v.peers.IsSelf) || next != nil && slices.ContainsFunc(next.Collectors, v.peers.IsSelf) ||
		v.IsOverBudget() && peers.IsOnStandby(v.peers.GetRoles())
	if hasOpened || !v.gatherer.expectsBatches || v.authority == nil {
		return
	}
	for _, listed := range v.listGroups() {
		trial := need{group: listed}
		if listed.build == v.build {
			trial.verdicts = []chain.Verdict{{Machine: v.authority.Machine}}
		}
		for len(trial.verdicts) < verdict.RequiredMachines {
			chosen, _ := v.chooseVerifier(&trial)
			if trial.verdicts = append(trial.verdicts, chain.Verdict{Machine: chosen.machine}); chosen.id != 0 {
				v.step.Output.Messages = append(v.step.Output.Messages, step.Message{To: chosen.id})
			}
		}
	}
}
