package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestSealedFileWithFramesOfTwoChainsServesNoForeignBlock(t *testing.T) {
	blocks := buildSwitchedChain(60, 0)
	files, forkFiles := vfs.NewMemory(), vfs.NewMemory()
	storetest.UseStore(t, storetest.NewTestOptions(forkFiles), func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, buildFork(blocks, 1)[1:])
	})
	var path string
	var copiedLength uint32
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		require.NoError(t, dataStore.History.Sync())
		path, copiedLength = dataStore.History.FindSegment(3).GetPath(), dataStore.History.FindSegment(3).GetOffsets()[2]
	})
	mixed := storetest.ReadFile(t, files, path)
	copy(mixed, storetest.ReadFile(t, forkFiles, path)[:copiedLength])
	storetest.WriteFile(t, files, path, mixed)

	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		setHead(t, dataStore.History, blocks)
		for range 2 {
			for _, expected := range blocks[1:] {
				if served, err := dataStore.History.ReadCheckedBlock(expected.Height); err == nil {
					require.Equal(t, expected.ID, served.ID, "height %d", expected.Height)
				}
			}
			require.NoError(t, dataStore.History.Sync())
		}
		require.NoError(t, dataStore.History.ProveWithheld())
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 3, Last: 60})
	})
}
