package replay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

// A manifest's nonces hold on every chain, so no resume pays a row twice. Its height and balances hold only on a chain that has
// its position. On any other, the start moves to the block before the replay's first row, and only a run that has passed
// checkNewStart sends that row. So a chain that has a row needs no further check.

// replayStart is the point of the current chain at which a trace's replay begins.
type replayStart struct {
	height uint64
	// balances are those at height, indexed by account, unless hasUnknownBalances.
	balances []uint64
	// recorded is the manifest's table. isMoved means that the chain is not proven to have the manifest's position.
	recorded                    ledgerclient.AccountTable
	isMoved, hasUnknownBalances bool
}

// isAfter reports whether use is proven to be among the transfers that preceded the manifest.
func (s replayStart) isAfter(use ledgerclient.NonceUse) bool {
	return use.Height <= s.height && (!s.isMoved || use.Nonce < s.recorded.NextNonces[use.From] && s.balances[use.From] == s.recorded.Balances[use.From])
}

// locateStart returns the start of a resumed replay. current has the accounts at r.startHeight or later.
func (r *run) locateStart(ctx context.Context, source *trace.Trace, recorded, current ledgerclient.AccountTable, keptReferences map[chain.Payment]uint64) (replayStart, error) {
	start := replayStart{height: r.manifest.StartHeight, balances: recorded.Balances, recorded: recorded}
	verdict, err := r.ledger.CheckPosition(ctx, r.manifest.StartPosition)
	if err != nil || verdict == ancestry.Ancestor {
		return start, err
	}
	r.options.ReportProgress("a restore or a recovery may have dropped the start of this replay; searching the chain for its rows")
	var keys []chain.NonceKey
	isNewNonce, isRow := map[chain.NonceKey]bool{}, map[chain.Payment]bool{}
	err = r.visitRecordedRows(ctx, source, recorded, keptReferences, func(row plannedRow) error {
		key := row.payment.NonceKey()
		if key.Nonce >= current.NextNonces[key.Account] {
			return nil
		} else if _, isListed := isNewNonce[key]; !isListed {
			isNewNonce[key], keys = row.expected.Outcome != results.ExpectUsedNonce, append(keys, key)
		}
		isRow[row.payment] = true
		return nil
	})
	if err != nil {
		return start, err
	}
	var first ledgerclient.FirstUse
	actual := newSequentialModel(current.Balances, current.NextNonces)
	err = r.ledger.LookUpNonces(ctx, slices.Values(keys), func(use ledgerclient.NonceUse) {
		if use.State == ledgerclient.NonceUnused {
			actual.unusedBelow[use.NonceKey()] = true
		} else if isNewNonce[use.NonceKey()] {
			first.AddUse(use, isRow[use.Payment] || isRow[removeReference(use.Payment)])
		}
	})
	if start.isMoved = true; err != nil {
		return start, err
	}
	if first.Height > 0 {
		start.height, start.hasUnknownBalances = first.Height-1, true
		if start.height > 0 {
			// Without the later blocks, or under the operator's rules, the manifest's balances stand in.
			if balances, _, err := r.ledger.ReadBalancesAt(ctx, r.lease.Accounts, start.height); err == nil {
				start.balances, start.hasUnknownBalances = balances, false
			}
		}
		return start, context.Cause(ctx)
	}
	start.height, start.balances = r.startHeight, current.Balances
	if err := r.checkNewStart(ctx, source, recorded, actual, keptReferences); err != nil {
		err = fmt.Errorf("the chain lacks payments that preceded this replay: %w; first resume the earlier replays, oldest first, and repeat other lost payments", err)
		if verdict == ancestry.Fork {
			err = fmt.Errorf("%w; to go on without them, delete the manifest and replay the trace, of which this chain has no row", err)
		}
		return start, err
	}
	return start, nil
}

// checkNewStart fails if the rows would precede a customer's lost payments, or get other outcomes under actual than under the manifest.
// Other accounts may have lost generated load, which nobody repeats.
func (r *run) checkNewStart(ctx context.Context, source *trace.Trace, recorded ledgerclient.AccountTable, actual *sequentialModel, keptReferences map[chain.Payment]uint64) error {
	clientAccounts, err := r.network.GetClientAccounts()
	if err != nil {
		return err
	}
	for account := range r.lease.Accounts.Subtract(clientAccounts).All() {
		if next := actual.nextNonces[account]; r.customerAccounts.Contains(account) && next < recorded.NextNonces[account] {
			return fmt.Errorf("the next nonce of account %d is %d, and was %d", account, next, recorded.NextNonces[account])
		}
	}
	used, err := r.selectUsedNonces(ctx, r.manifest.PrecedingNonces)
	if err != nil {
		return err
	}
	for _, account := range slices.Sorted(maps.Keys(r.manifest.PrecedingNonces)) {
		if _, isUsed := used[account]; !isUsed && !clientAccounts.Contains(account) {
			return fmt.Errorf("nonce %d of account %d is unused, and was used", r.manifest.PrecedingNonces[account], account)
		}
	}
	return r.visitRecordedRows(ctx, source, recorded, keptReferences, func(row plannedRow) error {
		// The run reports a row whose nonce another transfer has used.
		if outcome := actual.executePayment(row.payment).Outcome; outcome != row.expected.Outcome && outcome != results.ExpectUsedNonce {
			return fmt.Errorf("row %d%s would get the outcome %s instead of %s", row.index, row.labels.FormatLabels(), outcome, row.expected.Outcome)
		}
		return nil
	})
}

// findPrecedingNonces returns manifest.PrecedingNonces for the customers among the manifest's GapNonces.
func (r *run) findPrecedingNonces(ctx context.Context) (map[uint32]uint64, error) {
	preceding := map[uint32]uint64{}
	for account, nonces := range r.manifest.GapNonces {
		if lowest := slices.Min(nonces); lowest > 0 && r.customerAccounts.Contains(account) {
			preceding[account] = lowest - 1
		}
	}
	return r.selectUsedNonces(ctx, preceding)
}

func (r *run) selectUsedNonces(ctx context.Context, nonces map[uint32]uint64) (map[uint32]uint64, error) {
	if len(nonces) == 0 {
		return nil, nil
	}
	var keys []chain.NonceKey
	for account, nonce := range nonces {
		keys = append(keys, chain.NonceKey{Account: account, Nonce: nonce})
	}
	used := map[uint32]uint64{}
	return used, r.ledger.LookUpNonces(ctx, slices.Values(keys), func(use ledgerclient.NonceUse) {
		if use.State != ledgerclient.NonceUnused {
			used[use.From] = use.Nonce
		}
	})
}

// visitRecordedRows visits every row of source, as the manifest numbers it and with the outcome that the manifest expects.
func (r *run) visitRecordedRows(ctx context.Context, source *trace.Trace, recorded ledgerclient.AccountTable, keptReferences map[chain.Payment]uint64, visit func(plannedRow) error) error {
	load, err := newRecordedLoad(r.options, source, recorded)
	if err != nil {
		return err
	}
	load.applyManifest(r.manifest, keptReferences, r.usedForms)
	for next, err := range load.listSteps() {
		for index := 0; err == nil && index < len(next.rows); index++ {
			err = visit(next.rows[index])
		}
		if err != nil || ctx.Err() != nil {
			return cmp.Or(err, context.Cause(ctx))
		}
	}
	return nil
}
