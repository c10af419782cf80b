package backup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestStagedHistoryStaysNearItsRetention(t *testing.T) {
	const retentionBytes, blockCount, blockTransfers = 256 << 10, 200, 200
	blocks := []chain.ExecutedBlock{{Block: &chain.Block{ID: chain.Hash{1}}}}
	for height := uint64(1); height <= blockCount; height++ {
		transfers, outcomes := make([]chain.Transfer, blockTransfers), slices.Repeat([]chain.Outcome{chain.Accepted}, blockTransfers)
		for index := range transfers {
			transfers[index].Payment = chain.Payment{From: uint32(index), Nonce: height}
		}
		header := chain.Header{Format: chain.Format1, Rules: chain.Rules2, Height: height, Parent: blocks[height-1].ID, OutcomesHash: chain.HashOutcomes(outcomes)}
		blocks = append(blocks, chain.ExecutedBlock{Block: chain.NewBlock(header, nil, transfers), Outcomes: outcomes})
	}
	options := store.Options{
		Archive: true, RetentionBytes: retentionBytes, IsStaged: true,
		Stores: history.StoreConfig{URLs: []string{"file://" + t.TempDir()}, IsDurable: true}, MarksNewStores: true,
	}
	require.NoError(t, store.Use(t.TempDir(), options, func(staged *store.Store) error {
		require.NoError(t, staged.History.SetAccumulator(storetest.BuildAccumulator(16, blocks)))
		writer := &historyWriter{History: staged.History, tieringIntervalBytes: retentionBytes}
		for part := range slices.Chunk(blocks[1:], 4) {
			require.NoError(t, writer.appendPart(t.Context(), history.EncodeBlocks(storetest.ReverseBlocks(part))))
			require.NoError(t, writer.tieringErr)
			require.Less(t, staged.History.GetExcessBytes(), int64(2*retentionBytes), "the chain has 13 times the retention")
		}
		storetest.CheckHistory(t, staged.History, blocks[1:])
		return nil
	}))
}
