package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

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
