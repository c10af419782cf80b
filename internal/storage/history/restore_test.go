package history_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestRestoreQuarantinedTakesOnlyAncestorsAndLeavesThemUnchecked(t *testing.T) {
	files, blocks := vfs.NewMemory(), storetest.BuildChain(30)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		require.NoError(t, dataStore.History.ConfirmOutcomes([]interval.Range{{First: 1, Last: 30}}, nil))
		require.NoError(t, dataStore.History.QuarantineFrom(1))
	})
	require.Greater(t, len(storetest.ListPaths(t, files, storage.QuarantineDirectoryName, "")), 1)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		require.NoError(t, dataStore.History.RestoreQuarantined(30))
		storetest.RequireRanges(t, dataStore.History)

		// A recovery has replaced the blocks from height 21 on.
		blocks = append(blocks[:21], storetest.BuildBlock(rand.New(rand.NewPCG(9, 9)), 21, blocks[20].ID, 1))
		storetest.AppendBlocks(t, dataStore, blocks[21:])
		for range 2 {
			require.NoError(t, dataStore.History.RestoreQuarantined(30))
			storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 21})
		}
		storetest.CheckHistory(t, dataStore.History, blocks)
		require.Equal(t, []interval.Range{{First: 1, Last: 21}}, dataStore.History.ListUncheckedRanges())
	})
}
