package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
)

func TestReconcileExitsUncheckedIfResultsLackARow(t *testing.T) {
	n := startNetwork(t, 1)
	tracePath, resultsPath := filepath.Join(t.TempDir(), "trace.csv"), filepath.Join(t.TempDir(), "results.csv")
	require.NoError(t, os.WriteFile(tracePath, []byte("time_ms,from,to,amount\n0,1,2,5\n0,3,4,5\n"), 0o600))
	n.runCommand("replay %s --results %s", tracePath, resultsPath)
	n.runCommand("reconcile --results %s", resultsPath)

	contents, err := os.ReadFile(resultsPath)
	require.NoError(t, err)
	headerAndFirstRow := bytes.SplitAfter(contents, []byte("\n"))[:2]
	require.NoError(t, os.WriteFile(resultsPath, bytes.Join(headerAndFirstRow, nil), 0o600))
	n.startCommand("reconcile --results %s", resultsPath).expectExit(3, "has only 1 of its trace's 2 rows")
}

func TestDownExitsUncheckedIfAHostWithoutListedNodesIsSilent(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hostsPath, agents := n.startAgents("east", "west")
	n.runCommand("up --hosts %s --nodes 1 --accounts %d", hostsPath, accountCount)
	agents[1].stop()
	n.startCommand("down").expectExit(3, agents[1].address)
	n.runCommand("down --delete --force")
}

func TestRecoverRefusesBesideAnotherRecovery(t *testing.T) {
	n := startNetwork(t, 1)
	network, err := apply.OpenExecutor(n.directory)
	require.NoError(t, err)
	_, endRecovery, err := cluster.BeginRecovery(n.ctx, network)
	require.NoError(t, err)
	defer endRecovery()
	n.startCommand("recover --yes").expectExit(1, "another recovery is running")
}

func TestRecoverRecordsTheEpochForANodeThatCannotStart(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.waitForBlocks("n0", 1)
	n.runCommand("fault wipe n1 n2")
	// A file in place of its data directory keeps n2 from starting, and so from learning the epoch from its peers.
	dataDirectory := filepath.Join(n.directory, "nodes", "n2", "data")
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.WriteFile(dataDirectory, nil, 0o600))
	n.runCommand("recover --yes --destroyed n2")

	epochs, err := host.NewLocal(host.Options{RootDirectory: n.directory}).OpenLineage("n2")
	require.NoError(t, err)
	require.NotZero(t, epochs.GetRecord().Epoch)
	require.Equal(t, *n.getStatus("n0").Epoch, epochs.GetRecord().Epoch)
}

func TestNodeExitsAfterSIGTERMDuringABlockedRead(t *testing.T) {
	n := startNetwork(t, 1)
	n.runCommand("down")
	// The pipe is outside n.directory, because other networks' commands read the genesis file there.
	genesisDirectory := t.TempDir()
	genesisPath := filepath.Join(genesisDirectory, chain.GenesisFileName)
	require.NoError(t, syscall.Mkfifo(genesisPath, 0o600))
	require.NoError(t, os.Symlink(filepath.Join(n.directory, host.GenesisDirectoryName, chain.AccountsFileName), filepath.Join(genesisDirectory, chain.AccountsFileName)))

	node := startCommand(n.ctx, t, "node", "--config", filepath.Join(n.directory, "nodes", "n0", "node.json"), "--genesis-directory", genesisDirectory)
	var pipe *os.File
	n.waitUntil(func() (err error) { // The open fails until the pipe has a reader.
		pipe, err = os.OpenFile(genesisPath, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err
	})
	defer func() { _ = pipe.Close() }()
	node.sendSignal(syscall.SIGTERM).expectExit(1, "has not stopped")
}
