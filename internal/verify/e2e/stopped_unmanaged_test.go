package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestRecoverKeepsTheBlocksOfAStoppedNodeStartedByHand(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.waitForBlocks("n2", 1)
	n.runCommand("fault kill n2")
	// No other test uses this address, so its ports stay free while the node is stopped.
	extra := n.startNodeByHandAt("extra0", "127.0.0.5:0")
	n.waitForUnmanagedVoters(1, 0)
	accepted := n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.waitForUnmanagedVoters(1, accepted.Height)
	addresses := n.findNode("extra0")
	extra.sendSignal(syscall.SIGKILL).waitForExit()
	n.runCommand("fault wipe n0 n1")
	n.startCommand("recover --yes").expectExit(1, "no host can read the disks of extra0")
	startCommand(n.ctx, t, append(extra.process.Args[1:], "--peer-address", addresses.PeerAddress, "--api-address", strings.TrimPrefix(addresses.APIURL, "http://"))...)
	n.waitUntil(func() error {
		status, err := client.New(addresses.APIURL).GetStatus(n.ctx)
		if err == nil && status.AcceptedHeight < accepted.Height {
			return fmt.Errorf("extra0 has height %d, expected at least %d", status.AcceptedHeight, accepted.Height)
		}
		return err
	})
	require.True(t, decodeOutput[recoveryReport](n.runCommand("recover --yes")).StartsEpoch)
	require.Equal(t, accepted.Height, n.waitForResult("n2", accepted.ID).Height)
}
