package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
)

func TestUpStartsANodeThatWasExitingWhenItWasFirstObserved(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 3})
	statuses := getStatuses(t, network)
	statuses[1].SetDetail(&client.Status{Health: client.HealthDraining})
	statuses[2].Detail = nil
	starter := nodeStarter{network: network, attemptCounts: map[string]int{}, isStarted: map[string]bool{}}
	_, err := starter.startNodes(t.Context(), statuses)
	require.NoError(t, err)

	_, err = network.applyAction(t.Context(), host.ActionRequest{Action: host.Stop, Names: []string{"n0", "n1", "n2"}})
	require.NoError(t, err)
	_, err = starter.startNodes(t.Context(), getStatuses(t, network))
	require.NoError(t, err)
	require.Equal(t, []string{"n1", "n2"}, findNames(t, network, func(status NodeStatus) bool { return status.PID != 0 }), "the stop of n0 followed the start of Up")
}
