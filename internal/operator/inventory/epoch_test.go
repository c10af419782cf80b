package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestHeadOmitsANodeOfAnEarlierEpoch(t *testing.T) {
	nodes := make([]NodeStatus, 2)
	nodes[0].SetDetail(&client.Status{Health: client.HealthStalled, Epoch: new(uint32(0)), AcceptedHeight: 170, RosterSize: 4})
	nodes[1].SetDetail(&client.Status{Health: client.HealthStalled, Epoch: new(uint32(1)), AcceptedHeight: 74, RosterSize: 3})
	MarkEarlierEpochs(nodes, 0)
	height, rosterSize := Inventory{Nodes: nodes}.GetHead()
	require.EqualValues(t, 74, height)
	require.Equal(t, 3, rosterSize)
}
