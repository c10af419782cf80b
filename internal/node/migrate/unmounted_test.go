package migrate

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
	"rowena.example/snownet/internal/storage/wal"
)

// loadNodeWithLog returns a stored node whose log has only the blocks and acceptances at the heights that isKept selects.
func loadNodeWithLog(t *testing.T, isKept func(height uint64) bool) (*vfs.Memory, Directory) {
	files, directory := loadStoredNode(t, 2)
	records := slices.DeleteFunc(listRecords(t, files), func(record chain.Record) bool {
		return record.Kind != chain.BlockRecord && record.Kind != chain.AcceptRecord || !isKept(record.Height)
	})
	removeFiles(t, files, storage.LogDirectoryName)
	rewritten := vfs.NewMemory()
	storetest.UseStore(t, store.Options{Files: rewritten}, func(opened *store.Store) { require.NoError(t, opened.Log.Commit(records)) })
	for _, path := range append(storetest.ListPaths(t, rewritten, storage.LogDirectoryName, ".log"), identityPath) {
		require.NoError(t, vfs.WriteAtomically(files, path, storetest.ReadFile(t, rewritten, path)))
	}
	require.NoError(t, wal.NewClosedLog(files, directory.Path).WriteStage(wal.StageMigrating))
	return files, directory
}

func requireUnavailable(t *testing.T, directory Directory, subdirectory string) {
	t.Helper()
	_, err := directory.Run(t.Context(), markDirectory)
	require.ErrorAs(t, err, new(*label.UnavailableError))
	require.ErrorContains(t, err, subdirectory+" has no label")
}

func TestEmptyHistoryOfANodeThatHasNeverVotedIsLabeledOnlyIfItNeverHadBlocks(t *testing.T) {
	const newestSnapshotHeight = 72
	files, directory := loadNodeWithLog(t, func(height uint64) bool { return height > newestSnapshotHeight })
	removeFiles(t, files, storage.HistoryDirectoryName)
	requireUnavailable(t, directory, storage.HistoryDirectoryName) // It has run, so it may have backfilled.

	require.NoError(t, files.Remove(filepath.Join(directory.Path, nodeconfig.PeerFileName)))
	directory.IsArchive = true
	requireUnavailable(t, directory, storage.HistoryDirectoryName) // 'generate' gives it the whole chain.

	directory.IsArchive = false
	require.NoError(t, directory.Check(t.Context()))
}

func TestEmptySnapshotDirectoryIsNotLabeledBesideALogWithAGap(t *testing.T) {
	// The node has installed the snapshot of height 24 from its peers.
	files, directory := loadNodeWithLog(t, func(height uint64) bool { return height <= 3 || height > 24 && height <= 30 })
	removeFiles(t, files, storage.SnapshotDirectoryName)
	requireUnavailable(t, directory, storage.SnapshotDirectoryName)
}

func TestEmptyPartsAreLabeledOnlyBesideALogThatHasAllTheirBlocks(t *testing.T) {
	const acceptedHeight = 5
	files, directory := loadNodeWithLog(t, func(height uint64) bool { return height <= acceptedHeight })
	removeFiles(t, files, storage.HistoryDirectoryName)
	removeFiles(t, files, storage.SnapshotDirectoryName)
	records := listRecords(t, files)

	quarantinedLog := filepath.Join(directory.Path, storage.QuarantineDirectoryName, "log")
	require.NoError(t, vfs.WriteAtomically(files, quarantinedLog))
	requireUnavailable(t, directory, storage.HistoryDirectoryName)
	require.NoError(t, files.Remove(quarantinedLog))

	_, err := directory.Run(t.Context(), markDirectory)
	require.NoError(t, err)
	require.Equal(t, records, listRecords(t, files))
}
