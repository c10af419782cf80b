package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/inventory"
)

func TestUnmountedNodeDirectoryBlocksOnlyAnUnforcedDeletion(t *testing.T) {
	local, _ := newStoppedHost(t)
	simulateUnmount(t, local.getPath(nodesDirectoryName, "n0"))
	unwritable, err := ListUnwritableTask.Run(t.Context(), local, []string{"n0"})
	require.NoError(t, err)
	require.Equal(t, []string{"n0"}, unwritable, "a drain evicts only the listed nodes without their host")

	conditions := UninstallConditions{DrainedNames: []string{"n0"}, Copies: inventory.Copies{Held: inventory.AllHeights()}}
	require.ErrorContains(t, local.UninstallDrained(t.Context(), conditions), "may be unmounted")
	failures, err := local.ApplyAction(t.Context(), ActionRequest{Action: Delete, Preconditions: Preconditions{Copies: &conditions.Copies}})
	require.NoError(t, err)
	require.Len(t, failures, 1)

	require.NoError(t, local.Uninstall(t.Context()))
	require.NoDirExists(t, local.getMarkDirectory("n0"))
}

func TestNodeOnAnUnmountedNodeDirectoryIsCreatedAgainOnlyAfterAdoption(t *testing.T) {
	for _, mountedName := range []string{".", "n0"} {
		local, _ := newStoppedHost(t)
		simulateUnmount(t, local.getPath(nodesDirectoryName, mountedName))
		statuses, err := local.GetStatus(t.Context(), StatusRequest{})
		require.NoError(t, err)
		require.Len(t, statuses, 1)
		require.Contains(t, statuses[0].Reason, "may be unmounted")
		_, err = createNodes(t, local, "n0")
		require.ErrorContains(t, err, "may be unmounted")

		applyAction(t, local, Adopt, "n0")
		_, err = createNodes(t, local, "n0")
		require.NoError(t, err)
		applyAction(t, local, Start, "n0")
	}
}
