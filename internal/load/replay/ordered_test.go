package replay

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/platform/knownissue"
)

const feeAccount = 4

// executeWithFee is executePayment under rules that pay fee to feeAccount.
func (m *sequentialModel) executeWithFee(payment chain.Payment, fee uint64) results.ExpectedOutcome {
	payment.Amount += fee
	outcome := m.executePayment(payment).Outcome
	if outcome == results.ExpectAccepted {
		m.balances[payment.To] -= fee
		m.balances[feeAccount] += fee
	}
	return outcome
}

// TestGateGivesSequentialOutcomesInAnyOrder executes the sent rows in a random order, and answers them later still.
func TestGateGivesSequentialOutcomesInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		balances, random := append(rapid.SliceOfN(rapid.Uint64Range(0, 20), 4, 4).Draw(t, "balances"), 0), rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		model, network := newSequentialModel(balances, make([]uint64, feeAccount+1)), newSequentialModel(balances, make([]uint64, feeAccount+1))
		fee, sequential := rapid.Uint64Range(0, 3).Draw(t, "fee"), newSequentialModel(balances, make([]uint64, feeAccount+1))
		outcomes := map[*trackedRow]results.ExpectedOutcome{}
		var sent, executed []*trackedRow
		gate := newDependencyGate(balances, func() bool { return fee > 0 }, func(row *trackedRow) { sent = append(sent, row) })
		takeRandom := func(rows *[]*trackedRow) *trackedRow {
			random.Shuffle(len(*rows), func(i, j int) { (*rows)[i], (*rows)[j] = (*rows)[j], (*rows)[i] })
			row := (*rows)[0]
			*rows = (*rows)[1:]
			return row
		}
		const rowCount = 60
		for plannedCount, endedCount := uint64(0), 0; endedCount < rowCount; {
			require.True(t, plannedCount < rowCount || len(sent)+len(executed) > 0, "every remaining row is held")
			switch choice := random.IntN(4); {
			case choice < 2 && plannedCount < rowCount:
				row := &trackedRow{jobID: plannedCount}
				row.Payment = chain.Payment{From: random.Uint32N(4), To: random.Uint32N(4), Amount: random.Uint64N(12), Nonce: random.Uint64N(40)}
				if random.IntN(8) == 0 { // Only fees can fund this row.
					row.From, row.Amount = feeAccount, row.Amount+1
				}
				row.Expected, outcomes[row] = model.executePayment(row.Payment), sequential.executeWithFee(row.Payment, fee)
				gate.addRow(row)
				plannedCount++
			case choice == 2 && len(sent) > 0:
				row := takeRandom(&sent)
				require.Equal(t, outcomes[row], network.executeWithFee(row.Payment, fee), "row %d", row.jobID)
				executed = append(executed, row)
			case choice == 3 && len(executed) > 0:
				row := takeRandom(&executed)
				if row.hasEnded, row.Status = true, results.Rejected; outcomes[row] == results.ExpectAccepted {
					row.Status = results.Accepted
				}
				gate.endRow(row)
				endedCount++
			}
		}
		require.Empty(t, gate.accounts)
	})
}

// The fee account has the amount of its row, and only the earlier row's fee lets it pay its own.
func TestGateHoldsARowOfTheFeeAccountThatOnlyItsOwnFeeLeavesUnfunded(t *testing.T) {
	balances, sentCount := []uint64{10, 0, 0, 0, feeAccount: 5}, 0
	model, gate := newSequentialModel(balances, make([]uint64, len(balances))), newDependencyGate(balances, func() bool { return true }, func(*trackedRow) { sentCount++ })
	for index, payment := range []chain.Payment{{To: 1, Amount: 5}, {From: feeAccount, To: 2, Amount: 5}} {
		gate.addRow(&trackedRow{jobID: uint64(index), Row: results.Row{Payment: payment, Expected: model.executePayment(payment)}})
	}
	var violation error
	if sentCount > 1 {
		violation = errors.New("the row of the fee account was sent before the earlier row was answered")
	}
	knownissue.ExpectFailure(t, "ordered-replay-misses-fee-income", violation)
}

func TestOrderedReplayHoldsOnlyDependentRows(t *testing.T) {
	t.Parallel()
	// Each of 20 payments needs the one before it. Between them, account 30 pays from its own funds.
	var contents strings.Builder
	contents.WriteString("time_ms,from,to,amount,payment_id\n")
	for index := range 20 {
		fmt.Fprintf(&contents, "0,%d,%d,%d,=chain\n0,30,31,1,own\n", index, index+1, 100*(index+1))
	}
	options := Options{TracePath: writeTrace(t, contents.String())}
	summary, _ := startFakeNetwork(t, 2, 32, 100).runLoad(t.Context(), options)
	require.NotZero(t, summary.Rejected)
	requireEqual(t, "rejections by reordering", summary.Reordered, summary.Rejected)
	requireEqual(t, "conflict groups", summary.ConflictLatencyMs.Count, 0)
	require.Contains(t, summary.Format(), "--ordered")

	options.Ordered = true
	summary, rows := startFakeNetwork(t, 2, 32, 100).runLoad(t.Context(), options)
	requireEqual(t, "counts", summary.Counts, Counts{Submitted: 40, Accepted: 40})
	requireEqual(t, "held rows", summary.HeldMs.Count, 19)
	requireEqual(t, "held rows of the chain", countRows(rows, func(row results.Row) bool { return row.Held > 0 && row.PaymentID == "=chain" }), 19)
}
