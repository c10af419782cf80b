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

// recordKeptNonces records the senders whose nonces this replay is the first to send, if it keeps them.
func (l *recordedLoad) recordKeptNonces(ctx context.Context, ledger *ledgerclient.Client) error {
	kept, renumberedAccounts := ledgerclient.NonceRanges{}, []uint32(nil)
	for index, sender := range l.trace.Senders {
		switch account := uint32(index); {
		case !sender.HasNonces:
		case !l.options.KeepNonces:
			renumberedAccounts = append(renumberedAccounts, account)
		case !l.model.isNonceUsed(chain.NonceKey{Account: account, Nonce: sender.GetLowestNonce()}):
			kept[account] = [2]uint64{sender.GetLowestNonce(), sender.HighestNonce}
		}
	}
	return ledger.RecordKeptNonces(ctx, kept, renumberedAccounts)
}

// checkRenumberedRows returns an error if Options.KeepNonces would pay a row that an earlier replay
// has paid under another nonce. It detects only a replay that began at the sender's lowest nonce.
func (l *recordedLoad) checkRenumberedRows(ctx context.Context, ledger *ledgerclient.Client, clientAccounts accountset.Set) error {
	keptRanges := ledger.ReadKeptNonces()
	rowIndexes, err := l.findRenumberedPayments(ctx, func(key chain.NonceKey) bool {
		bounds, exists := keptRanges[key.Account]
		return clientAccounts.Contains(key.Account) || exists && bounds[0] <= key.Nonce && key.Nonce <= bounds[1]
	})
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

// findRenumberedPayments renumbers each sender's rows from its lowest nonce. It returns, with their
// row indexes, the resulting payments that may be on the chain and are not in the trace. It skips a sender whose
// lowest nonce isKept, or whose nonces are all used, since its rows pay nothing. l.model must not have executed a row.
func (l *recordedLoad) findRenumberedPayments(ctx context.Context, isKept func(chain.NonceKey) bool) (map[chain.Payment]uint64, error) {
	offsets, hasRowInGap := map[uint32]*senderOffsets{}, map[uint32]bool{}
	for key := range l.model.unusedBelow {
		hasRowInGap[key.Account] = true
	}
	for index, sender := range l.trace.Senders {
		account := uint32(index)
		if !sender.HasNonces || !hasRowInGap[account] && sender.HighestNonce < l.model.nextNonces[account] {
			continue
		}
		// A replay assigns the lowest nonce no later than the first one that it changes.
		if lowest := (chain.NonceKey{Account: account, Nonce: sender.GetLowestNonce()}); l.model.isNonceUsed(lowest) && !isKept(lowest) {
			offsets[account] = new(newSenderOffsets(sender, sender.GetLowestNonce()))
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
