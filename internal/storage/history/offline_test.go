package history_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestStoredRangesCoverSealedOpenAndUnreadableSegments(t *testing.T) {
	t.Parallel()
	directory, blocks := t.TempDir(), storetest.BuildChain(30)
	options := store.Options{Archive: true, RetentionBytes: history.MinSegmentsInRetention} // Each block gets its own segment.
	require.NoError(t, store.Use(directory, options, func(dataStore *store.Store) error {
		storetest.AppendBlocks(t, dataStore, blocks[20:])
		return storetest.BackfillBelowChild(dataStore.History, storetest.ReverseBlocks(blocks[10:20]))
	}))
	listMissing := func() []interval.Range {
		ranges, err := history.ListStoredRanges(directory)
		require.NoError(t, err)
		missing := []interval.Range{{First: 1, Last: 40}}
		for _, stored := range ranges {
			missing = interval.Subtract(missing, []interval.Range{stored})
		}
		return missing
	}
	require.Equal(t, []interval.Range{{First: 1, Last: 9}, {First: 31, Last: 40}}, listMissing())
	require.NoError(t, os.Truncate(filepath.Join(directory, storage.HistoryDirectoryName, "0000000000000019.descending.sealed"), 3))
	require.Equal(t, []interval.Range{{First: 31, Last: 40}}, listMissing())
}
