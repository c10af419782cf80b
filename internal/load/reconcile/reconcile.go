// Package reconcile compares what a trace should have done with the chain, and exports the ledger.
//
// The expectation is in the results file: each row's outcome if the trace is executed one row at a
// time, and its accounts' balances before the replay. The evidence is the chain's blocks and
// balances, never the answers that the replay recorded.
package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
)

// Options configure Run.
type Options struct {
	// ResultsPaths are the results files of traces, in any order.
	ResultsPaths []string
	// TracePaths is empty, or has the trace of each results file without the column scheduled_rows, in their order.
	TracePaths []string
	// BalancesPath, unless empty, has further balances that the chain must have.
	BalancesPath string
	// Height is the height to compare at. 0 means the accepted height.
	Height uint64
}

// paymentState is a payment's expected outcome and the chain's.
type paymentState struct {
	expected results.ExpectedOutcome
	// replay has the row that expects it.
	replay *replayState
	// status is "" while no block has used the nonce for this payment.
	status   results.ExpectedOutcome
	height   uint64
	isListed bool
	// isUnpaid is set by expectUnpaidRows.
	isUnpaid bool
}

// accountState is what the results say about one account, and what else the chain did to it.
type accountState struct {
	// opening is the balance before the earliest replay that names the account.
	opening uint64
	// change is the net of the expected payments.
	change big.Int
	// otherCount counts the accepted transfers that are in no results file, from firstOtherHeight on.
	otherCount, firstOtherHeight uint64
	// hasUndecidedRow means that its closing balance is not final.
	hasUndecidedRow bool
}

type reconciler struct {
	mapping  *customers.Mapping
	report   Report
	payments map[chain.Payment]paymentState
	accounts map[uint32]*accountState
	replays  []*replayState
	// reusedPayments has the payments that several rows expect to use their nonce.
	reusedPayments map[chain.Payment][]replayRow
	// openNonces has the nonces of the rows that got no answer, until a block decides a transfer with one.
	openNonces map[chain.NonceKey]bool
	// uncountedPaths are the results files with rows that lack scheduled_rows.
	uncountedPaths []string
	// undecidedCount counts the rows that compareRow could not judge, and firstUndecided names the first.
	undecidedCount int
	firstUndecided string
}

// Run returns the differences. Its memory grows with the number of rows, by about 150 bytes each.
func Run(ctx context.Context, ledger *ledgerclient.Client, mapping *customers.Mapping, options Options) (*Report, error) {
	r := &reconciler{mapping: mapping, payments: map[chain.Payment]paymentState{}, accounts: map[uint32]*accountState{}}
	r.reusedPayments, r.openNonces = map[chain.Payment][]replayRow{}, map[chain.NonceKey]bool{}
	for _, path := range options.ResultsPaths {
		if err := r.readExpectations(path, ledger.Genesis); err != nil {
			return nil, err
		}
	}
	if err := r.resolveReusedPayments(options.ResultsPaths); err != nil {
		return nil, err
	}
	if err := r.checkUncountedFiles(ctx, options.TracePaths, ledger.Genesis.GetMaxAccountCount()); err != nil {
		return nil, err
	}
	r.checkCountedFiles()
	closing, err := readClosingBalances(options.BalancesPath, mapping)
	if err != nil {
		return nil, err
	}
	accounts := slices.AppendSeq(slices.Collect(maps.Keys(r.accounts)), maps.Keys(closing))
	slices.Sort(accounts)
	if accounts = slices.Compact(accounts); len(accounts) > 0 {
		if err := ledger.CheckAccountExists(ctx, uint64(slices.Max(accounts))); err != nil {
			return nil, fmt.Errorf("%s: %w", cmp.Or(options.BalancesPath, "the results"), err)
		}
	}
	firstHeight := uint64(math.MaxUint64)
	for _, replay := range r.replays {
		if err := r.locateReplay(ctx, ledger, replay); err != nil {
			return nil, err
		}
		firstHeight = min(firstHeight, replay.getScanHeight())
	}
	balances, height, err := ledger.ReadBalancesAt(ctx, accountset.Collect(slices.Values(accounts)), options.Height)
	if err != nil {
		return nil, err
	}
	for block, err := range ledger.StreamBlocks(ctx, firstHeight, height) {
		if err != nil {
			return nil, err
		}
		r.applyBlock(block)
	}
	r.setOpeningBalances()
	r.report.Height, r.report.AccountCount = height, len(accounts)
	for _, path := range options.ResultsPaths {
		if err := results.ScanFile(path, func(row results.Row) error { r.compareRow(path, row); return nil }); err != nil {
			return nil, err
		}
	}
	if r.undecidedCount > 0 {
		r.report.MissingEvidence = append(r.report.MissingEvidence, fmt.Sprintf(
			"%d rows are pending, and may still be paid while their nonces are unused, so finish them with `snownet replay --resume` and do not pay them anew; the first is %s", r.undecidedCount, r.firstUndecided))
	}
	for _, account := range accounts {
		if state := r.accounts[account]; state != nil {
			r.compareBalance(KindBalance, account, state.change.Add(&state.change, new(big.Int).SetUint64(state.opening)), balances[account])
		}
		if expected, isGiven := closing[account]; isGiven && (r.accounts[account] == nil || !r.accounts[account].hasUndecidedRow) {
			r.compareBalance(KindClosingBalance, account, new(big.Int).SetUint64(expected), balances[account])
		}
	}
	return &r.report, nil
}

func readClosingBalances(path string, mapping *customers.Mapping) (map[uint32]uint64, error) {
	balances, customerCount := map[uint32]uint64{}, len(mapping.Names)
	if path == "" {
		return balances, nil
	}
	err := trace.ScanBalances(path, mapping, func(row trace.Balance) { balances[row.Account] = row.MinorUnits })
	if err == nil && len(mapping.Names) > customerCount {
		return nil, fmt.Errorf("%s: %q is not a customer in %s", path, mapping.Names[len(mapping.Names)-1], mapping.Path)
	}
	return balances, err
}

func (r *reconciler) readExpectations(path string, genesis *chain.Genesis) error {
	firstIndex, replays := len(r.replays), map[replayKey]*replayState{}
	conflictingNonces := map[chain.NonceKey]bool{}
	err := results.ScanFile(path, func(row results.Row) error {
		switch _, isSameNetwork, _ := chain.ParseID(row.ID, genesis.Hash); {
		case row.Expected.Outcome == "":
			return fmt.Errorf("row %d has no expected outcome; replay a trace with this release, or check a generated load with `snownet audit --results`", row.Index)
		case !isSameNetwork || int(max(row.From, row.To)) >= genesis.GetMaxAccountCount():
			return fmt.Errorf("row %d belongs to another network than that of --dir", row.Index)
		}
		r.report.RowCount++
		r.report.LastAnswerHeight = max(r.report.LastAnswerHeight, row.Height)
		key := replayKey{row.StartHeight, row.ScheduledRowCount}
		if replays[key] == nil {
			replays[key] = &replayState{replayKey: key, path: path, openings: map[uint32]uint64{}}
			r.replays = append(r.replays, replays[key])
		}
		if row.Status == results.Pending {
			r.openNonces[row.NonceKey()] = true
		}
		if replays[key].addRow(row); replays[key].startPosition.IsZero() && isExpectedConflict(row) {
			conflictingNonces[row.NonceKey()] = true
		}
		r.addExpectation(row, replays[key])
		return nil
	})
	if err == nil && len(replays) == 0 {
		r.report.MissingEvidence = append(r.report.MissingEvidence, path+" has no rows")
	}
	for _, replay := range r.replays[firstIndex:] {
		if replay.scheduledRowCount == 0 {
			r.uncountedPaths = append(r.uncountedPaths, path)
		}
	}
	if err != nil {
		return err
	}
	return r.expectUnpaidRows(path, conflictingNonces, replays)
}

// setOpeningBalances runs after the blocks are applied, which order the replays that have no height of their own.
func (r *reconciler) setOpeningBalances() {
	slices.SortStableFunc(r.replays, func(a, b *replayState) int {
		return cmp.Or(cmp.Compare(a.getFirstHeight(), b.getFirstHeight()), cmp.Compare(a.movedHeight, b.movedHeight))
	})
	for _, replay := range slices.Backward(r.replays) {
		for account, opening := range replay.openings {
			r.accounts[account].opening = opening
		}
	}
}

func (r *reconciler) getAccount(account uint32) *accountState {
	if r.accounts[account] == nil {
		r.accounts[account] = &accountState{}
	}
	return r.accounts[account]
}

// addExpectation counts a payment once, however many rows repeat it.
func (r *reconciler) addExpectation(row results.Row, replay *replayState) {
	known, exists := r.payments[row.Payment]
	if exists && known.expected != results.ExpectUsedNonce && row.Expected.Outcome != results.ExpectUsedNonce {
		r.reusedPayments[row.Payment] = nil
	}
	if exists && (known.expected != results.ExpectUsedNonce ||
		row.Expected.Outcome == results.ExpectUsedNonce && known.replay.getFirstHeight() <= replay.getFirstHeight()) {
		return
	}
	r.payments[row.Payment] = paymentState{expected: row.Expected.Outcome, replay: replay}
	r.addBalanceChange(row.Payment, row.Expected.Outcome, 1)
}

// addBalanceChange adds factor times the effect of payment, with outcome, to the expected balances.
func (r *reconciler) addBalanceChange(payment chain.Payment, outcome results.ExpectedOutcome, factor int64) {
	from, to := r.getAccount(payment.From), r.getAccount(payment.To)
	if outcome == results.ExpectAccepted {
		amount := new(big.Int).SetUint64(payment.Amount)
		amount.Mul(amount, big.NewInt(factor))
		from.change.Sub(&from.change, amount)
		to.change.Add(&to.change, amount)
	}
}

func (r *reconciler) applyBlock(block client.Block) {
	for _, transfer := range block.Transfers {
		payment, isAccepted := chain.Payment(transfer.Payment), transfer.Status == client.StatusAccepted
		delete(r.openNonces, payment.NonceKey())
		state, isExpected := r.payments[payment]
		// isRepeated means that the row repeats this transfer, which is older than its replay.
		isRepeated := state.expected == results.ExpectUsedNonce && block.Height < state.replay.getFirstHeight()
		switch {
		case isRepeated && isAccepted && r.hasIncompleteReplayAt(block.Height):
			r.addUnrecordedPayment(payment, block.Height)
		case isExpected && !isRepeated && (isAccepted || transfer.Reason == client.ReasonInsufficientFunds):
			state.status, state.height = results.ExpectedOutcome(cmp.Or(transfer.Reason, transfer.Status)), block.Height
			r.payments[payment] = state
			state.replay.recordDecision(block.Height)
		case isAccepted && payment.Amount > 0 && payment.From != payment.To:
			for _, account := range []uint32{payment.From, payment.To} {
				if touched := r.accounts[account]; touched != nil {
					touched.otherCount, touched.firstOtherHeight = touched.otherCount+1, cmp.Or(touched.firstOtherHeight, block.Height)
				}
			}
		}
	}
}

// hasIncompleteReplayAt reports whether a replay whose results may lack rows can have affected height.
// Such a replay is always missing evidence.
func (r *reconciler) hasIncompleteReplayAt(height uint64) bool {
	return slices.ContainsFunc(r.replays, func(replay *replayState) bool {
		return replay.mayLackRows && replay.getFirstHeight() <= height
	})
}

// addUnrecordedPayment adds payment to the expected balance of each account whose opening balance is from before height.
func (r *reconciler) addUnrecordedPayment(payment chain.Payment, height uint64) {
	addChange := func(account uint32, amount *big.Int) {
		if slices.ContainsFunc(r.replays, func(replay *replayState) bool {
			_, hasOpening := replay.openings[account]
			return hasOpening && replay.getFirstHeight() <= height
		}) {
			r.accounts[account].change.Add(&r.accounts[account].change, amount)
		}
	}
	amount := new(big.Int).SetUint64(payment.Amount)
	addChange(payment.To, amount)
	addChange(payment.From, new(big.Int).Neg(amount))
}

func (r *reconciler) compareRow(path string, row results.Row) {
	state := r.payments[row.Payment]
	if _, isReused := r.reusedPayments[row.Payment]; isReused && (state.replay.path != path || state.replay.startHeight != row.StartHeight) {
		return
	}
	if state.isListed || state.expected != row.Expected.Outcome && !state.isUnpaid || state.status == state.expected || state.status == "" && state.expected == results.ExpectUsedNonce {
		return
	}
	state.isListed = true
	r.payments[row.Payment] = state
	if state.status == "" && row.Status == results.Pending && r.openNonces[row.NonceKey()] {
		r.addBalanceChange(row.Payment, state.expected, -1)
		r.accounts[row.From].hasUndecidedRow, r.accounts[row.To].hasUndecidedRow = true, true
		r.undecidedCount++
		r.firstUndecided = cmp.Or(r.firstUndecided, fmt.Sprintf("%s row %d%s", path, row.Index, row.FormatLabels()))
		return
	}
	r.report.addDifference(Difference{
		Kind: KindOutcome, File: path, Row: &row.Index, ID: row.ID, Labels: row.Labels, Account: row.From,
		Expected: string(state.expected), Actual: cmp.Or(string(state.status), outcomeAbsent), Height: state.height,
	})
}

func (r *reconciler) compareBalance(kind Kind, account uint32, expected *big.Int, actual uint64) {
	if expected.IsUint64() && expected.Uint64() == actual {
		return
	}
	difference := Difference{Kind: kind, Account: account, Name: r.mapping.GetName(account), Expected: expected.String(), Actual: fmt.Sprint(actual)}
	if state := r.accounts[account]; state != nil {
		difference.OtherTransferCount, difference.Height = state.otherCount, state.firstOtherHeight
	}
	r.report.addDifference(difference)
}
