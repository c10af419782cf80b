package host

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A link to /proc stands in for a mount point. A link to itself fails every call, as a disk with I/O errors does.
func TestStartOnAnUnreadableDiskKeepsTheMountPoints(t *testing.T) {
	for _, test := range []struct{ mountedName, failedName, linkTarget string }{
		{".", ".", dataDirectoryName}, {"history", "history", "history"}, {"history", ".", "missing"},
	} {
		local := newInstalledHost(t, Options{})
		_, err := createNodes(t, local, "n0")
		require.NoError(t, err)
		mountPoint, failedPath := local.getPath(nodesDirectoryName, "n0", dataDirectoryName, test.mountedName), local.getPath(nodesDirectoryName, "n0", dataDirectoryName, test.failedName)
		require.NoError(t, errors.Join(os.RemoveAll(mountPoint), os.Symlink("/proc", mountPoint)))
		applyAction(t, local, Start, "n0")
		applyAction(t, local, Kill, "n0")
		require.NoError(t, errors.Join(os.RemoveAll(failedPath), os.Symlink(test.linkTarget, failedPath)))
		_, err = local.ApplyAction(t.Context(), ActionRequest{Action: Start})
		require.NoError(t, err)
		applyAction(t, local, Kill, "n0")

		require.NoError(t, errors.Join(os.Remove(failedPath), os.MkdirAll(mountPoint, 0o700)))
		require.ErrorContains(t, local.RunWhileStopped(t.Context(), "n0", func(string) error { return nil }), "no disk is mounted", "%+v", test)
	}
}

// The directory is linked to /proc only while writeRecordMounts runs, since no record can be stored there.
func TestNodeOnAnUnmountedNodeDirectoryIsNotCreatedAgain(t *testing.T) {
	for _, mountedName := range []string{".", "n0"} {
		local := newInstalledHost(t, Options{})
		mountPoint := local.getPath(nodesDirectoryName, mountedName)
		require.NoError(t, errors.Join(os.MkdirAll(mountPoint, 0o700), os.Remove(mountPoint), os.Symlink("/proc", mountPoint)))
		require.NoError(t, local.writeRecordMounts("n0"))
		require.NoError(t, errors.Join(os.Remove(mountPoint), os.Mkdir(mountPoint, 0o700)))

		statuses, err := local.GetStatus(t.Context(), StatusRequest{})
		require.NoError(t, err)
		require.Len(t, statuses, 1)
		require.Contains(t, statuses[0].Reason, "no disk is mounted")
		_, err = createNodes(t, local, "n0")
		require.ErrorContains(t, err, "no disk is mounted")

		require.NoError(t, os.Remove(mountPoint))
		_, err = createNodes(t, local, "n0")
		require.NoError(t, err)
		applyAction(t, local, Start, "n0")
		require.NoFileExists(t, local.getRecordMountsPath("n0"))
	}
}
