package host

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/process"
)

func matchAnyStatus(NodeStatus) bool { return true }

func startFirstNode(t *testing.T, options Options) (*Local, NodeStatus) {
	t.Helper()
	local := newInstalledHost(t, options)
	_, err := createNodes(t, local, "n0")
	require.NoError(t, err)
	applyAction(t, local, Start)
	return local, waitForStatus(t, local, "n0", hasDetail)
}

func TestNodeOfACopyIsNotTakenForTheOriginal(t *testing.T) {
	original, _ := startFirstNode(t, Options{})
	applyAction(t, original, Stop)
	copied := NewLocal(Options{RootDirectory: t.TempDir()})
	require.NoError(t, os.CopyFS(copied.options.RootDirectory, os.DirFS(original.options.RootDirectory)))
	applyAction(t, copied, Start)
	defer applyAction(t, copied, Kill)
	waitForStatus(t, copied, "n0", hasDetail)

	failures, err := original.ApplyAction(t.Context(), ActionRequest{Action: Start})
	require.NoError(t, err)
	require.Len(t, failures, 1)
	require.Contains(t, failures[0].Reason, "a copy")

	// If both start at once, the original's process lives for a moment while the copy's answers.
	current, err := original.readRecord("n0")
	require.NoError(t, err)
	current.Process = process.OS{}.IdentifySelf()
	detail, reason := original.probeNode(t.Context(), current, otherNodeTimeout)
	require.Nil(t, detail)
	require.Contains(t, reason, "a copy")
}

func TestMovedDirectoryKeepsItsProcessWhenAnotherTakesItsPath(t *testing.T) {
	local, running := startFirstNode(t, Options{})
	moved := NewLocal(Options{RootDirectory: filepath.Join(t.TempDir(), "moved")})
	require.NoError(t, os.Rename(local.options.RootDirectory, moved.options.RootDirectory))
	defer applyAction(t, moved, Kill)
	require.NoError(t, os.CopyFS(local.options.RootDirectory, os.DirFS(moved.options.RootDirectory)))
	require.Equal(t, running.PID, waitForStatus(t, moved, "n0", matchAnyStatus).PID)
	require.Zero(t, waitForStatus(t, local, "n0", matchAnyStatus).PID)
}

func TestClaimsDirectoryBelongsToThisUserAlone(t *testing.T) {
	const name = "claims"
	linked, shared, safe := t.TempDir(), t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(linked, name)))
	require.NoError(t, os.Mkdir(filepath.Join(shared, name), 0o700))
	require.NoError(t, os.Chmod(filepath.Join(shared, name), 0o777))
	unsafeParents := []string{linked, shared}
	if os.Geteuid() == 0 {
		foreign := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(foreign, name), 0o700))
		require.NoError(t, os.Chown(filepath.Join(foreign, name), 65534, 65534))
		unsafeParents = append(unsafeParents, foreign)
	}
	_, err := openPrivateDirectory(unsafeParents, name)
	require.ErrorContains(t, err, "only user")
	path, err := openPrivateDirectory(append(unsafeParents, safe), name)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(safe, name), path)
}
