package e2e

import (
	"fmt"
	"syscall"
	"testing"

	"rowena.example/snownet/internal/platform/knownissue"
)

func TestRecoverKeepsTheBlocksOfAStoppedNodeStartedByHand(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.waitForBlocks("n2", 1)
	n.runCommand("fault kill n2")
	extra := n.startNodeByHand("extra0")
	n.waitForUnmanagedVoters(1, 0)
	accepted := n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.waitForUnmanagedVoters(1, accepted.Height)
	extra.sendSignal(syscall.SIGKILL).waitForExit()
	n.runCommand("fault wipe n0 n1")
	var violation error
	if report := decodeOutput[struct{ Height uint64 }](n.runCommand("recover --yes")); report.Height <= accepted.Height {
		violation = fmt.Errorf("the epoch starts at height %d, although the disk of extra0 has the accepted block %d", report.Height, accepted.Height)
	}
	knownissue.ExpectFailure(t, "recover-without-stopped-unmanaged-disk", violation)
}
