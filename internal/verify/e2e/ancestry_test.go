package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// deleteBlocks leaves the history of the named, stopped node as pruning would: with ID lists and no older block.
func (n *testNetwork) deleteBlocks(name string) {
	paths, err := filepath.Glob(filepath.Join(n.directory, "nodes", name, "data", "history", "*scending.*"))
	require.NoError(n.t, err)
	require.NotEmpty(n.t, paths)
	for _, path := range paths {
		require.NoError(n.t, os.Remove(path))
	}
}

// The network is recovered twice from one backup, and each run accepts another transfer with the same nonce.
// A disk of the first run returns once no node of the second has a block at its height.
func TestDiskOfAnAbandonedRecoveryReturnsToAPrunedNetwork(t *testing.T) {
	n := startNetwork(t, 4, shortSchedule, "--archive 0")
	n.waitForBlocks("n0", 5)
	n.runCommand("down")
	n.runCommand("fault wipe n2 n3")
	restoreBackup := n.saveImages("n0", "n1", "n2", "n3")
	runRecovery := func(receiver uint32) client.Result {
		restoreBackup()
		require.True(t, decodeOutput[recoveryReport](n.runCommand("recover --yes --force")).StartsEpoch)
		n.waitForVoters("n0 n1 n2 n3")
		clear(n.clients) // They remember a position of the earlier run.
		result := n.submitUntilFinal("n1", n.openWallet().signTransfer(1, receiver, 10, 0))[0]
		require.Equal(t, client.StatusAccepted, result.Status)
		return result
	}
	abandoned := runRecovery(2)
	abandonedHeight := n.waitForBlocks("n1", 5).AcceptedHeight
	n.runCommand("down")
	restoreAbandonedDisk := n.saveImages("n1")
	runRecovery(3)
	signer, nonce := n.openWallet(), uint64(0)
	advanceChain := func(minHeight uint64) { // An idle chain makes only one block a second.
		for height := uint64(0); height < minHeight; nonce++ {
			height = n.submitUntilFinal("n0", signer.signTransfer(0, 5, 1, nonce))[0].Height
		}
	}
	advanceChain(abandonedHeight + 72)
	n.runCommand("down")
	restoreAbandonedDisk()
	for _, name := range []string{"n0", "n2", "n3"} {
		n.deleteBlocks(name)
	}

	n.startCommand("up --min-ready 0.75").waitForExit()
	n.waitForHealth("n1", client.HealthDiverged)
	advanceChain(n.waitForHealth("n0 n2 n3", client.HealthServing).AcceptedHeight + 50) // A backfill would have copied the abandoned blocks by then.
	for _, name := range []string{"n0", "n1", "n2", "n3"} {
		_, err := n.getClient(name).WithoutChainChecks().GetBlock(n.ctx, abandoned.Height)
		require.Error(t, err, "%s serves a block that only the abandoned disk holds", name)
		result, _ := n.getClient(name).WithoutChainChecks().GetTransfer(n.ctx, abandoned.ID)
		require.NotEqual(t, client.StatusAccepted, result.Status, name)
	}
}
