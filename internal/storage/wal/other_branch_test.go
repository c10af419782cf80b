package wal_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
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
