package statesync

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
)

func TestTruncatedOldestBackfillIsFetchedAgain(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	network.addArchive(c, interval.Range{First: 1, Last: 19})
	node := network.addPeer(c, 15, 19)
	node.registerPeers()
	runBackfill := func(stored *history.History) (firstHeight uint64) {
		backfiller := NewBackfiller(node.client, stored, 1<<30)
		backfiller.maxRecentBytes = 1
		require.NoError(t, backfiller.FillGaps(t.Context(), false))
		return stored.GetNewestRange().First
	}
	expectedHeight := runBackfill(node.storage.History)

	files := node.files.CutPower(rand.New(rand.NewPCG(1, 1)), 1)
	file, err := files.Open("/data/history/0000000000000014.descending.open", vfs.ReadWrite)
	require.NoError(t, err)
	size, err := file.GetSize()
	require.NoError(t, errors.Join(err, file.Truncate(size/2), file.Close()))
	require.NoError(t, store.Use("/data", store.Options{Files: files}, func(reopened *store.Store) error {
		require.NoError(t, reopened.History.SetAccumulator(c.buildAccumulator(19)))
		require.Greater(t, reopened.History.GetNewestRange().First, expectedHeight)
		var violation error
		if firstHeight := runBackfill(reopened.History); firstHeight > expectedHeight {
			violation = fmt.Errorf("the history begins at height %d, expected %d", firstHeight, expectedHeight)
		}
		knownissue.ExpectFailure(t, "truncated-backfill-not-refetched", violation)
		return nil
	}))
}
