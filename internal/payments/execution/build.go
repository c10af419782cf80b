package execution

import (
	"cmp"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
)

// Build returns a child of parent and its Result, without changing s or its arguments. A nil or
// committed parent stands for s itself.
//
// It sets the header's Format, Rules, Height, Parent, Digest and OutcomesHash, and raises Epoch to the
// parent's. The block holds the changes that take effect, and the first Parameters.BlockTransfers
// authorized candidates that can use their nonces. Each account's candidates are tried in nonce order. One that is
// outside its nonce window is tried again once the nonce after its own is used.
//
// Both results are nil if no valid child exists: parent is on an abandoned branch, this release
// cannot run the child's rules, or the header starts an epoch without survivors.
func (s *State) Build(parent *Result, header chain.Header, changes []chain.RosterChange, candidates []chain.Transfer) (*chain.Block, *Result) {
	block, result, _ := s.BuildFromBatches(parent, header, changes, nil, candidates)
	return block, result
}

// BuildFromBatches is Build for batches, whose transfers it tries in their own order, followed by candidates. A transfer of a
// batch that is outside its nonce window is tried again with those. waiting lists the ones whose nonces remain unused.
func (s *State) BuildFromBatches(parent *Result, header chain.Header, changes []chain.RosterChange, batches []chain.Batch, candidates []chain.Transfer) (_ *chain.Block, _ *Result, waiting []chain.Transfer) {
	base, err := s.resolveTip(parent)
	if err != nil {
		return nil, nil, nil
	}
	header.Rules, header.Height, header.Parent, header.Epoch = base.schedule.InForce, base.height+1, base.id, max(header.Epoch, base.epoch)
	header.Format = max(s.buildFormat, base.format)
	rules, err := s.checkHeader(&base, &header)
	if err != nil {
		return nil, nil, nil
	}
	result, applied, err := s.applyChanges(&base, &header, changes)
	if err != nil {
		return nil, nil, nil
	}
	capacity := len(candidates)
	for _, batch := range batches {
		capacity += len(batch.Transfers)
	}
	capacity = min(capacity, s.genesis.Parameters.BlockTransfers)
	result.overlay = s.Ledger.NewOverlay(base.overlay, rules, capacity)
	b := builder{Result: result, height: header.Height, transfers: make([]chain.Transfer, 0, capacity), outcomes: make([]chain.Outcome, 0, capacity)}
	candidates = slices.Clip(candidates)
	for _, batch := range batches {
		if header.Format == chain.Format0 || len(b.transfers)+len(batch.Transfers) > capacity {
			candidates = append(candidates, batch.Transfers...)
		} else {
			waiting = b.addBatch(batch, waiting)
		}
	}
	b.addCandidates(slices.DeleteFunc(slices.Concat(waiting, candidates), func(candidate chain.Transfer) bool { return header.Format < candidate.GetMinFormat() }))
	waiting = slices.DeleteFunc(waiting, func(transfer chain.Transfer) bool {
		return b.overlay.GetNonceState(transfer.NonceKey()) == ledger.NonceUsed
	})
	result.Outcomes = b.outcomes
	result.seal(&base, &header, chain.Hash{})
	header.Digest, header.OutcomesHash = result.Digest, chain.HashOutcomes(result.Outcomes)
	block := chain.NewBlock(header, applied, b.transfers, b.parts.List()...)
	if len(block.Bytes()) > chain.MaxBlockSize {
		block = chain.NewBlock(header, applied, b.transfers) // Only the parts can exceed it, and no rule reads them.
	}
	s.setResultBlock(result, block)
	return result.Block, result, waiting
}

// builder executes the transfers of a new block. The capacity of transfers is the block's limit.
type builder struct {
	*Result
	height    uint64
	transfers []chain.Transfer
	outcomes  []chain.Outcome
	parts     chain.PartList
}

// tryTransfer adds transfer if it is authorized and its nonce is unused, and returns the state that the nonce had.
func (b *builder) tryTransfer(transfer *chain.Transfer) ledger.NonceState {
	if b.keys.CheckTransfer(transfer, b.height) != keytable.Authorized {
		return ledger.NonceBarred
	}
	state := b.overlay.GetNonceState(transfer.NonceKey())
	if state == ledger.NonceUnused {
		outcome, openedAccount := b.applyPayment(&transfer.Payment, b.height)
		b.transfers, b.outcomes = append(b.transfers, *transfer), append(b.outcomes, outcome)
		b.transfers[len(b.transfers)-1].OpenedAccount = openedAccount
	}
	return state
}

// addBatch adds the transfers of batch that can use their nonces, and appends those outside their window to waiting.
func (b *builder) addBatch(batch chain.Batch, waiting []chain.Transfer) []chain.Transfer {
	b.overlay.Prefetch(batch.Transfers)
	var skippedIndexes []int
	for index := range batch.Transfers {
		state := b.tryTransfer(&batch.Transfers[index])
		if state != ledger.NonceUnused {
			skippedIndexes = append(skippedIndexes, index)
		}
		if state == ledger.NonceWaiting {
			waiting = append(waiting, batch.Transfers[index])
		}
	}
	if 2*len(skippedIndexes) > len(batch.Transfers) {
		batch.Verdicts = nil // The block would have to carry the skipped transfers for them.
	}
	b.parts.Add(batch, skippedIndexes)
	return waiting
}

func (b *builder) addCandidates(candidates []chain.Transfer) {
	b.overlay.Prefetch(candidates)
	waiting := map[chain.NonceKey]*chain.Transfer{}
	for _, index := range orderByNonce(candidates) {
		for candidate := &candidates[index]; candidate != nil && len(b.transfers) < cap(b.transfers); {
			key := candidate.NonceKey()
			if state := b.tryTransfer(candidate); state != ledger.NonceUnused {
				if state == ledger.NonceWaiting && waiting[key] == nil {
					waiting[key] = candidate
				}
				break
			}
			candidate = waiting[chain.NonceKey{Account: key.Account, Nonce: key.Nonce - 1}]
		}
	}
}

// orderByNonce returns a permutation of the indexes of transfers. Each account keeps the positions
// that its transfers have, and fills them in nonce order. Of equal nonces, the earlier comes first.
func orderByNonce(transfers []chain.Transfer) []int32 {
	keys, order := make([]uint64, len(transfers)), make([]int32, len(transfers))
	for index := range keys {
		keys[index] = uint64(transfers[index].From)<<32 | uint64(index)
	}
	slices.Sort(keys)
	for group := []int32(nil); len(keys) > 0; keys, group = keys[len(group):], group[:0] {
		for len(group) < len(keys) && keys[len(group)]>>32 == keys[0]>>32 {
			group = append(group, int32(keys[len(group)]))
		}
		slices.SortFunc(group, func(a, b int32) int { return cmp.Or(cmp.Compare(transfers[a].Nonce, transfers[b].Nonce), int(a-b)) })
		for position, index := range group {
			order[int32(keys[position])] = index
		}
	}
	return order
}
