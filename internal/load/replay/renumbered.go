package replay

import (
	"context"
	"fmt"
	"maps"
	"math"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
)

// checkRenumberedRows returns an error if Options.KeepNonces would pay a row that an earlier replay
// has paid under another nonce. It detects only a replay that began at the sender's lowest nonce.
func (l *recordedLoad) checkRenumberedRows(ctx context.Context, ledger *ledgerclient.Client, clientAccounts accountset.Set) error {
	rowIndexes, err := l.findRenumberedPayments(ctx, clientAccounts)
	if err != nil || len(rowIndexes) == 0 {
		return err
	}
	paid, err := ledger.FindExecutedPayments(ctx, maps.Keys(rowIndexes))
	if err != nil {
		return fmt.Errorf("--keep-nonces: look up whether rows were paid under other nonces; nothing was sent, see `snownet status`: %w", err)
	} else if len(paid) == 0 {
		return nil
	}
	firstIndex, first := uint64(math.MaxUint64), chain.Payment{}
	for _, payment := range paid {
		if rowIndexes[payment] < firstIndex {
			firstIndex, first = rowIndexes[payment], payment
		}
	}
	return fmt.Errorf("--keep-nonces: %d rows of %s may be executed twice, since equal payments have used the nonces that a replay without this flag gives them; "+
		"the first is row %d, as nonce %d of account %d; nothing was sent; remove the rows that `snownet ledger export --transfers` shows as paid, and replay the others without --keep-nonces",
		len(paid), l.options.TracePath, firstIndex, first.Nonce, first.From)
}

// findRenumberedPayments renumbers, from its lowest nonce, the rows of each sender that exceeds the gap limit and is not in
// clientAccounts. It returns, with their row indexes, the resulting payments that may be on the chain and are not in the
// trace. l.model must not have executed a row.
func (l *recordedLoad) findRenumberedPayments(ctx context.Context, clientAccounts accountset.Set) (map[chain.Payment]uint64, error) {
	isOverLimit, err := findSendersOverGapLimit(ctx, l.trace, func(int) bool { return true })
	if err != nil {
		return nil, err
	}
	offsets := map[uint32]*senderOffsets{}
	for account := range isOverLimit {
		if lowest := (chain.NonceKey{Account: account, Nonce: l.trace.Senders[account].GetLowestNonce()}); l.model.isNonceUsed(lowest) && !clientAccounts.Contains(account) {
			offsets[account] = &senderOffsets{}
		}
	}
	if len(offsets) == 0 {
		return nil, nil
	}
	rowIndexes := map[chain.Payment]uint64{}
	for row, err := range l.trace.ReadRows(ctx) {
		if err != nil {
			return nil, err
		} else if offsets[row.From] == nil {
			continue
		}
		sender, renumbered := l.trace.Senders[row.From], row.Payment
		renumbered.Nonce = sender.GetLowestNonce() + offsets[row.From].assignRowOffset(sender, row)
		if row.HasNonce && renumbered.Nonce != row.Nonce && l.model.isNonceUsed(renumbered.NonceKey()) {
			rowIndexes[renumbered] = row.Index
		}
	}
	for row, err := range l.trace.ReadRows(ctx) {
		if err != nil || len(rowIndexes) == 0 {
			return nil, err
		} else if row.HasNonce {
			delete(rowIndexes, row.Payment)
		}
	}
	return rowIndexes, nil
}
