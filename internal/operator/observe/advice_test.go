package observe

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestRecoveryIsAdvisedOnlyWithoutAQuorumOfDisks(t *testing.T) {
	active := inventory.Node{State: inventory.Active}
	member := inventory.NodeStatus{Node: active, AcceptedHeight: 9, Detail: &client.Status{RosterSize: 5, Member: true}}
	adviseWith := func(otherCount int, other inventory.NodeStatus) string {
		statuses := append(slices.Repeat([]inventory.NodeStatus{member}, 5-otherCount), slices.Repeat([]inventory.NodeStatus{other}, otherCount)...)
		return adviseRecovery(inventory.Inventory{Nodes: statuses, Theta: chain.DefaultParameters().Theta})
	}
	stopped, wiped := inventory.NodeStatus{Node: active}, inventory.NodeStatus{Node: active, DataLost: true}
	require.Empty(t, adviseWith(5, stopped))
	require.Empty(t, adviseWith(1, wiped))
	require.Contains(t, adviseWith(2, wiped), "only 3 of 5")
	require.Contains(t, adviseWith(3, wiped), "only 2 of 5")
	require.Contains(t, adviseWith(5, wiped), "only 0 of 5")
	require.Contains(t, adviseWith(3, inventory.NodeStatus{Node: active, Detail: &client.Status{RosterSize: 5}}), "only 2 of 5")
	for _, unobservedCount := range []int{3, 5} {
		advice := adviseWith(unobservedCount, inventory.NodeStatus{Node: active, HostUnreachable: true})
		require.Contains(t, advice, "unknown")
		require.NotContains(t, advice, "recover")
	}
	require.NotContains(t, DescribeSilentHosts(&Report{UnreachableHosts: map[string]string{"a:1": "no credential"}})[0], "remove")
}
