package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredRangesCoverSealedOpenAndUnreadableSegments(t *testing.T) {
	t.Parallel()
	directory, blocks := t.TempDir(), buildChain(30)
	options := Options{Archive: true, RetentionBytes: minSegmentsInRetention} // Each block gets its own segment.
	require.NoError(t, Use(directory, options, func(store *Store) error {
		appendBlocks(t, store, blocks[20:])
		return backfillBelowChild(store.History, reverseBlocks(blocks[10:20]))
	}))
	listMissing := func() []Range {
		ranges, err := ListStoredRanges(directory)
		require.NoError(t, err)
		missing := []Range{{1, 40}}
		for _, stored := range ranges {
			missing = SubtractRanges(missing, []Range{stored})
		}
		return missing
	}
	require.Equal(t, []Range{{1, 9}, {31, 40}}, listMissing())
	require.NoError(t, os.Truncate(filepath.Join(directory, historyDirectoryName, "0000000000000019.descending.sealed"), 3))
	require.Equal(t, []Range{{31, 40}}, listMissing())
}
