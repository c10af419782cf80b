package host

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/vfs"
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

// interruptedRemovals fails every removal after the first remainingCount.
type interruptedRemovals struct {
	vfs.FileSystem
	remainingCount *atomic.Int32
}

func (f interruptedRemovals) Remove(path string) error {
	if f.remainingCount.Add(-1) < 0 {
		return errors.New("interrupted")
	}
	return f.FileSystem.Remove(path)
}

func TestInterruptedUninstallCanBeRepeatedWithoutForce(t *testing.T) {
	conditions := UninstallConditions{Copies: inventory.Copies{Held: inventory.AllHeights()}}
	for removalCount, isInterrupted := int32(0), true; isInterrupted; removalCount++ {
		local := newInstalledHost(t, Options{})
		_, err := createNodes(t, local, "n0")
		require.NoError(t, err)
		applyAction(t, local, Retire, "n0")
		options, files := local.options, interruptedRemovals{local.Environment.Files, new(atomic.Int32)}
		files.remainingCount.Store(removalCount)
		options.Environment = local.Environment
		options.Environment.Files = files
		failures, err := NewLocal(options).ApplyAction(t.Context(), ActionRequest{Action: Delete, Preconditions: Preconditions{Copies: &conditions.Copies}})
		require.NoError(t, err)
		isInterrupted = len(failures) > 0

		require.NoError(t, local.UninstallDrained(t.Context(), conditions), "after %d removals", removalCount)
		require.NoDirExists(t, local.getPath(nodesDirectoryName, "n0"))
	}
}
