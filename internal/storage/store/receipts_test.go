package store

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
)

func TestSyncedReceiptsSurviveAPowerLossAndDamageToAnother(t *testing.T) {
	files, records := vfs.NewMemory(), []ReceiptRecord{{1}, {2}, {3}}
	options := newTestOptions(files)
	options.MarkDirectory = "marks"
	useStore(t, options, func(store *Store) {
		stored, err := store.ReadReceipts()
		require.NoError(t, err)
		require.Empty(t, stored)
		require.NoError(t, store.WriteReceipts(records, true))
		options.Files = files.CutPower(rand.New(rand.NewPCG(0, 0)), 0)
	})
	flipBit(t, options.Files, filepath.Join(options.MarkDirectory, receiptsFileName), receiptFrameSize+frameHeaderSize)
	useStore(t, options, func(store *Store) {
		stored, err := store.ReadReceipts()
		require.NoError(t, err)
		require.Equal(t, []ReceiptRecord{records[0], records[2]}, stored)
	})
}
