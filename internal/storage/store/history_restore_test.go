package store

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
)

func TestRestoreQuarantinedTakesOnlyAncestorsAndLeavesThemUnchecked(t *testing.T) {
	files, blocks := vfs.NewMemory(), buildChain(30)
	useStore(t, newTestOptions(files), func(store *Store) {
		appendBlocks(t, store, blocks[1:])
		require.NoError(t, store.History.ConfirmOutcomes([]Range{{1, 30}}, nil))
		require.NoError(t, store.History.QuarantineFrom(1))
	})
	require.Greater(t, len(listPaths(t, files, quarantineDirectoryName, "")), 1)
	useStore(t, newTestOptions(files), func(store *Store) {
		require.NoError(t, store.History.RestoreQuarantined(30))
		requireRanges(t, store.History)

		// A recovery has replaced the blocks from height 21 on.
		blocks = append(blocks[:21], buildBlock(rand.New(rand.NewPCG(9, 9)), 21, blocks[20].ID, 1))
		appendBlocks(t, store, blocks[21:])
		for range 2 {
			require.NoError(t, store.History.RestoreQuarantined(30))
			requireRanges(t, store.History, Range{1, 21})
		}
		checkHistory(t, store.History, blocks)
		require.Equal(t, []Range{{1, 21}}, store.History.ListUncheckedRanges())
	})
}
