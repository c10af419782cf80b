package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestDemotionIsListedOnceOverAFifthOfTheNodesReportIt(t *testing.T) {
	var current inventory.Inventory
	for index := range 5 {
		current.Nodes = append(current.Nodes, NodeStatus{Node: Node{Name: fmt.Sprint("n", index), State: inventory.Active}, Health: client.HealthServing, Detail: &client.Status{}})
	}
	demotions := []client.Demotion{{Name: "n0", Fault: "left acknowledged transfers out of its blocks", Height: 7}}
	current.Nodes[4].Detail.Demotions = demotions
	require.Empty(t, describeDemotions(current))
	current.Nodes[3].Detail.Demotions = demotions
	require.Len(t, describeDemotions(current), 1)
}
