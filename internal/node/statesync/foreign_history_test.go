package statesync

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/platform/knownissue"
)

// newForkedBackfiller returns the Backfiller of an archive node with an abandoned block at forkHeight, and
// a gap from there to height 20. Its peer holds the blocks of c from peerFirstHeight on.
func newForkedBackfiller(t *testing.T, forkHeight, peerFirstHeight uint64) (backfiller *Backfiller, c *testChain) {
	t.Helper()
	network := newTestNetwork(t)
	c, newGenesisState := buildUpgradedChain(t)
	network.addPeer(c, peerFirstHeight, 30)
	kept := c.blocks[forkHeight]
	header := kept.Header
	header.Position++
	forked := &testChain{blocks: slices.Clone(c.blocks)}
	forked.blocks[forkHeight].Block = chain.NewBlock(header, nil, kept.Transfers)
	require.NotEqual(t, kept.ID, forked.blocks[forkHeight].ID)
	archive := network.addArchive(forked, store.Range{First: 1, Last: forkHeight}, store.Range{First: 21, Last: 30})
	require.NoError(t, archive.storage.SaveSnapshot(store.NewManifest(25, c.blocks[25].ID, []byte{1}), []byte{1}))
	require.NoError(t, archive.storage.History.QuarantineForeign(c.blocks[0].ID))
	backfiller = NewBackfiller(archive.client, archive.storage.History, 1<<30)
	backfiller.SetStateSource(newGenesisState)
	return backfiller, c
}

func TestBlocksBelowAForkAreNotLostBeforeTheirRestore(t *testing.T) {
	backfiller, _ := newForkedBackfiller(t, 18, 18)
	require.ErrorIs(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true), errNoPeers)
	require.Empty(t, backfiller.ListLostRanges())
	require.ErrorIs(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true), errNoPeers)
	require.Equal(t, []store.Range{{First: 1, Last: 17}}, backfiller.ListLostRanges())
}

func TestBackfillReplacesAbandonedVersion1Blocks(t *testing.T) {
	backfiller, c := newForkedBackfiller(t, 5, 1)
	var violation error
	fillErr := backfiller.FillGaps(t.Context(), testParameters.Depth, true)
	if block, err := backfiller.history.ReadBlock(5); err == nil && block.ID != c.blocks[5].ID {
		violation = fmt.Errorf("height 5 holds a block of the abandoned chain: %w", fillErr)
	}
	knownissue.ExpectFailure(t, "abandoned-release-1-history", violation)
}
