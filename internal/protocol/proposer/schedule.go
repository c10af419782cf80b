// Package proposer decides who proposes a block, and when, and who collects transfers for it.
//
// Every validator derives the same rank order for a term from the genesis hash, and skips the
// validators that it suspects. Nodes that disagree on who is live propose rival blocks, which costs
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
)

const (
	// TermLength is the number of heights that share a rank order: a few seconds under load.
	TermLength = 64
	// BlockInterval is the least time between a proposer's blocks.
	BlockInterval = 100 * time.Millisecond
	// RacingInterval is the block interval of a race, in which three blocks share the relay.
	RacingInterval = 150 * time.Millisecond
	// IdleInterval is the time between empty blocks.
	IdleInterval = time.Second

	// backupStep is how much longer each doubling of the rank waits before it proposes. It exceeds
	// the time for a block to reach everyone, so a backup that proposes silences those behind it.
	backupStep = 300 * time.Millisecond
	// maxBackups is the number of backups that Roles names.
	maxBackups = 4
	// maxCollectors for each site balances the collectors' fan-in against the proposer's.
	maxCollectors = 8
)

// Roles are the assignments for one height, as one node sees them.
type Roles struct {
	// Proposers race at this height. There is one, unless the genesis asks for more.
	Proposers []roster.Slot
	// Backups are the next in rank.
	Backups []roster.Slot
	// Collectors are in the node's own site.
	Collectors []roster.Slot

	// Position is the node's index in the term's rank order.
	Position uint32
	// Rank is 0 for a proposer, 1 for the first backup and so on, or -1 if the node is not eligible.
	Rank int
}

// AssignRoles computes the roles at height for the validator self.
func AssignRoles(genesis *chain.Genesis, members *roster.Roster, height uint64, self chain.Validator, isLive func(roster.Slot) bool) Roles {
	roles := Roles{Rank: -1}
	var eligible, local []roster.Slot
	for position, slot := range rankSlots(genesis.Hash, height/TermLength, members.SlotCount()) {
		member := members.GetMember(slot)
		if member.ID == self.ID {
			roles.Position = position
		}
		if member.IsActive(height) && isLive(slot) {
			eligible = append(eligible, slot)
			if member.Site == self.Site {
				local = append(local, slot)
			}
		}
	}

	// Racing proposers are the best-ranked of different sites, while there are sites left.
	for len(roles.Proposers) < genesis.Parameters.Proposers && len(eligible) > 0 {
		index := max(0, slices.IndexFunc(eligible, func(candidate roster.Slot) bool {
			return !slices.ContainsFunc(roles.Proposers, func(chosen roster.Slot) bool {
				return members.GetMember(chosen).Site == members.GetMember(candidate).Site
			})
		}))
		roles.Proposers = append(roles.Proposers, eligible[index])
		eligible = slices.Delete(eligible, index, index+1)
	}
	roles.Backups = slices.Clone(eligible[:min(len(eligible), maxBackups)])
	isSelf := func(slot roster.Slot) bool { return members.GetMember(slot).ID == self.ID }
	if slices.ContainsFunc(roles.Proposers, isSelf) {
		roles.Rank = 0
	} else if index := slices.IndexFunc(eligible, isSelf); index >= 0 {
		roles.Rank = index + 1
	}

	// Collectors come from the end of the order, away from the proposers.
	collectorCount := min(len(local), maxCollectors, int(math.Ceil(math.Sqrt(float64(len(local))))))
	roles.Collectors = slices.Clone(local[len(local)-collectorCount:])
	return roles
}

// GetBackupDelay returns how much longer than a proposer the validator of this rank waits.
func GetBackupDelay(rank int) time.Duration { return backupStep * time.Duration(bits.Len(uint(rank))) }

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
