package replay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/ledger"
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

// newModelFeeSearch returns a feeSearch that reads the balances of network.
func newModelFeeSearch(network *sequentialModel) *feeSearch {
	return &feeSearch{
		table: ledgerclient.AccountTable{Balances: slices.Clone(network.balances), NextNonces: slices.Clone(network.nextNonces)}, accounts: accountset.NewPrefix(len(network.balances)),
		readBalances: func(accountset.Set, uint64) ([]uint64, error) { return network.balances, nil },
	}
}

// TestGateGivesSequentialOutcomesInAnyOrder executes the sent rows in a random order, and answers them later still.
func TestGateGivesSequentialOutcomesInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		balances, random := rapid.SliceOfN(rapid.Uint64Range(0, 20), feeAccount+1, feeAccount+1).Draw(t, "balances"), rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		model, network := newSequentialModel(balances, make([]uint64, feeAccount+1)), newSequentialModel(balances, make([]uint64, feeAccount+1))
		fee, sequential := rapid.Uint64Range(0, 3).Draw(t, "fee"), newSequentialModel(balances, make([]uint64, feeAccount+1))
		minChargedAmount := rapid.SampledFrom([]uint64{0, 0, 6, 99}).Draw(t, "minChargedAmount")
		getFee := func(row *trackedRow) uint64 { return fee * min(1, (row.Amount+1)/(minChargedAmount+1)) }
		outcomes := map[*trackedRow]results.ExpectedOutcome{}
		var sent, executed []*trackedRow
		gate := newDependencyGate(balances, func() bool { return fee > 0 }, newModelFeeSearch(network), func(row *trackedRow) { sent = append(sent, row) })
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
				row := &trackedRow{jobID: plannedCount, Row: results.Row{Height: 1}}
				row.Payment = chain.Payment{From: random.Uint32N(4), To: random.Uint32N(4), Amount: random.Uint64N(12), Nonce: random.Uint64N(40)}
				if random.IntN(8) == 0 {
					row.From, row.Amount = feeAccount, row.Amount+1
				}
				row.Expected, outcomes[row] = model.executePayment(row.Payment), sequential.executeWithFee(row.Payment, getFee(row))
				gate.addRow(row)
				plannedCount++
			case choice == 2 && len(sent) > 0:
				row := takeRandom(&sent)
				require.Equal(t, outcomes[row], network.executeWithFee(row.Payment, getFee(row)), "row %d", row.jobID)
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

// The trace's amounts fund each row of the fee account, but only the fee of an earlier row lets it pay its own.
func TestOrderedReplayFundsTheFeeAccountWithEarlierFees(t *testing.T) {
	t.Parallel()
	const freeRowCount = 20
	var contents strings.Builder
	// The first row is rejected, and pays no fee. The second waits for it, and the third depends on neither by its amount.
	fmt.Fprintf(&contents, "time_ms,from,to,amount,payment_id\n0,10,1,100,\n0,10,1,0,\n0,%d,2,100,\n", feeAccount)
	for index := range freeRowCount {
		fmt.Fprintf(&contents, "0,%d,%d,1,independent\n", 30+2*index, 31+2*index)
	}
	network := startFakeNetwork(t, 1, 100, 100)
	network.mutex.Lock()
	network.ruleVersion, network.pay = chain.Rules2+1, func(accounts *ledger.Overlay, payment chain.Payment) chain.Outcome {
		const fee = 1
		if accounts.GetBalance(payment.From) < payment.Amount+fee {
			return chain.InsufficientFunds
		}
		accounts.MoveFunds(payment.From, payment.To, payment.Amount)
		accounts.MoveFunds(payment.From, feeAccount, fee)
		return chain.Accepted
	}
	network.mutex.Unlock()
	_, rows := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, contents.String()), Ordered: true})
	require.Equal(t, results.Accepted, rows[2].Status)
	require.Greater(t, rows[2].Height, rows[1].Height)
	heights := map[uint64]bool{}
	for _, row := range rows[3:] {
		heights[row.Height] = true
	}
	require.Less(t, len(heights), freeRowCount, "independent rows must share blocks")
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
