package e2e

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOriginalNeverUsesTheNodesOfItsCopy(t *testing.T) {
	original := startNetwork(t, 1)
	original.runCommand("down")
	copied := newNetwork(t)
	require.NoError(t, exec.Command("cp", "-a", original.directory, copied.directory).Run())
	copied.runCommand("up")
	original.startCommand("up").expectExit(1, "a copy of this")
	for _, command := range []string{"transfer --from 1 --to 2 --amount 5", "balance 2", "replay --rate 10 --duration 1s"} {
		original.startCommand("%s", command).expectExit(1, "the network is stopped")
	}
	copied.expectBalance("n0", 2, 0, openingBalance)
}
