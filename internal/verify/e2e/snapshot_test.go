package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/storage/snapshot"
)

func TestSnapshotSaveTakesAnEarlierStateIfEveryNodeSkippedTheNewest(t *testing.T) {
	n := startNetwork(t, 1, shortSchedule)
	snapshotDirectory := filepath.Join(n.findNode("n0").DataDirectory, "snapshots")
	load := n.startCommand("replay --rate 100 --duration %s", commandTimeout)
	n.waitForStatus("n0", "store three snapshots", func(client.Status) bool {
		paths, _ := filepath.Glob(filepath.Join(snapshotDirectory, "*.snapshot"))
		return len(paths) > 2
	})
	load.sendSignal(syscall.SIGINT).waitForExit()
	n.runCommand("down")
	path := filepath.Join(t.TempDir(), "saved")
	newest := decodeOutput[observe.SavedSnapshot](n.runCommand("snapshot save %s", path))
	require.NoError(t, os.Remove(filepath.Join(snapshotDirectory, fmt.Sprintf("%016d.snapshot", newest.Height))))
	earlier := decodeOutput[observe.SavedSnapshot](n.runCommand("snapshot save %s", path))
	require.NotZero(t, earlier.Height)
	require.Less(t, earlier.Height, newest.Height)
}

func TestSnapshotSaveTakesTheNewestStateThatTheChainCarries(t *testing.T) {
	n := startNetwork(t, 4, shortSchedule)
	genesis, err := host.NewLocal(host.Options{RootDirectory: n.directory}).ReadGenesis()
	require.NoError(t, err)
	delay := genesis.Parameters.SnapshotDelay()
	n.runCommand("fault kill n0")
	load := n.startCommand("replay --rate 100 --duration %s", commandTimeout)
	n.waitForStatus("n1", "commit to a snapshot", func(status client.Status) bool {
		return status.AcceptedHeight > genesis.Parameters.SnapshotInterval+delay
	})
	load.sendSignal(syscall.SIGINT).waitForExit()
	saveSnapshot := func() observe.SavedSnapshot {
		return decodeOutput[observe.SavedSnapshot](n.runCommand("snapshot save %s", filepath.Join(t.TempDir(), "saved")))
	}
	whileRunning := saveSnapshot()
	require.NotZero(t, whileRunning.Height)
	n.runCommand("down")
	whileStopped := saveSnapshot()
	require.GreaterOrEqual(t, whileStopped.Height, whileRunning.Height)

	// The node that was chosen gets intact files with another state, as a faulty release would write them.
	paths, err := snapshot.ListFiles(n.findNode(whileStopped.Node).DataDirectory)
	require.NoError(t, err)
	for _, path := range paths {
		manifest, encoded, err := snapshot.ReadFile(path)
		require.NoError(t, err)
		state, err := execution.DecodeState(genesis, encoded)
		require.NoError(t, err)
		state.Epoch++
		encoded = state.Encode()
		require.NoError(t, snapshot.WriteFile(path, snapshot.NewManifest(manifest.Height, manifest.BlockID, encoded), encoded))
	}
	require.Equal(t, whileStopped.Hash, saveSnapshot().Hash)
}
