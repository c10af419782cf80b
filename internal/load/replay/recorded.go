package replay

import (
	"cmp"
	"context"
	"fmt"
	"iter"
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
	// nextNonces, indexed by account, are given to the other senders' rows without a nonce. They lie above the kept ones.
	nextNonces []uint64
	model      *sequentialModel
}

// newRecordedLoad takes ownership of table, which must cover the trace's accounts.
func newRecordedLoad(options Options, source *trace.Trace, table ledgerclient.AccountTable) (*recordedLoad, error) {
	l := &recordedLoad{
		trace: source, options: options, accounts: slices.Collect(source.ListAccounts().All()),
		nextNonces: table.NextNonces, firstNonces: make([]uint64, len(source.Senders)),
		model: newSequentialModel(table.Balances, table.NextNonces),
	}
	for account, sender := range source.Senders {
		if err := l.assignNonces(account, sender); err != nil {
			return nil, fmt.Errorf("%s: account %d: %w; give each of its rows a nonce and pass --keep-nonces", options.TracePath, account, err)
		}
	}
	return l, nil
}

func (l *recordedLoad) assignNonces(account int, sender trace.Sender) error {
	needsShift := sender.HasNonces && !l.options.KeepNonces
	if !needsShift && sender.ImplicitCount == 0 {
		return nil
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

func (l *recordedLoad) getDuration() time.Duration {
	duration := l.getDueTime(l.trace.RowCount-1, l.trace.LatestTime)
	return min(duration, cmp.Or(l.options.Duration, duration))
}

func (l *recordedLoad) exceedsDuration(dueAt time.Duration) bool {
	return l.options.Duration > 0 && dueAt >= l.options.Duration
}

// isRivalDue reports whether a rival follows the first rowCount rows, which have had injectedCount.
func (l *recordedLoad) isRivalDue(rowCount, injectedCount uint64) bool {
	return len(l.accounts) > 1 && isConflictDue(injectedCount, rowCount+injectedCount+1, l.options.DoubleSpend)
}

// countScheduledRows returns the number of rows that listSteps yields.
func (l *recordedLoad) countScheduledRows(ctx context.Context) (uint64, error) {
	rowCount, injectedCount := l.trace.RowCount, uint64(0)
	if l.exceedsDuration(l.getDuration()) {
		rowCount = 0
		for row, err := range l.trace.ReadRows(ctx) {
			if err != nil {
				return 0, err
			} else if l.exceedsDuration(l.getDueTime(rowCount, row.Time)) {
				break
			}
			rowCount++
		}
	}
	for position := range rowCount {
		if l.isRivalDue(position+1, injectedCount) {
			injectedCount++
		}
	}
	return rowCount + injectedCount, nil
}

// listOldNonces yields the trace's explicit nonces that are below their account's next nonce.
func (l *recordedLoad) listOldNonces(ctx context.Context) iter.Seq2[chain.NonceKey, error] {
	return func(yield func(chain.NonceKey, error) bool) {
		for row, err := range l.trace.ReadRows(ctx) {
			if (err != nil || row.HasNonce && row.Nonce < l.model.nextNonces[row.From]) && !yield(row.NonceKey(), err) {
				return
			}
		}
	}
}

func (l *recordedLoad) listSteps() iter.Seq2[step, error] {
	return func(yield func(step, error) bool) {
		random := rand.New(rand.NewPCG(l.options.Seed, 0))
		offsets := make([]senderOffsets, len(l.trace.Senders))
		for account, sender := range l.trace.Senders {
			offsets[account] = newSenderOffsets(sender, l.firstNonces[account])
		}
		var position, injectedCount uint64
		for row, err := range l.trace.ReadRows(context.Background()) {
			if err != nil {
				yield(step{}, err)
				return
			}
			next := step{dueAt: l.getDueTime(position, row.Time)}
			if l.exceedsDuration(next.dueAt) {
				return
			}
			position++
			nonceSource := results.NonceFromReplay
			switch sender := l.trace.Senders[row.From]; {
			case !l.options.KeepNonces && sender.HasNonces:
				row.Nonce = l.firstNonces[row.From] + offsets[row.From].assignRowOffset(sender, row)
			case !row.HasNonce:
				row.Nonce = l.nextNonces[row.From]
				l.nextNonces[row.From]++
			default:
				nonceSource = results.NonceFromTrace
			}
			expected := l.model.executePayment(row.Payment)
			expected.NonceSource = nonceSource
			next.rows = []plannedRow{{row.Index, row.Payment, row.Labels, expected}}
			if l.isRivalDue(position, injectedCount) {
				rival := row.Payment
				receiverIndex, _ := slices.BinarySearch(l.accounts, row.To)
				rival.To = l.accounts[(receiverIndex+1+random.IntN(len(l.accounts)-1))%len(l.accounts)]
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
