package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/storage/store"
)

// saveImages copies the data directories of stopped nodes with their high-water marks, so that a restored node keeps its key.
func (n *testNetwork) saveImages(names ...string) (restoreImages func()) {
	images := map[string]string{}
	for _, name := range names {
		for _, path := range []string{filepath.Join(n.directory, "nodes", name, "data"), filepath.Join(n.directory, "genesis", "marks", name)} {
			images[path] = n.t.TempDir()
			require.NoError(n.t, os.CopyFS(images[path], os.DirFS(path)))
		}
	}
	return func() {
		for path, image := range images {
			require.NoError(n.t, os.RemoveAll(path))
			require.NoError(n.t, os.CopyFS(path, os.DirFS(image)))
		}
	}
}

// Two recoveries begin at the same images. The first one's epoch is the earlier, and survives on one node.
func TestRecoverKeepsTheBranchThatTheOperatorNames(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.waitForBlocks("n2", 1)
	n.runCommand("down")
	restoreBackup := n.saveImages("n0", "n1", "n2")
	n.runCommand("recover --yes --force")
	kept := n.submitUntilFinal("n2", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.runCommand("down")
	keptHeight, _, err := store.ReadHead(n.findNode("n2").DataDirectory)
	require.NoError(t, err)
	restoreFirstEpoch := n.saveImages("n2")
	restoreBackup()
	n.runCommand("recover --yes --force")
	rival := n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 3, 10, 0))[0]
	require.Equal(t, client.StatusAccepted, rival.Status)
	// n0 and n1 now have more votes than n2 has heard from them in the first epoch, but not those votes.
	for nonce := uint64(1); n.getStatus("n0").AcceptedHeight < 3*keptHeight; nonce++ {
		n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 3, 10, nonce))
	}
	n.runCommand("down")
	restoreFirstEpoch()

	_, keptID, err := store.ReadHead(n.findNode("n2").DataDirectory)
	require.NoError(t, err)
	n.startCommand("recover --yes --force").expectExit(1, "different chains", keptID.String(), "--keep BLOCK_ID")
	n.startCommand("recover --yes --keep %.16s", keptID).expectExit(2)
	destroyedFlag := n.expectRefusalForUnreadKeys("--keep", keptID.String())
	require.Equal(t, recoveryReport{StartsEpoch: true, Survivors: []string{"n2"}}, decodeOutput[recoveryReport](n.runCommand("recover --yes --keep %s %s", keptID, destroyedFlag)))
	require.Equal(t, kept.Height, n.waitForResult("n2", kept.ID).Height)
	n.waitForHealth("n0 n1", client.HealthDiverged)
	n.runCommand("restart n0 n1 --resync --force")
	_, err = n.getClient("n0").GetNetwork(n.ctx)
	require.ErrorIs(t, err, client.ErrChainReplaced, "this client got the answer for rival")
	clear(n.clients)
	require.Equal(t, kept.Height, n.waitForResult("n0", kept.ID).Height)
}

func TestRecoverResumesANetworkWhoseQuorumWasRestoredFromImages(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.waitForVoters("n0 n1 n2")
	n.waitForBlocks("n2", 1)
	n.runCommand("down")
	restoreImages := n.saveImages("n0", "n1")
	n.runCommand("up")
	n.waitForVoters("n0 n1 n2")
	for _, name := range []string{"n0", "n1", "n2"} {
		n.waitForBlocks(name, 2)
	}
	accepted := n.submitUntilFinal("n2", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.runCommand("down")
	restoreImages()
	require.True(t, decodeOutput[recoveryReport](n.runCommand("recover --yes %s", n.expectRefusalForUnreadKeys())).StartsEpoch)
	require.Equal(t, accepted.Height, n.waitForResult("n0", accepted.ID).Height)
}

// restoreImagesBesideQuorum returns a network that four validators, started by hand, continue alone. The listed nodes
// are stopped, and no disk or record knows of the four. restoredNames have images that predate the last votes that n2 heard.
func restoreImagesBesideQuorum(t *testing.T, restoredNames ...string) (n *testNetwork, processes []*command, accepted client.Result) {
	n = startNetwork(t, 3, shortSchedule)
	n.waitForVoters("n0 n1 n2")
	n.waitForBlocks("n2", 1)
	n.runCommand("down")
	restoreImages := n.saveImages(restoredNames...)
	n.runCommand("up")
	n.waitForVoters("n0 n1 n2")
	for _, name := range []string{"n0", "n1", "n2"} {
		n.waitForBlocks(name, 2)
	}
	n.runCommand("fault kill n2")
	statePath := filepath.Join(n.directory, "network.json")
	state, err := os.ReadFile(statePath)
	require.NoError(t, err)
	for index := range 4 {
		processes = append(processes, n.startNodeByHand(fmt.Sprint("extra", index)))
	}
	n.waitForUnmanagedVoters(4, 0)
	accepted = n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.waitForUnmanagedVoters(4, accepted.Height)
	n.runCommand("fault kill n0 n1")
	restoreImages()
	require.NoError(t, os.WriteFile(statePath, state, 0o600))
	return n, processes, accepted
}

func TestRecoverOfDisputedDisksStartsNoEpochBesideARunningQuorum(t *testing.T) {
	n, _, accepted := restoreImagesBesideQuorum(t, "n0", "n1")
	require.False(t, decodeOutput[recoveryReport](n.runCommand("recover --yes")).StartsEpoch)
	require.Equal(t, accepted.Height, n.waitForResult("n2", accepted.ID).Height)
}

func TestForcedRecoverOfImagesStartsNoEpochBesideARunningQuorum(t *testing.T) {
	n, _, accepted := restoreImagesBesideQuorum(t, "n0", "n1", "n2")
	n.startCommand("recover --yes --force").expectExit(1, "a quorum may still be running")
	n.runCommand("up")
	require.Equal(t, accepted.Height, n.waitForResult("n2", accepted.ID).Height)
}
