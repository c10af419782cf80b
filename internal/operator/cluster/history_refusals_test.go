package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/knownissue"
)

func expectHistoryRefusal(t *testing.T, issueName string, err error) {
	t.Helper()
	knownissue.ExpectFailure(t, issueName, err)
	require.ErrorIs(t, err, inventory.ErrHistory)
}

func TestLostHeightsBlockNoDrainAfterTheArchiveRestarts(t *testing.T) {
	archive := NodeStatus{Node: Node{Name: "n0", State: inventory.Active, Archive: true}}
	archive.SetDetail(&client.Status{
		Health: client.HealthServing, Archive: true, AcceptedHeight: 30, LossWitnesses: []string{"n1"},
		HistoryRanges: []client.HeightRange{{First: 10, Last: 30}}, LostRanges: []client.HeightRange{{First: 1, Last: 9}},
	})
	current := inventory.Inventory{Nodes: []NodeStatus{archive, {Node: Node{Name: "n1", State: inventory.Active}}}}
	require.NoError(t, checkHandOver(current, []string{"n1"}))
	archive.Detail.LossWitnesses = nil // The archive node keeps them only in memory.
	expectHistoryRefusal(t, "lost-ranges-block-drain", checkHandOver(current, []string{"n1"}))
}
