package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// A node whose whole disk is unmounted has no record of its earlier run, so it starts as a new one.
func TestRecoverKeepsTheBlocksOfANodeThatWasStartedByHandOnAnEmptyMountPoint(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	mountPoint, disk := t.TempDir(), filepath.Join(t.TempDir(), "disk")
	genesisHash, bootstrapAddress := n.getStatus("n2").GenesisHash, n.findNode("n2").PeerAddress
	port := findFreePortPair(t)
	peerAddress, apiAddress := fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	startExtra := func() *command {
		return startCommand(n.ctx, t, "node", "--name", "extra0", "--site", "site0", "--data-directory", filepath.Join(mountPoint, "data"),
			"--genesis-directory", filepath.Join(mountPoint, "genesis"), "--genesis-hash", genesisHash, "--bootstrap-addresses", bootstrapAddress,
			"--credential-file", filepath.Join(n.directory, "credential.pem"), "--peer-address", peerAddress, "--api-address", apiAddress)
	}
	waitForExtra := func() {
		n.waitUntil(func() error {
			if status, err := client.New("http://" + apiAddress).GetStatus(n.ctx); err != nil || status.AcceptedBlockID == "" {
				return fmt.Errorf("expected extra0 to report its chain, got %+v, %w", status, err)
			}
			return nil
		})
	}
	extra := startExtra()
	n.waitForUnmanagedVoters(1, 0)
	n.waitForBlocks("n2", 1)
	n.runCommand("fault kill n2")
	accepted := n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.waitForUnmanagedVoters(1, accepted.Height)
	extra.sendSignal(syscall.SIGTERM).expectExit(0)
	n.runCommand("fault wipe n0 n1")
	n.runCommand("fault start n2")

	require.NoError(t, errors.Join(os.Rename(mountPoint, disk), os.Mkdir(mountPoint, 0o700)))
	extra = startExtra()
	waitForExtra()
	n.startCommand("recover --yes").expectExit(1, "extra0 runs with the key")
	extra.sendSignal(syscall.SIGTERM).expectExit(0)

	require.NoError(t, errors.Join(os.RemoveAll(mountPoint), os.Rename(disk, mountPoint)))
	n.runCommand("fault start n2")
	startExtra()
	waitForExtra()
	n.runCommand("recover --yes")
	require.Equal(t, accepted.Height, n.waitForResult("n2", accepted.ID).Height)
}
