package observe

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestStatusNamesTheBottleneckAndDemotedProposers(t *testing.T) {
	current := inventory.Inventory{Theta: 0.55}
	for index, health := range []string{client.HealthServing, client.HealthServing, client.HealthJoining, client.HealthStalled} {
		current.Nodes = append(current.Nodes, inventory.NodeStatus{
			Node: inventory.Node{Name: fmt.Sprint("n", index), State: inventory.Active}, Health: health, Release: fmt.Sprint("v", index), Detail: &client.Status{},
		})
	}
	diagnose := func() *Report {
		report := BuildReport(current.Nodes)
		report.AddDiagnosis(current)
		return report
	}
	current.Nodes[3].Detail = &client.Status{Bottleneck: "entry node", Demotions: []client.Demotion{{Name: "n0", Fault: "was silent", Height: 9}}}
	require.Empty(t, diagnose().Findings, "a stalled node's view is not the network's")

	current.Nodes[0].Detail = &client.Status{Bottleneck: "entry node", Demotions: []client.Demotion{{Name: "n1", Fault: "proposed an invalid block", Height: 7}}}
	require.Equal(t, []string{
		"overloaded at n0; the bottleneck is entry node",
		"the proposer n1 on release v1 is demoted by 1 node: at height 7 it proposed an invalid block",
	}, diagnose().Findings)

	current.Nodes[1].Detail.Bottleneck, current.Nodes[2].Detail.Bottleneck = "block size", "block size"
	require.Equal(t, "block size", diagnose().Bottleneck)
	require.Equal(t, "the network is overloaded; the bottleneck is block size", diagnose().Findings[0])
}
