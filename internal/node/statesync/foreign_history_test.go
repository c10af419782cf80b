package statesync

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/storage/snapshot"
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
	archive := network.addArchive(forked, interval.Range{First: 1, Last: forkHeight}, interval.Range{First: 21, Last: 30})
	require.NoError(t, archive.storage.SaveSnapshot(snapshot.NewManifest(25, c.blocks[25].ID, []byte{1}), []byte{1}))
	require.NoError(t, archive.storage.History.QuarantineForeign(c.blocks[0].ID))
	backfiller = NewBackfiller(archive.client, archive.storage.History, 1<<30)
	return backfiller, c
}

func TestBackfillKeepsTheOnlyCopyOfBlocksBelowAFork(t *testing.T) {
	backfiller, _ := newForkedBackfiller(t, 18, 19)
	require.Error(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true))
	require.Empty(t, interval.Subtract([]interval.Range{{First: 1, Last: 17}}, backfiller.history.ListRanges()))
}

func TestBackfillReplacesAbandonedBlocks(t *testing.T) {
	for _, forkHeight := range []uint64{5, 18} { // Versions 1 and 2.
		t.Run(fmt.Sprint("fork at ", forkHeight), func(t *testing.T) {
			backfiller, c := newForkedBackfiller(t, forkHeight, 1)
			var violation error
			fillErr := backfiller.FillGaps(t.Context(), testParameters.Depth, true)
			if block, err := backfiller.history.ReadBlock(forkHeight); err == nil && block.ID != c.blocks[forkHeight].ID {
				violation = fmt.Errorf("height %d holds a block of the abandoned chain: %w", forkHeight, fillErr)
			}
			knownissue.ExpectFailure(t, "foreign-history-below-gap", violation)
		})
	}
}
