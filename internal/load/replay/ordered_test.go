package replay

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
)

// TestGateGivesSequentialOutcomesInAnyOrder executes the sent rows in a random order, and answers them later still.
func TestGateGivesSequentialOutcomesInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		balances, random := rapid.SliceOfN(rapid.Uint64Range(0, 20), 4, 4).Draw(t, "balances"), rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		model, network := newSequentialModel(balances, make([]uint64, 4)), newSequentialModel(balances, make([]uint64, 4))
		var sent, executed []*trackedRow
		gate := newDependencyGate(balances, func() bool { return false }, func(row *trackedRow) { sent = append(sent, row) })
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
				row.Expected = model.executePayment(row.Payment)
				gate.addRow(row)
				plannedCount++
			case choice == 2 && len(sent) > 0:
				row := takeRandom(&sent)
				require.Equal(t, row.Expected, network.executePayment(row.Payment), "row %d", row.jobID)
				executed = append(executed, row)
			case choice == 3 && len(executed) > 0:
				row := takeRandom(&executed)
				if row.hasEnded, row.Status = true, results.Rejected; row.Expected.Outcome == results.ExpectAccepted {
					row.Status = results.Accepted
				}
				gate.endRow(row)
				endedCount++
			}
		}
		require.Empty(t, gate.accounts)
	})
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
