package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/inventory"
)

func TestUnforcedUninstallKeepsAnUndrainedNode(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := createNodes(t, local, "n0", "n1")
	require.NoError(t, err)
	conditions := UninstallConditions{Copies: inventory.Copies{Held: inventory.AllHeights()}}
	for _, action := range []Action{Start, Kill} {
		applyAction(t, local, action, "n1")
		require.ErrorContains(t, local.UninstallDrained(t.Context(), conditions), "n1, which has not drained")
		require.DirExists(t, local.getPath(nodesDirectoryName, "n0"))
	}
	applyAction(t, local, Retire, "n1")
	require.NoError(t, local.UninstallDrained(t.Context(), conditions))
	require.False(t, local.HasNodes())
}
