package execution

import (
	"encoding/binary"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// Rewinder checks the stored outcomes of version-1 blocks without the state before them, which a node
// with a pruned history lacks. It undoes the blocks from a later state, newest first. That yields the
// balances after each transfer, which together with the outcomes are the input of the block's digest.
type Rewinder struct {
	balances []uint64
	// digests is State.digests at the height of the next block to undo.
	digests []chain.Hash
	effects []byte
}

// NewRewinder returns a Rewinder for the block at s.Height and its ancestors. s must be under chain.Rules1.
func (s *State) NewRewinder() *Rewinder {
	balances := make([]uint64, s.genesis.AccountCount)
	for index := range balances {
		balances[index] = s.Ledger.GetBalance(uint32(index))
	}
	return &Rewinder{balances: balances, digests: slices.Clone(s.digests)}
}

// UndoBlock undoes the next lower block, and reports whether the chain's digests prove its outcomes.
// They do not if an outcome here is wrong, if one above was wrong for an account that appears here, or
// if the block changed the roster, whose earlier states are unknown.
func (r *Rewinder) UndoBlock(block chain.ExecutedBlock) (isProven bool) {
	const effectSize = 1 + 8 + 8 // The outcome, and the balances of the sender and the receiver.
	r.effects = slices.Grow(r.effects[:0], effectSize*len(block.Transfers))[:effectSize*len(block.Transfers)]
	for index, transfer := range slices.Backward(block.Transfers) {
		effect := append(r.effects[:index*effectSize], byte(block.Outcomes[index]))
		binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(effect, r.balances[transfer.From]), r.balances[transfer.To])
		if block.Outcomes[index] == chain.Accepted {
			r.balances[transfer.To] -= transfer.Amount
			r.balances[transfer.From] += transfer.Amount
		}
	}
	depth := uint64(len(r.digests))
	after, effects := r.digests[block.Height%depth], chain.ComputeHash(r.effects)
	r.digests[block.Height%depth] = block.Digest // The header has the digest at Height-depth.
	before := r.digests[(block.Height-1)%depth]
	return len(block.Transfers) == 0 || after == chain.ComputeHash(slices.Concat(before[:], block.ID[:], effects[:]))
}
