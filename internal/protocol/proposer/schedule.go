// Package proposer decides who proposes a block, and when, and who collects transfers for it.
//
// Each block names the proposer of its child. Every validator derives the same rank order of successors
// and backups for a term from the genesis hash, and skips the validators that it suspects.
// Nodes that disagree on who is live propose rival blocks, which costs
// time but never safety.
package proposer

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/step"
)

const (
	// BlockInterval is the time between blocks after one that advertises none, and RacingInterval the
	// least time between the heights of a race, each of which takes far more queries.
	BlockInterval, RacingInterval = 100 * time.Millisecond, 210 * time.Millisecond
	// IdleInterval is the time between empty blocks.
	IdleInterval = time.Second

	// maxBackups is the number of backups that Roles names.
	maxBackups = 4
	// The validators of a site of at most maxDirectSiteSize send to the proposer themselves. A larger
	// site has 2 to maxCollectors collectors, which balances their fan-in against the proposer's.
	maxDirectSiteSize, maxCollectors = 16, 8
)

// GetTargetDecisionTime returns the time from a block's arrival to its decision above which the
// network counts as congested.
func GetTargetDecisionTime(parameters *chain.Parameters) time.Duration {
	if parameters.Proposers > 1 {
		return 700 * time.Millisecond
	}
	return 400 * time.Millisecond
}

// GetTermLength returns the number of heights that share a rank order: by default a few seconds under load.
func GetTermLength(parameters *chain.Parameters) uint64 {
	if parameters.ShortTerms {
		return 4
	}
	return 128
}

// Roles are the assignments for one height, as one node sees them.
type Roles struct {
	// Proposers race at this height. There is one, unless the genesis asks for more.
	Proposers []roster.Slot
	// Backups are the next in rank. The first ones are in different sites, and all are on different machines.
	Backups []roster.Slot
	// Collectors are in the node's own site, and RemoteCollectors in the others.
	Collectors, RemoteCollectors []roster.Slot
	// SenderCount is the number of validators that send transfers to a proposer.
	SenderCount int
	// Rank is 0 for a proposer, 1 for the first backup and so on, or -1 if the node is not eligible.
	Rank int
}

// Standing says whether a validator is fit for a role.
type Standing uint8

// A Demoted validator ranks after all Fit ones, and a Suspected one has no role.
const (
	Fit Standing = iota
	Demoted
	Suspected
)

// Placement says where validators run. With the zero value, each has a suitable machine of its own.
type Placement struct {
	GetMachine func(roster.Slot) step.MachineID
	// IsUnsuitable reports whether the validator should collect only if no other can. Nodes need not agree on it.
	IsUnsuitable func(roster.Slot) bool
	// AvoidedRanks has the bit of each rank that counts as Demoted.
	AvoidedRanks uint32
	// HasIncumbentFailed gives the incumbent's role to its first backup, and moves each other backup up by one.
	HasIncumbentFailed bool
}

func (p Placement) getMachine(slot roster.Slot) step.MachineID {
	if p.GetMachine == nil {
		return step.MachineID(slot)
	}
	return p.GetMachine(slot)
}

// AssignRoles computes the roles at height for the validator self. The incumbent, whom the parent
// block names, remains the proposer unless it is 0 or no member.
func AssignRoles(genesis *chain.Genesis, members *roster.Roster, height uint64, self chain.Validator, incumbent chain.ValidatorID, getStanding func(roster.Slot) Standing, placement Placement) Roles {
	var byStanding [Suspected + 1][]roster.Slot
	for rank, slot := range rankSlots(genesis.Hash, height/GetTermLength(&genesis.Parameters), members.SlotCount()) {
		if standing := getStanding(slot); members.GetMember(slot).IsActive(height) {
			if placement.AvoidedRanks&(1<<rank) != 0 {
				standing = max(standing, Demoted)
			}
			byStanding[standing] = append(byStanding[standing], slot)
		}
	}
	roles := Roles{Rank: -1}
	order := slices.Concat(byStanding[Fit], byStanding[Demoted])
	slot, hasIncumbent := members.FindSlot(incumbent)
	fitCount := len(byStanding[Fit])
	if hasIncumbent = hasIncumbent && members.GetMember(slot).IsActive(height); hasIncumbent {
		order = slices.Insert(slices.DeleteFunc(order, func(other roster.Slot) bool { return other == slot }), 0, slot)
		if !slices.Contains(byStanding[Fit], slot) {
			fitCount++
		}
	}
	roleCount := genesis.Parameters.Proposers + maxBackups
	fit := order[:min(len(order), max(fitCount, genesis.Parameters.Proposers))]
	siteCount := spreadOver(fit, 1, roleCount, func(slot roster.Slot) string { return members.GetMember(slot).Site })
	spreadOver(fit, siteCount, roleCount, placement.getMachine)
	if hasIncumbent && placement.HasIncumbentFailed {
		if order = order[1:]; getStanding(slot) != Suspected {
			order = append(order, slot)
		}
	}
	proposerCount := min(genesis.Parameters.Proposers, len(order))
	roles.Proposers = slices.Clone(order[:proposerCount])
	roles.Backups = slices.Clone(order[proposerCount:min(len(order), proposerCount+maxBackups)])
	roles.assignCollectors(members, byStanding[Fit], self.Site, placement)
	if index := slices.IndexFunc(order, func(slot roster.Slot) bool { return members.GetMember(slot).ID == self.ID }); index >= 0 {
		roles.Rank = max(0, index+1-proposerCount)
	}
	return roles
}

// spreadOver fills order[front:count] with the best-ranked validators whose key differs from that of all before
// them. It returns the index at which it ran out of keys, or count.
func spreadOver[Key comparable](order []roster.Slot, front, count int, getKey func(roster.Slot) Key) int {
	for ; front < min(count, len(order)); front++ {
		index := slices.IndexFunc(order[front:], func(candidate roster.Slot) bool {
			return !slices.ContainsFunc(order[:front], func(chosen roster.Slot) bool { return getKey(chosen) == getKey(candidate) })
		})
		if index < 0 {
			break
		}
		chosen := order[front+index]
		copy(order[front+1:], order[front:front+index])
		order[front] = chosen
	}
	return front
}

// assignCollectors takes each site's collectors from the end of order, if possible on suitable machines without another role.
func (r *Roles) assignCollectors(members *roster.Roster, order []roster.Slot, localSite string, placement Placement) {
	siteSizes := map[string]int{}
	for _, slot := range order {
		siteSizes[members.GetMember(slot).Site]++
	}
	openCounts := map[string]int{}
	for site, size := range siteSizes {
		if size > maxDirectSiteSize {
			size = min(maxCollectors, int(math.Ceil(math.Sqrt(float64(size))/4)))
			openCounts[site] = size
		}
		r.SenderCount += size
	}
	holders := slices.Concat(r.Proposers, r.Backups[:min(len(r.Backups), 2)])
	hasOwnMachine := func(slot roster.Slot) bool {
		return !slices.ContainsFunc(holders, func(holder roster.Slot) bool { return placement.getMachine(holder) == placement.getMachine(slot) })
	}
	for _, isEligible := range []func(roster.Slot) bool{
		func(slot roster.Slot) bool {
			return (placement.IsUnsuitable == nil || !placement.IsUnsuitable(slot)) && hasOwnMachine(slot)
		},
		hasOwnMachine,
		func(slot roster.Slot) bool { return !slices.Contains(holders, slot) },
	} {
		for _, slot := range slices.Backward(order) {
			site := members.GetMember(slot).Site
			if openCounts[site] == 0 || !isEligible(slot) {
				continue
			}
			if openCounts[site], holders = openCounts[site]-1, append(holders, slot); site == localSite {
				r.Collectors = append(r.Collectors, slot)
			} else {
				r.RemoteCollectors = append(r.RemoteCollectors, slot)
			}
		}
	}
}

// CountBackupSteps returns how many times Timing.BackupStep the validator of this rank waits longer than the first backup.
func CountBackupSteps(rank int) int {
	if rank <= maxBackups {
		return max(rank-1, 0)
	}
	return 2*bits.Len(uint(rank)) - 2
}

// AvoidableRankCount is the number of bits in Placement.AvoidedRanks.
const AvoidableRankCount = 32

// ListAvoidableRanks yields the members at height that have one of the first AvoidableRankCount ranks in its term.
func ListAvoidableRanks(genesis *chain.Genesis, members *roster.Roster, height uint64) iter.Seq2[uint32, roster.Slot] {
	return func(yield func(uint32, roster.Slot) bool) {
		for rank, slot := range rankSlots(genesis.Hash, height/GetTermLength(&genesis.Parameters), members.SlotCount()) {
			if rank >= AvoidableRankCount || members.GetMember(slot).IsActive(height) && !yield(rank, slot) {
				return
			}
		}
	}
}

// rankSlots yields each position and its slot. The order is a pseudorandom start and stride, so
// neighbours in rank are rarely neighbours in the roster, which often share a host. It runs over a
// power of two, so that a join does not reorder the validators, who learn of it at different times.
func rankSlots(genesisHash chain.Hash, term uint64, slotCount int) iter.Seq2[uint32, roster.Slot] {
	seed := chain.ComputeHash(binary.BigEndian.AppendUint64(genesisHash[:], term))
	start, stride := binary.BigEndian.Uint32(seed[:]), binary.BigEndian.Uint32(seed[4:])|1
	modulus := uint32(1) << bits.Len(uint(slotCount-1))
	return func(yield func(uint32, roster.Slot) bool) {
		for position := range modulus {
			if slot := (start + position*stride) % modulus; int(slot) < slotCount && !yield(position, roster.Slot(slot)) {
				return
			}
		}
	}
}
