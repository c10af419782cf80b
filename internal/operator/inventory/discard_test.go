package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestOnlyLostOrUnprovableHeightsCanBeDiscarded(t *testing.T) {
	archive := NodeStatus{Node: Node{Name: "n0", State: Active}}
	archive.SetDetail(&client.Status{
		Health: client.HealthServing, AcceptedHeight: 30, ArchiveSet: &client.ArchiveSet{Height: 30},
		HistoryRanges: Heights{{First: 10, Last: 30}}, UncheckedRanges: Heights{{First: 10, Last: 12}},
	})
	current := Inventory{Nodes: []NodeStatus{archive}}
	require.NoError(t, current.CanDiscard(Heights{{First: 1, Last: 12}}))
	require.ErrorIs(t, current.CanDiscard(Heights{{First: 1, Last: 13}}), ErrNotLost)
	require.ErrorIs(t, current.CanDiscard(Heights{{First: 31, Last: 31}}), ErrNotAccepted)

	archive.Detail.UnprovenRanges = Heights{{First: 5, Last: 6}}
	require.ErrorIs(t, current.CanDiscard(Heights{{First: 1, Last: 9}}), ErrMayBeHeld)
	archive.Detail.UnprovenRanges = Heights{{First: 10, Last: 20}}
	require.Equal(t, Heights{{First: 21, Last: 30}}, current.listCopies(nil, false).Held)
	archive.Detail.UnprovenRanges = nil

	archive.Detail.ArchiveSet.Members = []client.Archive{{Name: "unlisted"}}
	require.ErrorIs(t, current.CanDiscard(Heights{{First: 1, Last: 9}}), ErrMayBeHeld)
	archive.Detail.ArchiveSet.Members = nil
	current.Nodes = append(current.Nodes, NodeStatus{Node: Node{Name: "n1", State: Active}})
	require.ErrorIs(t, current.CanDiscard(Heights{{First: 1, Last: 9}}), ErrMayBeHeld)

	archive.Detail.ArchiveSet.Discarded = Heights{{First: 1, Last: 9}}
	require.NoError(t, current.CanDiscard(Heights{{First: 1, Last: 9}}))
	require.Empty(t, current.ListMissingHeights())
}
