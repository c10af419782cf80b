package replay

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/ledger"
)

func buildAccountTable(count int, balance uint64) ledgerclient.AccountTable {
	return ledgerclient.AccountTable{Balances: slices.Repeat([]uint64{balance}, count), NextNonces: make([]uint64, count)}
}

func listAccounts(count int) []uint32 { return slices.Collect(accountset.NewPrefix(count).All()) }

// decideRows executes rows as one block and returns the answers that a node would give.
func decideRows(state *ledger.Ledger, winners map[chain.NonceKey]string, rows []*trackedRow, height uint64) (answers delivery) {
	for _, decided := range rows {
		payment := decided.Payment
		result := client.Result{ID: payment.FormatID(chain.Hash{}), Status: client.StatusRejected, Height: height}
		switch outcomes, _ := state.Apply([]chain.Transfer{{Payment: payment}}); outcomes[0] {
		case chain.Accepted:
			result.Status, winners[payment.NonceKey()] = client.StatusAccepted, result.ID
		case chain.InsufficientFunds:
			result.Reason = client.ReasonInsufficientFunds
		default:
			result.Reason, result.WinnerID = client.ReasonNonceConflict, winners[payment.NonceKey()]
		}
		answers.outcomes = append(answers.outcomes, outcome{JobID: decided.jobID, Result: result, SentAt: decided.dueAt, AnsweredAt: decided.dueAt})
	}
	return answers
}

func TestGeneratedLoadHasOnlyPlannedConflictsInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		accountCount := rapid.IntRange(2, 40).Draw(t, "account count")
		table, accounts := buildAccountTable(accountCount, 0), make(chain.Accounts, accountCount*chain.AccountSize)
		for index := range table.Balances {
			table.Balances[index] = rapid.SampledFrom([]uint64{0, 1, 2, 50, 1000, 1 << 58}).Draw(t, "balance")
			accounts.SetAccount(uint32(index), [32]byte{}, table.Balances[index])
		}
		options := Options{Rate: 500, Duration: time.Second, DoubleSpend: rapid.Float64Range(0, 0.5).Draw(t, "share"), Seed: rapid.Uint64().Draw(t, "seed")}
		source, err := newGeneratedLoad(options, table, listAccounts(accountCount))
		require.NoError(t, err)
		state, winners, random := ledger.New(accounts), map[chain.NonceKey]string{}, rand.New(rand.NewPCG(options.Seed, 1))
		tracked, blockInterval := newTracker(chain.Hash{}, source, 0, nil), rapid.IntRange(1, 200).Draw(t, "block interval")
		var undecided []*trackedRow
		decideSome := func(count int) {
			random.Shuffle(len(undecided), func(i, j int) { undecided[i], undecided[j] = undecided[j], undecided[i] })
			tracked.endJobs(decideRows(state, winners, undecided[:count], tracked.answeredHeight+1))
			undecided = undecided[count:]
		}
		for next, err := range source.listSteps() {
			require.NoError(t, err)
			tracked.addStep(next, func(added *trackedRow) { undecided = append(undecided, added) })
			if random.IntN(blockInterval) == 0 {
				decideSome(random.IntN(len(undecided) + 1))
			}
		}
		decideSome(len(undecided))
		tracked.convertSuspicions()
		summary := tracked.buildSummary(time.Second)
		require.NoError(t, summary.Check())
		requireEqual(t, "submitted", summary.Submitted, 500)
		requireEqual(t, "rejected", summary.Rejected, uint64(summary.ConflictLatencyMs.Count))
		requireEqual(t, "retained groups", len(tracked.nonceGroups)+len(tracked.buffered)+len(source.unansweredCounts), 0)
		if math.Abs(float64(summary.Rejected)-500*options.DoubleSpend) > 2 {
			t.Fatalf("%d conflict groups in 500 rows, expected a share of %g", summary.Rejected, options.DoubleSpend)
		}
	})
}

func TestReferenceLoadShape(t *testing.T) {
	listPayments := func() (payments []chain.Payment, overdraftCount int) {
		options := Options{Rate: 5000, Duration: 10 * time.Second, DoubleSpend: 0.03, Seed: 7}
		source, err := newGeneratedLoad(options, buildAccountTable(1_000_000, 1e9), listAccounts(1_000_000))
		require.NoError(t, err)
		for next, err := range source.listSteps() {
			require.NoError(t, err)
			for _, row := range next.rows {
				payments = append(payments, row.payment)
			}
			if next.isOverdraft {
				overdraftCount++
			}
		}
		return payments, overdraftCount
	}
	payments, overdraftCount := listPayments()
	repeated, _ := listPayments()
	requireEqual(t, "same seed, same load", slices.Equal(payments, repeated), true)
	requireEqual(t, "overdrafts in 10 s", overdraftCount, 750)
	busiestCount := len(slices.DeleteFunc(payments, func(payment chain.Payment) bool { return payment.From != 0 }))
	if busiestCount < 5700 || busiestCount > 6300 {
		t.Errorf("account 0 sends %d of 50,000 transfers, expected about 6,000 under Zipf(1.1)", busiestCount)
	}
}

func TestTraceSchedule(t *testing.T) {
	const timed = "time_ms,from,to,amount\n100,0,1,1\n500,0,1,1\n200,0,1,1\n"
	for name, test := range map[string]struct {
		contents string
		options  Options
		expected string
	}{
		"sorted by time": {timed, Options{}, "[0@100ms 2@200ms 1@500ms]"},
		"rescaled":       {timed, Options{Rate: 1}, "[0@0s 2@500ms 1@2s]"},
		"cut off":        {timed, Options{Duration: 500 * time.Millisecond}, "[0@100ms 2@200ms]"},
		"injected":       {timed, Options{DoubleSpend: 0.25}, "[0@100ms 2@200ms 1@500ms 3@500ms]"},
		"without times":  {"from,to,amount\n0,1,1\n0,1,1\n", Options{}, "[0@0s 1@1ms]"},
		"equal times":    {"time_ms,from,to,amount\n0,0,1,1\n0,0,1,1\n", Options{Rate: 10}, "[0@0s 1@100ms]"},
		"Unix times":     {"time_ms,from,to,amount\n1700000000000,0,1,1\n1700000000020,0,1,1\n", Options{}, "[0@0s 1@20ms]"},
	} {
		opened, err := trace.Open(t.Context(), writeTrace(t, test.contents), 2, nil)
		require.NoError(t, err)
		source, err := newRecordedLoad(test.options, opened, buildAccountTable(2, 0))
		require.NoError(t, err)
		err = source.limitSchedule(t.Context(), opened.RowCount)
		require.NoError(t, err)
		var schedule []string
		for next, err := range source.listSteps() {
			require.NoError(t, err)
			for _, row := range next.rows {
				schedule = append(schedule, fmt.Sprintf("%d@%s", row.index, next.dueAt))
			}
		}
		requireEqual(t, name, fmt.Sprint(schedule), test.expected)
	}
}

func TestNonceShiftRefusesOverflow(t *testing.T) {
	opened, err := trace.Open(t.Context(), writeTrace(t, "from,to,amount,nonce\n0,1,1,0\n0,1,1,\n0,1,1,18446744073709551615\n"), 2, nil)
	require.NoError(t, err)
	_, err = newRecordedLoad(Options{}, opened, ledgerclient.AccountTable{NextNonces: []uint64{math.MaxUint64 - 1, 0}})
	requireErrorContains(t, err, "--keep-nonces")
	_, err = newRecordedLoad(Options{KeepNonces: true}, opened, ledgerclient.AccountTable{NextNonces: []uint64{1, 0}})
	requireErrorContains(t, err, "too close to 2^64-1")
}

func TestSparseNoncesLeaveNoGapAndKeepTheirConflicts(t *testing.T) {
	opened, err := trace.Open(t.Context(), writeTrace(t, "from,to,amount,nonce\n0,1,1,10\n0,1,1,90\n0,1,2,10\n0,1,1,50\n0,1,1,\n"), 2, nil)
	require.NoError(t, err)
	for keepsNonces, expected := range map[bool][]uint64{false: {3, 4, 3, 5, 6}, true: {10, 90, 10, 50, 1 << 32}} {
		source, err := newRecordedLoad(Options{KeepNonces: keepsNonces}, opened, ledgerclient.AccountTable{Balances: []uint64{9, 0}, NextNonces: []uint64{3, 0}})
		require.NoError(t, err)
		var nonces []uint64
		for next, err := range source.listSteps() {
			require.NoError(t, err)
			nonces = append(nonces, next.rows[0].payment.Nonce)
		}
		require.Equal(t, expected, nonces)
	}
}

func TestPendingRowsRankLast(t *testing.T) {
	for pendingCount, expected := range []string{
		"p50 50 ms, p99 99 ms, max 100 ms (count 100)",
		"p50 51 ms, p99 100 ms, max pending (count 101)",
		"p50 51 ms, p99 pending, max pending (count 102)",
	} {
		histogram := newLatencyHistogram()
		for index := range 100 + pendingCount {
			histogram.record(time.Duration(index+1)*time.Millisecond, index >= 100)
		}
		requireEqual(t, "latency", histogram.summarize().String(), expected)
	}
}

func TestPendingRowDoesNotBufferTheWholeRun(t *testing.T) {
	var output bytes.Buffer
	tracked := newTracker(chain.Hash{}, &recordedLoad{}, 0, results.NewBackgroundWriter(&output))
	for index := range uint64(maxBufferedRows + 10) {
		tracked.addStep(step{rows: []plannedRow{{index: index, payment: chain.Payment{Nonce: index}}}}, func(*trackedRow) {})
		if index > 0 {
			tracked.endJobs(delivery{outcomes: []outcome{{JobID: index}}})
		}
	}
	requireEqual(t, "buffered rows", len(tracked.buffered), 0)
	tracked.endUnanswered()
	tracked.flushRows()
	lines := bytes.Split(bytes.TrimSpace(output.Bytes()), []byte("\n"))
	requireEqual(t, "lines", len(lines), 1+maxBufferedRows+10)
	requireEqual(t, "the skipped row is last", bytes.HasPrefix(lines[len(lines)-1], []byte("0,pending,")), true)
}

func TestWrongAnswersAreViolations(t *testing.T) {
	first, rival := chain.Payment{To: 1}, chain.Payment{To: 2}
	accepted := client.Result{Status: client.StatusAccepted, Height: 5}
	lost := client.Result{Status: client.StatusRejected, Reason: client.ReasonNonceConflict, Height: 5, WinnerID: "other"}
	for expected, test := range map[string]struct {
		payments []chain.Payment
		answers  []client.Result
	}{
		"kind free was rejected":   {[]chain.Payment{first}, []client.Result{lost}},
		"has no winner":            {[]chain.Payment{first, rival}, []client.Result{lost, lost}},
		"names other as the":       {[]chain.Payment{first, rival}, []client.Result{accepted, lost}},
		"but the same transfer, r": {[]chain.Payment{first, first}, []client.Result{accepted, {Status: client.StatusAccepted, Height: 6}}},
	} {
		tracked := newTracker(chain.Hash{}, &generatedLoad{balances: make([]uint64, 3)}, 0, nil)
		var answers delivery
		var rivals step
		for index, payment := range test.payments {
			rivals.rows = append(rivals.rows, plannedRow{index: uint64(index), payment: payment})
			test.answers[index].ID = payment.FormatID(chain.Hash{})
			answers.outcomes = append(answers.outcomes, outcome{JobID: uint64(index), Result: test.answers[index]})
		}
		tracked.addStep(rivals, func(*trackedRow) {})
		tracked.endJobs(answers)
		tracked.convertSuspicions()
		requireErrorContains(t, tracked.buildSummary(0).Check(), expected)
	}
}
