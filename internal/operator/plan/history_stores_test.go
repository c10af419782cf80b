package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/storage/history"
)

func TestStoreIsRemovedOnlyOnceAKeptOneHoldsItsBlocks(t *testing.T) {
	archive := inventory.NodeStatus{Node: inventory.Node{Name: "n0", State: inventory.Active, Archive: true}}
	previous, kept := history.StoreConfig{URLs: []string{"old", "new"}}, []string{"new"}
	checkRemoval := func() error {
		return CheckStoreRemoval(inventory.Inventory{Nodes: []inventory.NodeStatus{archive}}, previous, kept, nil)
	}
	require.ErrorContains(t, checkRemoval(), "start the archive node n0")
	require.NoError(t, CheckStoreRemoval(inventory.Inventory{Nodes: []inventory.NodeStatus{archive}}, previous, kept, []string{"old"}))

	archive.SetDetail(&client.Status{
		Health: client.HealthServing, Archive: true, TieredRanges: inventory.Heights{{First: 5, Last: 20}}, UnprovenRanges: inventory.Heights{{First: 1, Last: 4}},
		HistoryStores: []client.HistoryStore{{URL: "old", ProvenRanges: inventory.Heights{{First: 5, Last: 20}}}, {URL: "new", ProvenRanges: inventory.Heights{{First: 10, Last: 20}}}},
	})
	require.ErrorContains(t, checkRemoval(), "heights 1-9")
	previous.URLs = kept // An interrupted command has changed the settings.
	require.ErrorContains(t, checkRemoval(), "heights 1-9")

	current := inventory.Inventory{Nodes: []inventory.NodeStatus{archive}}
	require.Empty(t, ListUnidentifiedStores(current, previous))
	archive.Detail.HistoryStores[1].Error = "it lacks its marker"
	require.Equal(t, kept, ListUnidentifiedStores(current, previous))
	archive.Detail.HistoryStores[1].ProvenRanges[0].First = 1
	require.NoError(t, checkRemoval())
}
