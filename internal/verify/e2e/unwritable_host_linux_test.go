package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rowena.example/snownet/internal/operator/inventory"
)

func TestNodeDrainsAlthoughItsHostCanWriteNoFile(t *testing.T) {
	n, _, second, _ := startNetworkOnThreeAgents(t)
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	agentPID := second.process.Process.Pid
	require.NoError(t, unix.Prlimit(agentPID, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: limit.Max}, nil))
	defer func() { require.NoError(t, unix.Prlimit(agentPID, unix.RLIMIT_FSIZE, &limit, nil)) }()

	n.runCommand("drain n1")
	leaver := n.getReport().Nodes[1]
	require.Equal(t, inventory.Drained, leaver.State)
	require.Zero(t, leaver.PID)
	n.runCommand("host remove %s", leaver.Host)
	require.NotContains(t, inventory.ListNames(n.getReport().Nodes), leaver.Name)
}
