package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoverKeepsTheBlocksOfAnUnlistedCopy(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hostsPath, agents := n.startAgents("east", "west")
	n.runCommand("up --hosts %s --nodes 2 --accounts %d %s", hostsPath, accountCount, shortSchedule)
	accepted := n.submitUntilFinal("n1", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.runCommand("down")
	require.NoError(t, os.CopyFS(filepath.Join(agents[0].directory, "nodes", "n1"), os.DirFS(filepath.Join(agents[1].directory, "nodes", "n1"))))
	for index, name := range []string{"n0", "n1"} {
		dataDirectory := filepath.Join(agents[index].directory, "nodes", name, "data")
		require.NoError(t, os.RemoveAll(dataDirectory))
		require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	}
	n.runCommand("recover --yes")
	require.Equal(t, accepted.Height, n.waitForResult("n0", accepted.ID).Height)
}
