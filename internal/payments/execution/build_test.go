package execution

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
)

// Each part with verdicts must yield its batch again, and no nonce that the block could use may be left unused.
func TestBlockFromBatchesIsValidAndComplete(t *testing.T) {
	accounts := make(chain.Accounts, 4*chain.AccountSize)
	genesis, err := chain.NewGenesis(chain.DefaultParameters(), accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
	require.NoError(t, err)
	table := ledger.DefaultRuleTable()
	rules := table[chain.Rules2]
	rules.MaxAccountGaps = ledger.GuaranteedGaps
	table[chain.Rules2] = rules
	rapid.Check(t, func(t *rapid.T) {
		drawTransfers := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) chain.Transfer {
			return buildTransfer(rapid.Uint32Max(1).Draw(t, "from"), rapid.Uint64Max(1).Draw(t, "amount"), rapid.Uint64Max(30).Draw(t, "nonce"))
		}), 1, 12)
		var batches []chain.Batch
		for index := range rapid.IntRange(1, 5).Draw(t, "batchCount") {
			batches = append(batches, chain.Batch{Transfers: drawTransfers.Draw(t, "batch"), Verdicts: []chain.Verdict{{Machine: uint64(index)}}})
		}
		state := NewState(genesis, accounts)
		state.SetRuleTable(table)
		built, result, waiting := state.BuildFromBatches(nil, chain.Header{}, nil, batches, drawTransfers.Draw(t, "loose"))
		block, err := chain.DecodeBlock(built.Bytes())
		require.NoError(t, err)
		executed, err := state.Execute(nil, block)
		require.NoError(t, err)
		require.NotContains(t, executed.Outcomes, chain.NonceUsed)
		rest := block.Transfers
		for _, part := range block.Parts {
			transfers := slices.Clone(rest[:part.Count])
			for position, index := range part.SkippedIndexes {
				transfers = slices.Insert(transfers, index, part.Skipped[position])
			}
			if rest = rest[part.Count:]; len(part.Verdicts) > 0 {
				require.Equal(t, batches[part.Verdicts[0].Machine].Transfers, transfers)
			}
		}
		for _, batch := range batches {
			for _, transfer := range batch.Transfers {
				require.Equal(t, state.GetNonceState(result, transfer.NonceKey()) != ledger.NonceUsed, slices.Contains(waiting, transfer))
			}
		}
	})
}
