package statesync

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/storetest"
)

// newForkedBackfiller returns the Backfiller of an archive node with an abandoned block at forkHeight, and
// a gap from there to height 20. Its peer holds the blocks of c from peerFirstHeight on.
func newForkedBackfiller(t *testing.T, forkHeight, peerFirstHeight uint64) (backfiller *Backfiller, c *testChain) {
	t.Helper()
	network := newTestNetwork(t)
	c, _ = buildUpgradedChain(t)
	network.addPeer(c, peerFirstHeight, 30)
	kept := c.blocks[forkHeight]
	header := kept.Header
	header.Position++
	forked := &testChain{blocks: slices.Clone(c.blocks)}
	forked.blocks[forkHeight].Block = chain.NewBlock(header, nil, kept.Transfers)
	require.NotEqual(t, kept.ID, forked.blocks[forkHeight].ID)
	archive := network.addArchive(forked, interval.Range{First: 1, Last: forkHeight})
	storetest.AppendBlocks(t, archive.storage, c.blocks[21:31])
	require.NoError(t, archive.storage.SaveSnapshot(snapshot.NewManifest(25, c.blocks[25].ID, []byte{1}), []byte{1}))
	require.NoError(t, archive.storage.History.SetAccumulator(c.buildAccumulator(30)))
	backfiller = NewBackfiller(archive.client, archive.storage.History, 1<<30)
	return backfiller, c
}

func TestBackfillKeepsTheOnlyCopyOfBlocksBelowAFork(t *testing.T) {
	backfiller, c := newForkedBackfiller(t, 18, 19)
	require.Error(t, backfiller.FillGaps(t.Context(), true))
	require.Empty(t, interval.Subtract([]interval.Range{{First: 1, Last: 17}}, interval.Merge(backfiller.history.ListRanges(), backfiller.history.ListWithheldRanges())))
	require.NoError(t, storetest.BackfillBelowChild(backfiller.history, c.blocks[18:19]))
	storetest.RequireRanges(t, backfiller.history, interval.Range{First: 1, Last: 30})
}

func TestBackfillReplacesAbandonedBlocks(t *testing.T) {
	for _, forkHeight := range []uint64{5, 18} { // Versions 1 and 2.
		t.Run(fmt.Sprint("fork at ", forkHeight), func(t *testing.T) {
			backfiller, c := newForkedBackfiller(t, forkHeight, 1)
			require.NoError(t, backfiller.FillGaps(t.Context(), true))
			storetest.RequireRanges(t, backfiller.history, interval.Range{First: 1, Last: 30})
			block, err := backfiller.history.ReadBlock(forkHeight)
			require.NoError(t, err)
			require.Equal(t, c.blocks[forkHeight].ID, block.ID)
		})
	}
}
