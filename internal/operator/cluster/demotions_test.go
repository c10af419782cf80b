package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
)

func TestDemotionIsListedOnceOverAFifthOfTheNodesReportIt(t *testing.T) {
	var current inventory.Inventory
	for index := range 5 {
		current.Nodes = append(current.Nodes, inventory.NodeStatus{Node: inventory.Node{Name: fmt.Sprint("n", index), State: inventory.Active}, Health: client.HealthServing, Detail: &client.Status{}})
	}
	demotions := []client.Demotion{{Name: "n0", Fault: "left acknowledged transfers out of its blocks", Height: 7}}
	current.Nodes[4].Detail.Demotions = demotions
	require.Empty(t, observe.DescribeDemotions(current))
	current.Nodes[3].Detail.Demotions = demotions
	require.Len(t, observe.DescribeDemotions(current), 1)
}
