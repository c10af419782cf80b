package wal_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestLogOfAnotherBranchThanTheSnapshotIsQuarantined(t *testing.T) {
	files, blocks := vfs.NewMemory(), storetest.BuildChain(3)
	options := storetest.NewTestOptions(files)
	var oldKey chain.ValidatorID
	storetest.UseStore(t, options, func(opened *store.Store) {
		storetest.CommitBlocks(t, opened, blocks[1:])
		rival := storetest.BuildBlock(rand.New(rand.NewPCG(2, 2)), 2, blocks[1].ID, 1)
		require.NoError(t, storetest.SaveBlockSnapshot(opened, rival))
		oldKey = opened.Log.GetIdentity()
	})
	options.RepairLog = true
	storetest.UseStore(t, options, func(opened *store.Store) {
		require.NotEqual(t, oldKey, opened.Log.GetIdentity())
		require.NotEmpty(t, storetest.ListPaths(t, files, storage.QuarantineDirectoryName, ".log"))
	})
}

func TestLogBelowASnapshotIsDeletedOnlyIfItIsProvenOrInTheHistory(t *testing.T) {
	const loggedHeight = 20
	kept := storetest.BuildChain(60)
	abandoned, random := slices.Clone(kept[:5]), rand.New(rand.NewPCG(2, 2))
	for height := uint64(5); height <= loggedHeight; height++ {
		abandoned = append(abandoned, storetest.BuildBlock(random, height, abandoned[height-1].ID, 20))
	}
	for name, test := range map[string]struct {
		logged, history []chain.ExecutedBlock
		snapshotHeight  int
		isDeleted       bool
	}{
		"abandoned branch":                          {logged: abandoned, history: kept[1:31], snapshotHeight: 30},
		"abandoned branch at the snapshot's height": {logged: abandoned, snapshotHeight: loggedHeight},
		"unknown branch":                            {logged: kept, snapshotHeight: 30},
		"blocks in the history":                     {logged: kept, history: kept[1:31], snapshotHeight: 30, isDeleted: true},
		"ancestors of the snapshot":                 {logged: kept, snapshotHeight: loggedHeight, isDeleted: true},
	} {
		t.Run(name, func(t *testing.T) {
			files := vfs.NewMemory()
			options := storetest.NewTestOptions(files)
			storetest.UseStore(t, options, func(opened *store.Store) {
				storetest.CommitBlocks(t, opened, test.logged[1:loggedHeight+1])
				block := kept[test.snapshotHeight]
				manifest := snapshot.NewManifest(block.Height, block.ID, block.ID[:])
				require.NoError(t, opened.Snapshots.AddSnapshot(manifest, func(path string) error {
					return vfs.WriteAtomically(files, path, manifest.EncodeFrame(), block.ID[:])
				}))
			})
			var reportCount int
			options.ReportDamage = func(*storage.DamageError) { reportCount++ }
			storetest.UseStore(t, options, func(opened *store.Store) {
				storetest.AppendBlocks(t, opened, test.history)
				storetest.CommitBlocks(t, opened, kept[test.snapshotHeight+1:])
				require.NoError(t, storetest.SaveBlockSnapshot(opened, kept[60]))
				isQuarantined := map[chain.Hash]bool{}
				require.NoError(t, opened.Log.ReplayQuarantined(func(record chain.Record) {
					isQuarantined[record.BlockID] = isQuarantined[record.BlockID] || record.Kind == chain.BlockRecord
				}))
				for _, block := range test.logged[5 : loggedHeight+1] { // The branches share the blocks below.
					require.Equal(t, !test.isDeleted, isQuarantined[block.ID], "height %d", block.Height)
				}
				require.False(t, isQuarantined[kept[55].ID])
			})
			require.Equal(t, test.isDeleted, reportCount == 0)
		})
	}
}
