package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/interval"
)

func TestLowDiskBackfillsOnlyBlocksThatNoOtherArchiveHas(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	archive := network.addArchive(c, interval.Range{First: 15, Last: 19})
	network.addArchive(c, interval.Range{First: 1, Last: 9}, interval.Range{First: 15, Last: 19})
	network.addPeer(c, 10, 19)
	backfiller := NewBackfiller(archive.client, archive.storage.History, 1<<30)
	expectFirstHeight := func(expected uint64, hasSpace func(isArchived bool) bool) {
		backfiller.SetSpaceCheck(hasSpace)
		require.NoError(t, backfiller.FillGaps(t.Context(), true))
		require.Equal(t, []interval.Range{{First: expected, Last: 19}}, archive.storage.History.ListRanges())
	}
	expectFirstHeight(15, func(bool) bool { return false })
	expectFirstHeight(10, func(isArchived bool) bool { return !isArchived })
	expectFirstHeight(1, func(bool) bool { return true })
}
