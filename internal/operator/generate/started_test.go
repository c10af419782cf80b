package generate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestDownIsNoRun(t *testing.T) {
	network, upOptions := newTestNetwork(t)
	require.NoError(t, cluster.Create(t.Context(), network, upOptions))
	_, err := cluster.Down(t.Context(), network, cluster.DownOptions{})
	require.NoError(t, err)
	report, err := CreateNetwork(t.Context(), network, upOptions, testOptions)
	require.NoError(t, err)
	checkNodes(t, network, report)
}

func TestStartThatTheTimelineLacksIsARun(t *testing.T) {
	network, upOptions := newTestNetwork(t)
	require.NoError(t, cluster.Create(t.Context(), network, upOptions))
	local, err := network.ConnectHost(inventory.LocalHost)
	require.NoError(t, err)
	for _, action := range []host.Action{host.Start, host.Kill} {
		failures, err := local.ApplyAction(t.Context(), host.ActionRequest{Action: action, Names: []string{"n1"}})
		require.NoError(t, err)
		require.Empty(t, failures)
	}
	_, err = CreateNetwork(t.Context(), network, upOptions, testOptions)
	require.ErrorContains(t, err, "already run")
}
