package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// expectRefusalForUnreadKeys runs a recovery, and returns the flag with which its refusal gives up those keys.
func (n *testNetwork) expectRefusalForUnreadKeys(arguments ...string) (flag string) {
	refusal := n.startCommand("recover --yes %s", strings.Join(arguments, " ")).expectExit(1, "only on disks that were not read")
	return regexp.MustCompile(`--destroyed [0-9a-f,]+`).FindString(refusal.stderr.String())
}

// payWithoutFirstNode kills n0, and returns the result of a later transfer.
func (n *testNetwork) payWithoutFirstNode() client.Result {
	transfer := n.openWallet().signTransfer(1, 2, 10, 0)
	n.runCommand("fault kill n0")
	return n.submitUntilFinal("n1", transfer)[0]
}

// Old copies are mounted in place of a quorum's data directories, with the same labels.
func TestRecoverTakesNoKeyOnAnUnreadDiskForLost(t *testing.T) {
	for name, isGivenUp := range map[string]bool{"put back": false, "given up": true} {
		t.Run(name, func(t *testing.T) {
			n, otherDisks, names := startNetwork(t, 4, shortSchedule), t.TempDir(), []string{"n1", "n2", "n3"}
			getDataPath := func(name string) string { return filepath.Join(n.directory, "nodes", name, "data") }
			swapDisks := func() {
				for _, name := range names {
					otherPath := filepath.Join(otherDisks, name)
					require.NoError(t, errors.Join(os.Rename(getDataPath(name), otherPath+".mounted"), os.Rename(otherPath, getDataPath(name)), os.Rename(otherPath+".mounted", otherPath)))
				}
			}
			n.waitForBlocks("n0", 1)
			n.runCommand("down")
			for _, name := range names {
				require.NoError(t, os.CopyFS(filepath.Join(otherDisks, name), os.DirFS(getDataPath(name))))
			}
			n.runCommand("up")
			accepted := n.payWithoutFirstNode()
			n.runCommand("down")
			swapDisks()

			flag := n.expectRefusalForUnreadKeys()
			clear(n.clients)
			if isGivenUp {
				report := decodeOutput[struct{ Survivors []string }](n.runCommand("recover --yes %s", flag))
				require.Equal(t, []string{"n0", "n1", "n2", "n3"}, report.Survivors)
				return
			}
			swapDisks()
			n.runCommand("recover --yes")
			require.Equal(t, accepted.Height, n.waitForResult("n0", accepted.ID).Height)
		})
	}
}

func TestRecoverTakesNoSilentHostForLost(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hostsPath, agents := n.startAgents("site0", "site0", "site0", "site0")
	n.runCommand("up --hosts %s --nodes 4 --accounts %d %s", hostsPath, accountCount, shortSchedule)
	n.waitForBlocks("n0", 1)
	accepted := n.payWithoutFirstNode()
	n.runCommand("fault wipe n1 n2")
	n.cutPower(agents[3])

	n.startCommand("recover --yes").expectExit(1, "--destroyed "+agents[3].address)
	agents[3].start(n, "--site", "site0")
	require.True(t, decodeOutput[recoveryReport](n.runCommand("recover --yes")).StartsEpoch)
	require.Equal(t, accepted.Height, n.waitForResult("n0", accepted.ID).Height)
	n.runCommand("down --delete") // The restarted agent ends before the network's cleanup.
}
