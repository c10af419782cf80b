package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestDeclinedRecoveryCopiesNoStoredBlock(t *testing.T) {
	t.Parallel()
	for _, wipedNames := range []string{"n0 n1 n2 n3", "n0 n1 n2 n3 n4"} {
		t.Run(wipedNames, func(t *testing.T) {
			t.Parallel()
			n, directory := newNetwork(t), filepath.Join(t.TempDir(), "store")
			hostsPath, _ := n.startAgents("east")
			n.runCommand("up --hosts %s --nodes 5 --accounts %d --history-store %s --durable-store", hostsPath, accountCount, directory)
			n.waitForBlocks("n4", 1)
			n.runCommand("fault kill n4")
			paid := decodeOutput[client.Result](n.runCommand("transfer --from 6 --to 5 --amount 7"))
			n.runCommand("backup %s", directory)
			n.runCommand("fault wipe %s", wipedNames)

			// A command prints this line only while no disk has the stored blocks.
			const extension = "the history stores extend the chain"
			declined := n.startCommand("recover").expectExit(1, "not confirmed")
			require.NotContains(t, declined.stderr.String(), "copying blocks")
			require.Contains(t, declined.stderr.String(), extension)
			n.startCommand("recover --yes").expectExit(0, extension)
			require.Equal(t, paid.Height, n.waitForResult("n4", paid.ID).Height)
		})
	}
}
