package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestLostHeightsBlockNoDrainOfANodeThatLackedThem(t *testing.T) {
	archive := &client.Status{
		Archive: true, AcceptedHeight: 30, LossWitnesses: []string{"n1"},
		HistoryRanges: []client.HeightRange{{First: 10, Last: 30}}, LostRanges: []client.HeightRange{{First: 1, Last: 9}},
	}
	current := inventory.Inventory{Nodes: []NodeStatus{
		{Node: Node{Name: "n0", State: inventory.Active, Archive: true}, Health: client.HealthServing, AcceptedHeight: 30, Detail: archive},
		{Node: Node{Name: "n1", State: inventory.Active}},
		{Node: Node{Name: "n2", State: inventory.Active}},
	}}
	expectError := func(expected error, name string) {
		t.Helper()
		require.ErrorIs(t, checkMissingHeights(current, []string{name}), expected)
		require.ErrorIs(t, checkHandOver(current, []string{name}), expected)
	}
	expectError(nil, "n1")
	expectError(inventory.ErrHistory, "n2")
	archive.HistoryRanges[0].First++
	expectError(inventory.ErrHistory, "n1")
}
