package replay

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
)

// One row has different nonces in a renumbered replay and in one that keeps the nonces, so both can pay it.
// keep_nonces.go finds the renumbered rows that the chain has executed. This file covers those that it may
// still execute: the pending ones, and those that a resume would send.

// recordUnfinished tells later replays, before the first send, that rows of this replay may be pending.
func (r *run) recordUnfinished(ctx context.Context, recorded *recordedLoad) error {
	senders := accountset.Collect(func(yield func(uint32) bool) {
		for account, sender := range recorded.trace.Senders {
			if sender.HasNonces && !yield(uint32(account)) {
				return
			}
		}
	})
	if len(senders) == 0 {
		return nil
	}
	path, err := filepath.Abs(cmp.Or(r.options.ResumePath, r.options.ManifestPath))
	if err != nil {
		return err
	}
	r.isRecordedAsUnfinished = true
	own := ledgerclient.UnfinishedReplay{ID: r.getReplayID(), KeepsNonces: r.options.KeepNonces, StartHeight: r.startHeight, Senders: senders, ManifestPath: path}
	if !own.KeepsNonces {
		for account := range senders.All() {
			lastNonce := recorded.nextNonces[account] - 1 + recorded.trace.Senders[account].ImplicitCount
			own.AppendNonceRange(recorded.firstNonces[account], lastNonce)
		}
	}
	// With kept nonces, either proveNonePending has just reached all agents, or no row can have a renumbered twin.
	if _, _, err := r.ledger.ExchangeReplays(ctx, own); err != nil && !own.KeepsNonces {
		return fmt.Errorf("nothing was sent: %w; start one, and pass --resume %s", err, path)
	}
	return nil
}

// getReplayID is the same for all runs that send the same rows with the same nonces.
func (r *run) getReplayID() uint64 {
	if r.options.KeepNonces {
		return binary.BigEndian.Uint64(r.manifest.TraceHash[:]) + r.manifest.RowCount
	}
	return r.manifest.Reference
}

// recordFinished reverses recordUnfinished once every row of the manifest has its answer.
func (r *run) recordFinished(ctx context.Context, summary *Summary) {
	if r.isRecordedAsUnfinished && r.loadErr == nil && !r.wasCutShort && summary.Pending == 0 && summary.Submitted >= r.manifest.countRows() {
		// A record that stays only makes the other kind of replay ask for a resume of this one.
		_, _, _ = r.ledger.ExchangeReplays(context.WithoutCancel(ctx), ledgerclient.UnfinishedReplay{ID: r.getReplayID()})
	}
}

// proveNonePending fails if a replay of the other kind may have a pending row of senders. A renumbered
// replay is new work, so for it only the later ones count.
func (r *run) proveNonePending(ctx context.Context, senders map[uint32]bool) error {
	if len(senders) == 0 {
		return nil
	}
	accounts := accountset.Collect(slices.Values(slices.Sorted(maps.Keys(senders))))
	others, silentHosts, err := r.ledger.ExchangeReplays(ctx, ledgerclient.UnfinishedReplay{})
	// A replay that keeps nonces starts only once a block has decided a renumbered one's rows. Otherwise two replays
	// with one start height would each refuse the other's resume.
	// Heights on two chains give no order. But no such replay has started since the renumbered one was recorded as unfinished.
	minLaterHeight := uint64(0)
	if !r.options.KeepNonces && (!r.start.isMoved || slices.ContainsFunc(others, func(other ledgerclient.UnfinishedReplay) bool { return other.ID == r.getReplayID() })) {
		minLaterHeight = r.manifest.StartHeight + min(r.manifest.RowCount, 1)
	}
	isFinished := map[uint64]bool{} // Each agent returns a copy of a record.
	for _, other := range others {
		if other.KeepsNonces != r.options.KeepNonces && other.StartHeight >= minLaterHeight && other.Senders.Overlaps(accounts) && !isFinished[other.ID] {
			if err := r.proveNoncesUsed(ctx, other); err != nil {
				return fmt.Errorf("the replay with the manifest %s has not finished, and %w", other.ManifestPath, err)
			}
			isFinished[other.ID] = true
			_, _, _ = r.ledger.ExchangeReplays(ctx, ledgerclient.UnfinishedReplay{ID: other.ID}) // A record that stays is checked again.
		}
	}
	if err == nil && r.options.KeepNonces && len(silentHosts) > 0 {
		return fmt.Errorf("the agents %s may know of a renumbered replay with pending rows, and do not answer: start them, or run 'snownet host remove'", inventory.FormatNames(silentHosts))
	}
	return err
}

// proveNoncesUsed fails unless the blocks up to r.startHeight, which proveNotRenumbered has searched, have used every
// nonce of other. That finishes other without its manifest.
func (r *run) proveNoncesUsed(ctx context.Context, other ledgerclient.UnfinishedReplay) error {
	senders, ranges := slices.Collect(other.Senders.All()), other.ListNonceRanges()
	if len(ranges) != len(senders) {
		return errors.New("may still pay a row under another nonce")
	}
	listNonces := func(yield func(chain.NonceKey) bool) {
		for index, bounds := range ranges {
			for offset := range bounds[1] - bounds[0] + 1 { // The last nonce is the likeliest to be unused.
				if !yield(chain.NonceKey{Account: senders[index], Nonce: bounds[1] - offset}) {
					return
				}
			}
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := r.ledger.LookUpNonces(ctx, listNonces, func(use ledgerclient.NonceUse) {
		if use.State == ledgerclient.NonceUnused || use.Height > r.startHeight {
			index, _ := slices.BinarySearch(senders, use.From)
			bounds := ranges[index]
			cancel(fmt.Errorf("may still pay a row until the nonces %d to %d of account %d are used", bounds[0], bounds[1], use.From))
		}
	})
	if err != nil {
		err = fmt.Errorf("its nonces cannot be looked up: %w", err)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// proveResumable fails if a replay of the other kind may have paid a remaining row since the manifest was written.
func (r *run) proveResumable(ctx context.Context, recorded *recordedLoad) error {
	if !r.options.KeepNonces {
		return r.proveNotKept(ctx, recorded)
	}
	uses, err := lookUpOldNonces(ctx, r.ledger, recorded.trace, recorded.resumedNextNonces)
	if err != nil {
		return err
	}
	if err := r.proveNotRenumbered(ctx, recorded.trace, recorded.resumedNextNonces, uses); err != nil {
		return fmt.Errorf("%w; finish a renumbered replay with --resume MANIFEST, and replay the rows that it has not paid as a new trace", err)
	}
	return nil
}

// proveNotKept fails if a renumbered row is still unpaid, and may have been sent with the trace's own nonce
// since the manifest was written.
func (r *run) proveNotKept(ctx context.Context, recorded *recordedLoad) error {
	type renumberedRow struct {
		payment              chain.Payment
		index, assignedNonce uint64
	}
	rowsByOwnNonce, senders, offsets := map[chain.NonceKey][]renumberedRow{}, map[uint32]bool{}, make([]senderOffsets, len(recorded.trace.Senders))
	var ownNonces []chain.NonceKey
	for row, err := range recorded.trace.ReadRows(ctx) {
		if err != nil {
			return err
		}
		assignedNonce := recorded.firstNonces[row.From] + offsets[row.From].assignRowOffset(recorded.trace.Senders[row.From], row)
		if !row.HasNonce || row.Nonce == assignedNonce {
			continue
		}
		if senders[row.From] = true; row.Nonce < recorded.resumedNextNonces[row.From] {
			key := row.NonceKey()
			rowsByOwnNonce[key], ownNonces = append(rowsByOwnNonce[key], renumberedRow{row.Payment, row.Index, assignedNonce}), append(ownNonces, key)
		}
	}
	isStartDiscarded := sync.OnceValue(func() (isDiscarded bool) {
		for _, err := range r.ledger.StreamBlocks(ctx, r.start.height+1, r.start.height+1) {
			isDiscarded = err != nil
		}
		return isDiscarded
	})
	conflictsByAssignedNonce := map[chain.NonceKey]error{}
	ownErr := r.ledger.LookUpNonces(ctx, slices.Values(ownNonces), func(use ledgerclient.NonceUse) {
		for _, row := range rowsByOwnNonce[use.NonceKey()] {
			switch key := (chain.NonceKey{Account: use.From, Nonce: row.assignedNonce}); {
			case use.State == ledgerclient.NonceUsed && use.Reference == 0 && ledgerclient.IsSamePayment(use.Payment, row.payment) && !r.start.isAfter(use):
				conflictsByAssignedNonce[key] = fmt.Errorf("row %d was executed with its own nonce at height %d", row.index, use.Height)
			case use.State == ledgerclient.NoncePruned && (use.Nonce >= recorded.firstNonces[use.From] || !r.start.isAfter(use) || isStartDiscarded()):
				conflictsByAssignedNonce[key] = fmt.Errorf("row %d may have been executed with its own nonce, whose transfer no node stores", row.index)
			}
		}
	})
	var conflict error
	assignedErr := r.ledger.LookUpNonces(ctx, maps.Keys(conflictsByAssignedNonce), func(use ledgerclient.NonceUse) {
		if use.State == ledgerclient.NonceUnused {
			conflict = fmt.Errorf("%w; replay the unpaid rows as a new trace", conflictsByAssignedNonce[use.NonceKey()])
		}
	})
	return cmp.Or(conflict, ownErr, assignedErr, r.proveNonePending(ctx, senders))
}
