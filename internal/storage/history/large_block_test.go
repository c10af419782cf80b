package history_test

import (
	"math/rand/v2"
	"testing"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestBlockLargerThanASegmentIsIndexed(t *testing.T) {
	t.Parallel()
	random, options := rand.New(rand.NewPCG(1, 2)), storetest.NewTestOptions(vfs.NewMemory())
	options.RetentionBytes = 1 << 20
	blocks := []chain.ExecutedBlock{{Block: &chain.Block{}}}
	for index, transferCount := range []int{10, chain.MaxBlockTransfers, 10} {
		blocks = append(blocks, storetest.BuildBlock(random, uint64(index+1), blocks[index].ID, transferCount))
	}
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		storetest.CheckHistory(t, dataStore.History, blocks)
	})
}
