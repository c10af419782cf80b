package execution

import (
	"encoding/binary"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// Rewinder checks the stored outcomes of version-1 blocks without the state before them, which a node
// with a pruned history lacks. It undoes the blocks from a later state, newest first. That yields the
// balances after each transfer, which together with the outcomes are the input of the block's digest.
type Rewinder struct {
	balances []uint64
	// digests is State.digests at the height of the next block to undo.
	digests []chain.Hash
	effects []byte
	// roster is that of the State, and listChanges the argument of NewRewinder.
	roster      *roster.Roster
	listChanges func(height uint64) []chain.RosterChange
	// hasFailedSearch says that balances may be wrong, so that further searches would cost time and find nothing.
	hasFailedSearch bool
}

// NewRewinder returns a Rewinder for the block at s.Height and its ancestors. s must be under chain.Rules1.
// listChanges returns the roster changes of one of those blocks, or nil if it is not stored.
func (s *State) NewRewinder(listChanges func(height uint64) []chain.RosterChange) *Rewinder {
	balances := make([]uint64, s.genesis.AccountCount)
	for index := range balances {
		balances[index] = s.Ledger.GetBalance(uint32(index))
	}
	return &Rewinder{balances: balances, digests: slices.Clone(s.digests), roster: s.Roster, listChanges: listChanges}
}

// maxSearchTransfers bounds the blocks in which a Rewinder searches for a wrong outcome, at a quadratic cost.
const maxSearchTransfers = 1024

// UndoBlock undoes the next lower block, and returns its outcomes, with up to one correction, if the chain's digests
// prove them. They do not if several outcomes here are wrong, if an uncorrected one above was wrong for an account
// that appears here, or if the block changed the roster and Roster.GuessEarlier is wrong.
func (r *Rewinder) UndoBlock(block chain.ExecutedBlock) (outcomes []chain.Outcome, isProven bool) {
	depth := uint64(len(r.digests))
	after := r.digests[block.Height%depth]
	r.digests[block.Height%depth] = block.Digest // The header has the digest at Height-depth.
	before := r.digests[(block.Height-1)%depth]
	if len(block.Transfers) == 0 {
		return block.Outcomes, true
	}
	encodedRosters := [][]byte{nil} // A digest covers the roster only if a change took effect.
	if len(block.Changes) > 0 {
		encodedRosters = append(encodedRosters, r.roster.GuessEarlier(block.Height, r.listChanges).AppendEncoded(nil))
	}
	matchesDigest := func(outcomes []chain.Outcome) bool {
		r.undoTransfers(block.Transfers, outcomes)
		r.redoTransfers(block.Transfers, outcomes)
		effects := chain.ComputeHash(r.effects)
		return slices.ContainsFunc(encodedRosters, func(encoded []byte) bool {
			return after == chain.ComputeHash(slices.Concat(before[:], block.ID[:], effects[:], encoded))
		})
	}
	outcomes = slices.Clone(block.Outcomes)
	if isProven = matchesDigest(outcomes); !isProven && !r.hasFailedSearch && len(outcomes) <= maxSearchTransfers {
		isProven = searchOutcomes(outcomes, matchesDigest)
		r.hasFailedSearch = !isProven && len(block.Changes) == 0
	}
	r.undoTransfers(block.Transfers, outcomes)
	return outcomes, isProven
}

// searchOutcomes changes one of outcomes so that matchesDigest returns true, or returns false and changes none.
func searchOutcomes(outcomes []chain.Outcome, matchesDigest func([]chain.Outcome) bool) bool {
	for index, stored := range outcomes {
		for _, candidate := range []chain.Outcome{chain.Accepted, chain.InsufficientFunds, chain.NonceUsed, chain.NonceExpired} {
			if outcomes[index] = candidate; candidate != stored && matchesDigest(outcomes) {
				return true
			}
		}
		outcomes[index] = stored
	}
	return false
}

// undoTransfers sets r.balances to those before transfers, and r.effects to the input of their digest.
func (r *Rewinder) undoTransfers(transfers []chain.Transfer, outcomes []chain.Outcome) {
	const effectSize = 1 + 8 + 8 // The outcome, and the balances of the sender and the receiver.
	r.effects = slices.Grow(r.effects[:0], effectSize*len(transfers))[:effectSize*len(transfers)]
	for index, transfer := range slices.Backward(transfers) {
		effect := append(r.effects[:index*effectSize], byte(outcomes[index]))
		binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(effect, r.balances[transfer.From]), r.balances[transfer.To])
		if outcomes[index] == chain.Accepted {
			r.balances[transfer.To] -= transfer.Amount
			r.balances[transfer.From] += transfer.Amount
		}
	}
}

// redoTransfers reverts the effect of undoTransfers on r.balances.
func (r *Rewinder) redoTransfers(transfers []chain.Transfer, outcomes []chain.Outcome) {
	for index, outcome := range outcomes {
		if transfer := &transfers[index]; outcome == chain.Accepted {
			r.balances[transfer.From] -= transfer.Amount
			r.balances[transfer.To] += transfer.Amount
		}
	}
}
