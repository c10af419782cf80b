package cluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
)

func TestDrainOfAllHoldersStartsACopyInAnArchiveOutage(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 7, ArchiveCount: new(1)})
	applyFault(t, network, host.Kill, "n0")
	for _, holder := range getStatuses(t, network)[1:4] {
		require.NoError(t, os.WriteFile(filepath.Join(holder.DataDirectory, hosttest.FullHistoryFileName), nil, 0o600))
	}
	_, err := network.Drain(cancelOnWait(t, network), selectNames("n1", "n2", "n3"))
	// A copy starts once a holder is told to leave, or another node becomes an archive node.
	copying := findNames(t, network, func(status NodeStatus) bool { return status.Name != "n0" && (status.Archive || status.PID == 0) })
	require.NotEmpty(t, copying, "the drain waits for a copy that no node makes: %v", err)
	require.NotContains(t, copying, "n3", "mocks copy no block, so the last holder must stay")
}
