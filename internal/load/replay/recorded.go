package replay

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

// minUnixTime separates offsets from Unix times in time_ms: it is 3 years, or a date in 1973.
const minUnixTime = 1e11 * time.Millisecond

// recordedLoad replays a trace.
type recordedLoad struct {
	trace   *trace.Trace
	options Options
	// accounts are the trace's senders and receivers. An injected rival pays one of them.
	accounts []uint32
	// firstNonces, indexed by account, are for the first row of a sender whose nonces are replaced. The others follow without a gap.
	firstNonces []uint64
	// nextNonces, indexed by account, are given to the other senders' rows without a nonce. They lie above the kept ones and, with
	// Options.KeepNonces, in a range that the kept nonces of later traces do not reach by counting.
	nextNonces []uint64
	model      *sequentialModel
	// rowCount is the number of the trace's rows in the schedule.
	rowCount uint64
	duration time.Duration
	// reference is that of each row whose nonce the replay chooses. A row that keeps its nonce has none,
	// unless keptReferences has an equal transfer on the chain, whose retry it is.
	reference      uint64
	keptReferences map[chain.Payment]uint64
	usedForms      usedForms
	// unexpectedLosses has the nonces whose first rows the model takes for repeats, although they were never paid.
	unexpectedLosses map[chain.NonceKey]bool
	// foreignUses has the transfers that have used a row's kept nonce without being a row.
	foreignUses map[chain.NonceKey]chain.Payment
	// resumedNextNonces has the next nonces at the start of a resumed run, and is nil for any other.
	resumedNextNonces []uint64
}

// newRecordedLoad needs a table that covers the trace's accounts.
func newRecordedLoad(options Options, source *trace.Trace, table ledgerclient.AccountTable) (*recordedLoad, error) {
	l := &recordedLoad{
		trace: source, options: options, accounts: slices.Collect(source.ListAccounts().All()),
		rowCount: source.RowCount, nextNonces: slices.Clone(table.NextNonces), firstNonces: make([]uint64, len(source.Senders)),
		model: newSequentialModel(table.Balances, table.NextNonces),
	}
	l.duration = l.getDueTime(source.RowCount-1, source.LatestTime)
	for account, sender := range source.Senders {
		if err := l.assignNonces(account, sender); err != nil {
			return nil, fmt.Errorf("%s: account %d: %w; give each of its rows a nonce and pass --keep-nonces", options.TracePath, account, err)
		}
	}
	return l, nil
}

// applyManifest must precede listSteps.
func (l *recordedLoad) applyManifest(m *manifest, keptReferences map[chain.Payment]uint64, forms usedForms) {
	l.reference, l.keptReferences, l.usedForms = m.Reference, keptReferences, forms
	for account, nonces := range m.GapNonces {
		for _, nonce := range nonces {
			l.model.unusedBelow[chain.NonceKey{Account: account, Nonce: nonce}] = true
		}
	}
}

func (l *recordedLoad) assignNonces(account int, sender trace.Sender) error {
	needsShift := sender.HasNonces && !l.options.KeepNonces
	if !needsShift && sender.ImplicitCount == 0 {
		return nil
	}
	if l.options.KeepNonces && !l.options.usesAdjacentNonces {
		return l.assignSeparateNonces(account, sender)
	}
	next, err := ledgerclient.FindFirstNonce(l.nextNonces[account])
	if err != nil {
		return err
	}
	if needsShift || !sender.HasNonces {
		l.model.nextNonces[account] = next
	}
	highest, shiftCarry := sender.HighestNonce, uint64(0)
	if needsShift {
		l.firstNonces[account] = next
		rank, _ := sender.FindRank(highest)
		highest, shiftCarry = bits.Add64(next, rank, 0)
	}
	if sender.HasNonces {
		if _, countCarry := bits.Add64(highest, sender.ImplicitCount, 0); shiftCarry|countCarry != 0 {
			return fmt.Errorf("nonce %d leaves no room below 2^64 for unused nonces", sender.HighestNonce)
		}
		next = max(next, highest+1)
	}
	l.nextNonces[account] = next
	return nil
}

// assignSeparateNonces sets the first nonce for the rows of account that have none, while its other rows keep theirs.
func (l *recordedLoad) assignSeparateNonces(account int, sender trace.Sender) (err error) {
	next := l.nextNonces[account]
	if sender.HasNonces {
		next = max(next, min(sender.HighestNonce, math.MaxUint64-1)+1)
	}
	if l.nextNonces[account], err = ledgerclient.FindSeparateNonce(next); !sender.HasNonces {
		l.model.nextNonces[account] = l.nextNonces[account]
	}
	return err
}

// getDueTime returns the scheduled time of a row with traceTime, at position in order of time.
func (l *recordedLoad) getDueTime(position uint64, traceTime time.Duration) time.Duration {
	earliest, span := l.trace.EarliestTime, l.trace.LatestTime-l.trace.EarliestTime
	switch {
	case !l.trace.HasTimes || (l.options.Rate > 0 && span == 0):
		return getDueTime(position, cmp.Or(l.options.Rate, DefaultRate))
	case l.options.Rate > 0:
		return convertSeconds(float64(traceTime-earliest) / float64(span) * float64(l.trace.RowCount-1) / l.options.Rate)
	case earliest >= minUnixTime:
		return convertSeconds((traceTime - earliest).Seconds())
	}
	return convertSeconds(traceTime.Seconds())
}

func (l *recordedLoad) getDuration() time.Duration { return l.duration }

// isRivalDue reports whether a rival follows the first rowCount rows, which have had injectedCount.
func (l *recordedLoad) isRivalDue(rowCount, injectedCount uint64) bool {
	return len(l.accounts) > 1 && isConflictDue(injectedCount, rowCount+injectedCount+1, l.options.DoubleSpend)
}

// findEarlierRival returns the receiver of the transfer that has used the nonce of row, if another seed could have drawn it as the rival.
func (l *recordedLoad) findEarlierRival(row chain.Payment) (receiver uint32, isFound bool) {
	winner, isUsed := l.foreignUses[row.NonceKey()]
	_, isTraceAccount := slices.BinarySearch(l.accounts, winner.To)
	return winner.To, isUsed && isTraceAccount && winner.To != row.To && winner.Amount == row.Amount && winner.Reference == row.Reference
}

// limitSchedule ends the schedule at Options.Duration or, if that is 0, after maxRowCount of the trace's rows.
func (l *recordedLoad) limitSchedule(ctx context.Context, maxRowCount uint64) error {
	limit := l.options.Duration
	if limit > l.duration || limit == 0 && maxRowCount == l.rowCount {
		return nil
	}
	l.rowCount, l.duration = 0, limit
	for row, err := range l.trace.ReadRows(ctx) {
		dueAt := l.getDueTime(l.rowCount, row.Time)
		if err != nil || limit > 0 && dueAt >= limit || limit == 0 && l.rowCount == maxRowCount {
			return err
		}
		l.rowCount, l.duration = l.rowCount+1, max(limit, dueAt)
	}
	return nil
}

// countScheduledRows returns the number of rows that listSteps yields.
func (l *recordedLoad) countScheduledRows() uint64 {
	var injectedCount uint64
	for position := range l.rowCount {
		if l.isRivalDue(position+1, injectedCount) {
			injectedCount++
		}
	}
	return l.rowCount + injectedCount
}

func (l *recordedLoad) listSteps() iter.Seq2[step, error] {
	return func(yield func(step, error) bool) {
		random := rand.New(rand.NewPCG(l.options.Seed, 0))
		offsets := make([]senderOffsets, len(l.trace.Senders))
		isRepeated, losses := l.resumedNextNonces != nil, maps.Clone(l.unexpectedLosses)
		var position, injectedCount uint64
		for row, err := range l.trace.ReadRows(context.Background()) {
			if err != nil {
				yield(step{}, err)
				return
			}
			next := step{dueAt: l.getDueTime(position, row.Time)}
			if position == l.rowCount {
				return
			}
			position++
			nonceSource := results.NonceFromReplay
			row.Reference = l.reference
			switch sender := l.trace.Senders[row.From]; {
			case !l.options.KeepNonces && sender.HasNonces:
				row.Nonce = l.firstNonces[row.From] + offsets[row.From].assignRowOffset(sender, row)
			case !row.HasNonce:
				row.Nonce = l.nextNonces[row.From]
				l.nextNonces[row.From]++
			default:
				nonceSource = results.NonceFromTrace
			}
			if row.Payment = l.usedForms.chooseForm(row.Payment); nonceSource == results.NonceFromTrace {
				row.Reference = l.keptReferences[removeReference(row.Payment)]
			}
			isRepeated = isRepeated && row.Nonce < l.resumedNextNonces[row.From]
			next.isRepeated = isRepeated
			expected := l.model.executePayment(row.Payment)
			if expected.NonceSource = nonceSource; losses[row.NonceKey()] {
				expected.Outcome = results.ExpectAccepted // The model's balances stay those of the manifest's other runs.
				delete(losses, row.NonceKey())
			}
			next.rows = []plannedRow{{row.Index, row.Payment, row.Labels, expected}}
			if l.isRivalDue(position, injectedCount) {
				rival := row.Payment
				receiverIndex, _ := slices.BinarySearch(l.accounts, row.To)
				rival.To = l.accounts[(receiverIndex+1+random.IntN(len(l.accounts)-1))%len(l.accounts)]
				if receiver, isFound := l.findEarlierRival(row.Payment); isFound {
					rival.To = receiver
				}
				rival.PublicKey = l.trace.ReceiverKeys[rival.To]
				rival = l.usedForms.chooseForm(rival)
				next.rows = append(next.rows, plannedRow{index: l.trace.RowCount + injectedCount, payment: rival, expected: l.model.executePayment(rival)})
				injectedCount++
			}
			if !yield(next, nil) {
				return
			}
		}
	}
}

func (l *recordedLoad) observeAnswer(*results.Row) {}
