package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
)

func TestChurnDrainsNoArchiveBetweenTwoAttemptsOfABackfill(t *testing.T) {
	current := inventory.Inventory{Theta: 0.55}
	for index := range 6 {
		status := inventory.NodeStatus{Node: inventory.Node{Name: fmt.Sprint("n", index), State: inventory.Active, Archive: index < 2}}
		status.SetDetail(&client.Status{
			Health: client.HealthServing, Voting: true, Member: true, RosterSize: 6, AcceptedHeight: 100, Archive: status.Archive,
			HistoryRanges: []client.HeightRange{{First: 1, Last: 100}},
		})
		current.Nodes = append(current.Nodes, status)
	}
	successor := current.Nodes[1]
	require.True(t, plan.CanChurnDrain(current, successor))

	successor.Detail.HistoryRanges[0].First = 50
	require.False(t, plan.CanChurnDrain(current, successor))
	require.False(t, plan.CanChurnDrain(current, current.Nodes[0]))

	successor.Detail.LostRanges = []client.HeightRange{{First: 1, Last: 49}}
	require.True(t, plan.CanChurnDrain(current, successor), "no copy can fill a lost range")
}
