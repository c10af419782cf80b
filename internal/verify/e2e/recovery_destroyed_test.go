package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoverHandsOverTheRoleOfTheLastArchive(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.waitForBlocks("n1", 1)
	dataDirectory := n.findNode("n0").DataDirectory
	n.runCommand("down")
	// A file in place of the directory makes the disk unreadable.
	require.NoError(t, errors.Join(os.RemoveAll(dataDirectory), os.WriteFile(dataDirectory, nil, 0o600)))
	defer func() { require.NoError(t, os.Remove(dataDirectory)) }()
	n.runCommand("recover --yes --force --destroyed n0")
	require.True(t, n.getStatus("n1").Archive)
	require.Contains(t, n.getStatus("n2").KnownArchives, "n1")
}

func TestDestroyedNodeWithAReadableDiskGivesItsBlocksButIsNoSurvivor(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.waitForBlocks("n2", 1)
	n.runCommand("fault kill n2")
	accepted := n.submitUntilFinal("n1", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.runCommand("down")
	n.runCommand("fault wipe n0")
	require.Equal(t, recoveryReport{StartsEpoch: true, Survivors: []string{"n2"}}, decodeOutput[recoveryReport](n.runCommand("recover --yes --destroyed n1")))
	require.Equal(t, accepted.Height, n.waitForResult("n2", accepted.ID).Height)
}
