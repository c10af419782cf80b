package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/platform/knownissue"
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
	var violation error
	if len(copying) == 0 {
		violation = fmt.Errorf("the drain waits for a copy that no node makes: %w", err)
	}
	knownissue.ExpectFailure(t, "joint-drain-waits", violation)
}
