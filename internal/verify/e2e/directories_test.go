package e2e

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/storage/store"
)

func TestOriginalNeverUsesTheNodesOfItsCopy(t *testing.T) {
	original := startNetwork(t, 1)
	original.runCommand("down")
	copied := newNetwork(t)
	require.NoError(t, exec.Command("cp", "-a", original.directory, copied.directory).Run())
	copied.runCommand("up")
	original.startCommand("up").expectExit(1, "a copy of this")
	for _, command := range []string{"transfer --from 1 --to 2 --amount 5", "balance 2", "replay --rate 10 --duration 1s"} {
		original.startCommand("%s", command).expectExit(1, "the network is stopped")
	}
	copied.expectBalance("n0", 2, 0, openingBalance)
}

func TestDataDirectoryOfAnotherNetworkIsNamedAndKept(t *testing.T) {
	n, other := startNetwork(t, 1), newNetwork(t)
	n.runCommand("down")
	other.runCommand("up --nodes 1 --accounts %d %s", accountCount, shortSchedule)
	target, source := n.findNode("n0").DataDirectory, other.findNode("n0").DataDirectory
	for _, hasSnapshot := range []bool{false, true} {
		other.runCommand("up")
		if hasSnapshot {
			other.runCommand("replay --rate 200 --duration 2s")
		}
		other.waitForStatus("n0", "store a chain", func(status client.Status) bool {
			return status.AcceptedHeight > 0 && (!hasSnapshot || status.SnapshotHeight > 0)
		})
		other.runCommand("down")
		require.NoError(t, os.RemoveAll(target))
		require.NoError(t, exec.Command("cp", "-a", source, target).Run())
		n.startCommand("up").expectExit(1, "belongs to another network")
		_, expected, sourceErr := store.ReadHead(source)
		_, actual, targetErr := store.ReadHead(target)
		require.NoError(t, errors.Join(sourceErr, targetErr))
		require.Equal(t, expected, actual)
	}
}
