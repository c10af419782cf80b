package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// startWithEvictedNodes returns a roster of three mocks, and six evicted ones that have evictedRelease.
func startWithEvictedNodes(t *testing.T, evictedRelease string) *apply.Executor {
	network := startNetwork(t, UpOptions{NodeCount: 9})
	addMockRelease(t, network, "candidate")
	evicted := []string{"n3", "n4", "n5", "n6", "n7", "n8"}
	applyFault(t, network, host.Kill, evicted...)
	for _, name := range evicted { // The mocks count their roster by the log files.
		require.NoError(t, errors.Join(os.Remove(network.GetPath("nodes", name, "node.log")), network.Local.SetRelease(t.Context(), name, evictedRelease)))
	}
	return network
}

func TestEvictedNodesGiveNoReleaseAQuorum(t *testing.T) {
	t.Parallel()
	network := startWithEvictedNodes(t, "candidate")
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1"), Release: "candidate", Force: true})
	require.NoError(t, err)
	_, err = Add(t.Context(), network, AddOptions{})
	require.NoError(t, err)
	statuses := getStatuses(t, network)
	require.Equal(t, host.DefaultRelease, statuses[9].Release)

	proposals := []client.InvalidProposal{{Proposer: "n1", Height: 7, TimeUnixMs: statuses[1].Detail.StartedAtUnixMs}}
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, filepath.Join(statuses[0].DataDirectory, hosttest.InvalidProposalsFileName), proposals))
	_, err = Add(t.Context(), network, AddOptions{Release: "candidate"})
	require.ErrorIs(t, err, plan.ErrInvalidProposal)
}

func TestEvictedNodesDoNotHideTheReleaseOfTheRoster(t *testing.T) {
	t.Parallel()
	network := startWithEvictedNodes(t, host.DefaultRelease)
	addMockRelease(t, network, "third")
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n0", "n1", "n2"), Release: "candidate", Force: true})
	require.NoError(t, err)
	_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1"), Release: "third", Force: true})
	require.NoError(t, err)
	isRollback, err := classifyReleaseChange(t.Context(), network, getStatuses(t, network)[1:2], "candidate")
	require.NoError(t, err)
	require.True(t, isRollback)
}
