package cluster

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
)

func TestDrainOfAnUnmanagedNodeIsAnnouncedOnTheHosts(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	started := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, started)
	unmanaged := []inventory.NodeStatus{{Node: inventory.Node{Name: "extra", Unmanaged: true}}}
	isAnnounced := func() bool {
		reports, err := host.NewLocal(started.options).GetStatus(t.Context(), host.StatusRequest{})
		require.NoError(t, err)
		observed := slices.Clone(unmanaged)
		observe.MarkAnnouncedNodes(observed, map[string][]host.NodeStatus{started.address: reports})
		return observed[0].DeletionAnnounced
	}
	require.NoError(t, network.RunAnnounced(t.Context(), unmanaged, func(inventory.Inventory) error {
		require.True(t, isAnnounced())
		return nil
	}, func(context.Context) error { return nil }))
	require.False(t, isAnnounced())
}
