package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestUnavailableHistoryIsExcusedOnlyWhileItsHolderMayBeSilent(t *testing.T) {
	newNode := func(isArchive bool, firstHeight uint64, lost ...client.HeightRange) inventory.NodeStatus {
		return inventory.NodeStatus{
			Node: inventory.Node{Name: "n0", State: inventory.Active, Archive: isArchive}, Health: client.HealthServing,
			Detail: &client.Status{HistoryRanges: []client.HeightRange{{First: firstHeight, Last: 20}}, LostRanges: lost},
		}
	}
	stopped := inventory.NodeStatus{Node: inventory.Node{Name: "n1", State: inventory.Active}}
	drained := inventory.NodeStatus{Node: inventory.Node{Name: "n1", State: inventory.Drained}}
	complete, backfilling, withLoss := newNode(true, 1), newNode(true, 10), newNode(true, 10, client.HeightRange{First: 1, Last: 9})
	for name, test := range map[string]struct {
		nodes     []inventory.NodeStatus
		isExcused bool
	}{
		"no archive":                   {[]inventory.NodeStatus{newNode(false, 10), drained}, false},
		"no archive, stopped member":   {[]inventory.NodeStatus{newNode(false, 10), stopped}, true},
		"backfilling archive":          {[]inventory.NodeStatus{backfilling}, true},
		"lost blocks":                  {[]inventory.NodeStatus{withLoss}, false},
		"lost blocks, stopped member":  {[]inventory.NodeStatus{withLoss, stopped}, true},
		"complete archive, and others": {[]inventory.NodeStatus{backfilling, complete, stopped}, false},
	} {
		require.Equal(t, test.isExcused, findHistoryOutage(test.nodes) != nil, name)
	}
}
