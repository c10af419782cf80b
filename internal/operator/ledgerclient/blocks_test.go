package ledgerclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
)

// silentAgentNetwork has one node whose agent does not answer, and one that has pruned heights 1 to 4.
type silentAgentNetwork struct {
	*testNetwork
	silentName string
}

func (n silentAgentNetwork) GetStatus(context.Context, plan.Selector) (*observe.Report, error) {
	return &observe.Report{UnreachableHosts: map[string]string{"archive-host": "connection refused"}, Nodes: []inventory.NodeStatus{
		{Node: inventory.Node{Name: n.silentName, APIURL: n.Nodes[0].URL, State: inventory.Active, Archive: true}, HostUnreachable: true},
		{Detail: &client.Status{AcceptedHeight: 9, HistoryFromHeight: 5}},
	}}, nil
}

func TestBlocksAreReadFromANodeWhoseAgentIsStopped(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptBlock()
	ledger.network = silentAgentNetwork{network, network.Nodes[0].Name}
	urls, err := ledger.listHolders(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, []string{network.Nodes[0].URL}, urls)

	ledger.network = silentAgentNetwork{network, "replaced"}
	_, err = ledger.listHolders(t.Context(), 1)
	require.ErrorIs(t, err, ErrPruned)
	require.ErrorContains(t, err, "archive-host")
}

func TestBlocksBelowAGapHaveAHolder(t *testing.T) {
	status := client.Status{AcceptedHeight: 9, HistoryFromHeight: 5, HistoryRanges: []client.HeightRange{{First: 1, Last: 2}, {First: 5, Last: 9}}}
	for height, expected := range map[uint64]error{2: nil, 3: ErrPruned, 5: nil} {
		_, err := selectHolders([]inventory.NodeStatus{{Detail: &status}}, height)
		require.ErrorIs(t, err, expected)
	}
}
