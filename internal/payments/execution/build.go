package execution

import (
	"cmp"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
)

// Build returns a child of parent and its Result, without changing s or its arguments. A nil or
// committed parent stands for s itself.
//
// It sets the header's Format, Rules, Height, Parent, Digest and OutcomesHash, and raises Epoch to the
// parent's. The block holds the changes that take effect, and the first Parameters.BlockTransfers
// candidates that can use their nonces. Each account's candidates are tried in nonce order. One that is
// outside its nonce window is tried again once the nonce after its own is used.
//
// Both results are nil if no valid child exists: parent is on an abandoned branch, this release
// cannot run the child's rules, or the header starts an epoch without survivors.
func (s *State) Build(parent *Result, header chain.Header, changes []chain.RosterChange, candidates []chain.Transfer) (*chain.Block, *Result) {
	base, err := s.resolveTip(parent)
	if err != nil {
		return nil, nil
	}
	header.Rules, header.Height, header.Parent, header.Epoch = base.schedule.InForce, base.height+1, base.id, max(header.Epoch, base.epoch)
	header.Format = max(s.buildFormat, base.format)
	rules, err := s.checkHeader(&base, &header)
	if err != nil {
		return nil, nil
	}
	result, applied, err := s.applyChanges(&base, &header, changes)
	if err != nil {
		return nil, nil
	}
	capacity := min(len(candidates), s.genesis.Parameters.BlockTransfers)
	result.overlay = s.Ledger.NewOverlay(base.overlay, rules, capacity)
	transfers := make([]chain.Transfer, 0, capacity)
	result.Outcomes = make([]chain.Outcome, 0, capacity)
	isInvalid := func(candidate chain.Transfer) bool {
		return header.Format < candidate.GetMinFormat() || s.CheckAccounts([]chain.Transfer{candidate}) != nil
	}
	if slices.ContainsFunc(candidates, isInvalid) {
		candidates = slices.DeleteFunc(slices.Clone(candidates), isInvalid)
	}
	result.overlay.Prefetch(candidates)
	waiting := map[chain.NonceKey]*chain.Transfer{}
	for _, index := range orderByNonce(candidates) {
		for candidate := &candidates[index]; candidate != nil && len(transfers) < capacity; {
			key := candidate.NonceKey()
			if state := result.overlay.GetNonceState(key); state != ledger.NonceUnused {
				if state == ledger.NonceWaiting && waiting[key] == nil {
					waiting[key] = candidate
				}
				break
			}
			transfers, result.Outcomes = append(transfers, *candidate), append(result.Outcomes, result.overlay.Apply(candidate.Payment))
			candidate = waiting[chain.NonceKey{Account: key.Account, Nonce: key.Nonce - 1}]
		}
	}
	result.seal(&base, &header, chain.Hash{})
	header.Digest, header.OutcomesHash = result.Digest, chain.HashOutcomes(result.Outcomes)
	s.setResultBlock(result, chain.NewBlock(header, applied, transfers))
	return result.Block, result
}

// orderByNonce returns a permutation of the indexes of transfers. Each account keeps the positions
// that its transfers have, and fills them in nonce order. Of equal nonces, the earlier comes first.
func orderByNonce(transfers []chain.Transfer) []int32 {
	positions := make([]int32, len(transfers))
	for i := range positions {
		positions[i] = int32(i)
	}
	slices.SortFunc(positions, func(a, b int32) int {
		return cmp.Or(cmp.Compare(transfers[a].From, transfers[b].From), cmp.Compare(a, b))
	})
	sorted := slices.Clone(positions)
	slices.SortStableFunc(sorted, func(a, b int32) int {
		return cmp.Or(cmp.Compare(transfers[a].From, transfers[b].From), cmp.Compare(transfers[a].Nonce, transfers[b].Nonce))
	})
	order := make([]int32, len(transfers))
	for i, position := range positions {
		order[position] = sorted[i]
	}
	return order
}
