package cluster

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestUpStartsANodeThatWasExitingWhenItWasFirstObserved(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 3})
	statuses := getStatuses(t, network)
	statuses[1].SetDetail(&client.Status{Health: client.HealthDraining})
	statuses[2].Detail = nil
	starter := nodeStarter{network: network}
	starter.startNodes(t.Context(), statuses)

	_, err := network.ApplyAction(t.Context(), host.ActionRequest{Action: host.Stop, Names: []string{"n0", "n1", "n2"}})
	require.NoError(t, err)
	starter.startNodes(t.Context(), getStatuses(t, network))
	require.Equal(t, []string{"n1", "n2"}, findNames(t, network, func(status inventory.NodeStatus) bool { return status.PID != 0 }), "the stop of n0 followed the start of Up")
}

func TestUpStartsANodeThatExitsWithoutHavingReportedItsStop(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 1})
	starter := nodeStarter{network: network}
	for _, isStartExpected := range []bool{true, false} {
		statuses := getStatuses(t, network)
		starter.startNodes(t.Context(), statuses)
		require.NoError(t, syscall.Kill(statuses[0].PID, syscall.SIGTERM))
		require.Eventually(t, func() bool { return getStatuses(t, network)[0].PID == 0 }, hosttest.WaitTimeout, 10*time.Millisecond)
		isAttempted := starter.startNodes(t.Context(), getStatuses(t, network))
		require.Equal(t, isStartExpected, isAttempted)
		if isStartExpected {
			require.NoError(t, network.WaitUntilVoting(t.Context(), []string{"n0"}))
		}
	}
}
