package e2e

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// startAgents starts an agent on loopback for each site, and returns the path of their hosts file.
func (n *testNetwork) startAgents(sites ...string) string {
	n.runCommand("init")
	credential, err := os.ReadFile(filepath.Join(n.directory, "credential.pem"))
	require.NoError(n.t, err)
	var addresses []string
	for _, site := range sites {
		directory := n.t.TempDir()
		require.NoError(n.t, os.WriteFile(filepath.Join(directory, "credential.pem"), credential, 0o600))
		// The agent outlives an interrupt, since stopNetwork needs it.
		agent := startCommand(context.Background(), n.t, "agent", "--json", "--listen", "127.0.0.1:0", "--site", site, "--dir", directory)
		var listening struct{ Address string }
		n.waitUntil(func() error { return json.Unmarshal([]byte(agent.stdout.String()), &listening) })
		addresses = append(addresses, listening.Address)
	}
	n.t.Cleanup(func() { // It runs before the agents are killed.
		n.stopNetwork()
		n.runCommand("down --delete")
	})
	path := filepath.Join(n.t.TempDir(), "hosts.txt")
	require.NoError(n.t, os.WriteFile(path, []byte(strings.Join(addresses, "\n")), 0o600))
	return path
}

func TestGeneratedChainContinuesOnHosts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hostsPath := n.startAgents("east", "west")
	const format = "generate --hosts %s --nodes 4 --accounts %d --transfers 3000 --block-transfers 50 %s"
	generated := decodeOutput[struct {
		Height         uint64
		SnapshotHeight uint64   `json:"snapshot_height"`
		ArchiveNodes   []string `json:"archive_nodes"`
	}](n.runCommand(format, hostsPath, accountCount, shortSchedule))
	if !slices.Equal(generated.ArchiveNodes, []string{"n0"}) {
		t.Fatalf("%v hold the history, expected n0", generated.ArchiveNodes)
	}
	n.startCommand(format, hostsPath, accountCount, shortSchedule).expectExit(1, "already holds")

	n.runCommand("up")
	n.waitForStatus("n0 n1", "hold the whole chain as archive nodes", func(status client.Status) bool {
		return status.AcceptedHeight > generated.Height && status.HistoryFromHeight == 1
	})
	n.waitForBlocks("n2", 4) // This outlasts the interval between a node's checks for a gap.
	n.waitForStatus("n2 n3", "extend the snapshot without backfill", func(status client.Status) bool {
		return status.AcceptedHeight > generated.Height && status.HistoryFromHeight == generated.SnapshotHeight+1
	})
	checkAudit(n.startCommand("audit"), "P2")
}
