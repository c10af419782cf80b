package store_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

// With a retention below the size of a log segment, the log's records outlive the history's blocks. They have no
// outcomes and count as no copy, so each of their heights must stay in the history until Prune has evidence for it.
func TestLogBelowTheSnapshotHoldsNoBlockThatThePrunerHasNotReleased(t *testing.T) {
	const snapshotHeight, releasedHeight, headHeight = 150, 100, 160
	blocks, files := storetest.BuildChain(headHeight), vfs.NewMemory()
	options := store.Options{Files: files, RequiresCopies: true, RetentionBytes: 16 << 10}
	useStore := func(use func(*store.Store)) {
		storetest.UseStore(t, options, func(dataStore *store.Store) {
			dataStore.SetSchedule(chain.Parameters{SnapshotInterval: 50})
			use(dataStore)
		})
	}
	useStore(func(dataStore *store.Store) {
		storetest.CommitBlocks(t, dataStore, blocks[1:])
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		require.NoError(t, storetest.SaveBlockSnapshot(dataStore, blocks[snapshotHeight]))
		require.NoError(t, dataStore.History.Prune(nil, nil))
		options.Files = files.CutPower(rand.New(rand.NewPCG(1, 1)), 0)
	})
	useStore(func(dataStore *store.Store) {
		logged := []interval.Range{storetest.ReplayRange(t, dataStore, blocks)}
		require.Equal(t, []interval.Range{{First: 1, Last: headHeight}}, logged)
		require.Empty(t, interval.Subtract(logged, dataStore.History.ListSyncedRanges()))

		released := []interval.Range{{First: 1, Last: releasedHeight}}
		require.NoError(t, dataStore.History.Prune(released, nil))
		require.Equal(t, logged[0], storetest.ReplayRange(t, dataStore, blocks))
		onlyLogged := interval.Subtract(logged, dataStore.History.ListSyncedRanges())
		require.NotEmpty(t, onlyLogged, "a height that only the log holds must not be reported to peers as a copy")
		require.Empty(t, interval.Subtract(onlyLogged, released))
		storetest.CheckHistory(t, dataStore.History, blocks)
	})
}
