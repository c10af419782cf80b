package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/protocol/readiness"
)

// A host's image has both the data directory and its high-water mark, so the restored node keeps its key.
func TestRecoverResumesANetworkWhoseQuorumWasRestoredFromImages(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.waitForVoters("n0 n1 n2")
	n.waitForBlocks("n2", 1)
	n.runCommand("down")
	imageDirectory, paths := t.TempDir(), []string{"nodes/n0/data", "nodes/n1/data", "genesis/marks/n0", "genesis/marks/n1"}
	for _, path := range paths {
		require.NoError(t, os.CopyFS(filepath.Join(imageDirectory, path), os.DirFS(filepath.Join(n.directory, path))))
	}
	n.runCommand("up")
	n.waitForVoters("n0 n1 n2")
	for _, name := range []string{"n0", "n1", "n2"} {
		n.waitForBlocks(name, 2)
	}
	accepted := n.submitUntilFinal("n2", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.runCommand("down")
	for _, path := range paths {
		require.NoError(t, os.RemoveAll(filepath.Join(n.directory, path)))
		require.NoError(t, os.CopyFS(filepath.Join(n.directory, path), os.DirFS(filepath.Join(imageDirectory, path))))
	}

	recovery := n.startCommand("recover --yes")
	var violation error
	n.waitUntil(func() error {
		if recovery.hasExited() {
			recovery.expectExit(0)
			return nil
		}
		for _, name := range []string{"n0", "n1"} {
			status, err := n.getClient(name).GetStatus(n.ctx)
			if err != nil || !strings.Contains(status.Reason, readiness.FormatDispute("n2")) {
				return errors.Join(err, fmt.Errorf("recover is running, and %s reports %q", name, status.Reason))
			}
		}
		violation = errors.New("recover restarted the old epoch, in which 2 of 3 validators cannot vote because n2 disputes their logs")
		return nil
	})
	knownissue.ExpectFailure(t, "recover-restarts-disputed-disks", violation)
	recovery.sendSignal(syscall.SIGINT).waitForExit()
	require.True(t, decodeOutput[recoveryReport](n.runCommand("recover --yes --force")).StartsEpoch)
	require.Equal(t, accepted.Height, n.waitForResult("n0", accepted.ID).Height)
}
