package observe

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestStatusReportsAForkWhoseHalvesAreStalledAtOneHeight(t *testing.T) {
	const expected = "the chain has forked: n1 and n2 have accepted different blocks at height 8; 'snownet recover' lists the branches"
	var current inventory.Inventory
	for index, blockID := range []string{"aa", "aa", "bb", "bb"} {
		status := inventory.NodeStatus{Node: inventory.Node{Name: fmt.Sprint("n", index), State: inventory.Active}}
		status.SetDetail(&client.Status{Health: client.HealthStalled, AcceptedHeight: 8, AcceptedBlockID: blockID})
		current.Nodes = append(current.Nodes, status)
	}
	var report Report
	report.AddDiagnosis(current)
	require.Contains(t, report.Findings, expected)

	current.Nodes[2].AcceptedHeight, current.Nodes[3].AcceptedHeight = 9, 9
	require.Empty(t, describeFork(current))
}
