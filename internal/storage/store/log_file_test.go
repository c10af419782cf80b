package store

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
)

// It uses the operating system's files, which refuse a direct write that is not aligned.
func TestRecycledSegmentsReplayOnlyTheirNewRecords(t *testing.T) {
	t.Parallel()
	blocks, directory, random := buildChain(300), t.TempDir(), rand.New(rand.NewPCG(4, 4))
	options, fileIDs, segmentCount := Options{LogSegmentBytes: 16 << 10}, map[vfs.FileID]bool{}, uint64(0)
	for height := uint64(0); height < 280; {
		require.NoError(t, Use(directory, options, func(store *Store) error {
			require.Equal(t, height, replayRange(t, store, blocks).Last)
			for range 1 + random.IntN(20) {
				height++
				commitBlocks(t, store, blocks[height:][:1])
				active := store.Log.getActive()
				fileIDs[active.fileID], segmentCount = true, active.number
			}
			if random.IntN(2) == 0 {
				store.Log.recordFailure(ErrSyncFailed) // Close then writes no marker, like a crash.
			}
			return store.SaveSnapshot(NewManifest(height, blocks[height].ID, nil), nil)
		}))
	}
	require.Greater(t, segmentCount, uint64(20))
	require.Less(t, len(fileIDs), 8, "the segments reuse the files of pruned ones")
}

func TestSparesAreBounded(t *testing.T) {
	files, blocks := vfs.NewMemory(), buildChain(100)
	useStore(t, newTestOptions(files), func(store *Store) {
		commitBlocks(t, store, blocks[1:])
		require.NoError(t, store.SaveSnapshot(NewManifest(100, blocks[100].ID, nil), nil))
		require.Len(t, listPaths(t, files, logDirectoryName, ".spare"), maxSpareCount)
		require.Len(t, listPaths(t, files, logDirectoryName, ".log"), 1)
	})
}
