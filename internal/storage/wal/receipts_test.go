package wal_test

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
	"rowena.example/snownet/internal/storage/wal"
)

func TestSyncedReceiptsSurviveAPowerLossAndDamageToAnother(t *testing.T) {
	files, records := vfs.NewMemory(), []wal.ReceiptRecord{{1}, {2}, {3}}
	options := storetest.NewTestOptions(files)
	options.MarkDirectory = "marks"
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		stored, err := dataStore.Log.ReadReceipts()
		require.NoError(t, err)
		require.Empty(t, stored)
		require.NoError(t, dataStore.Log.WriteReceipts(records, true))
		options.Files = files.CutPower(rand.New(rand.NewPCG(0, 0)), 0)
	})
	storetest.FlipBit(t, options.Files, filepath.Join(options.MarkDirectory, wal.ReceiptsFileName), wal.ReceiptFrameSize+frame.HeaderSize)
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		stored, err := dataStore.Log.ReadReceipts()
		require.NoError(t, err)
		require.Equal(t, []wal.ReceiptRecord{records[0], records[2]}, stored)
	})
}
