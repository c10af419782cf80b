package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/process"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestUnmountedNodeDirectoryBlocksOnlyAnUnforcedDeletion(t *testing.T) {
	local := newInstalledHost(t, Options{})
	mountPoint := local.getPath(nodesDirectoryName, "n0")
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(mountPoint), 0o700), os.Symlink("/proc", mountPoint)))
	require.NoError(t, local.writeRecordMounts("n0"))
	require.NoError(t, errors.Join(os.Remove(mountPoint), os.Mkdir(mountPoint, 0o700)))

	unwritable, err := ListUnwritableTask.Run(t.Context(), local, []string{"n0"})
	require.NoError(t, err)
	require.Equal(t, []string{"n0"}, unwritable, "a drain evicts only the listed nodes without their host")

	conditions := UninstallConditions{DrainedNames: []string{"n0"}, Copies: inventory.Copies{Held: inventory.AllHeights()}}
	require.ErrorContains(t, local.UninstallDrained(t.Context(), conditions), "no disk is mounted")
	failures, err := local.ApplyAction(t.Context(), ActionRequest{Action: Delete, Preconditions: Preconditions{Copies: &conditions.Copies}})
	require.NoError(t, err)
	require.Len(t, failures, 1)

	require.NoError(t, local.Uninstall(t.Context()))
	require.NoFileExists(t, local.getRecordMountsPath("n0"))
}

// A link to /dev/shm stands in for a writable disk at nodes/. The test deletes only its own directory there.
func TestStatusRecordsAMountedNodesDirectoryThatAnEarlierReleaseDidNot(t *testing.T) {
	const diskDirectory = "/dev/shm"
	name := fmt.Sprint("n", os.Getpid())
	nodeDirectory := filepath.Join(diskDirectory, name)
	if err := os.Mkdir(nodeDirectory, 0o700); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(nodeDirectory)) })
	if !(vfs.OS{}).IsMountPoint(diskDirectory) {
		t.Skipf("%s is not a mount point", diskDirectory)
	}
	local := NewLocal(Options{RootDirectory: t.TempDir()})
	mountPoint := local.getPath(nodesDirectoryName)
	stored := record{Version: recordVersion, NodeInfo: NodeInfo{Name: name}, Process: process.Identity{PID: os.Getpid()}}
	require.NoError(t, errors.Join(os.Symlink(diskDirectory, mountPoint), statefile.WriteJSON(filepath.Join(nodeDirectory, recordFileName), stored)))
	// A status gives up if the lock takes too long.
	clocktest.WaitUntil(t, hosttest.WaitTimeout, "a status has recorded the mount point", func() bool {
		_, err := local.GetStatus(t.Context(), StatusRequest{Names: []string{name}})
		return err == nil && statefile.Exists(local.getRecordMountsPath(name))
	})

	require.NoError(t, errors.Join(os.Remove(mountPoint), os.Mkdir(mountPoint, 0o700)))
	_, err := local.readRecord(name)
	require.ErrorContains(t, err, "no disk is mounted")
}

// All evidence of the mount is on the disk itself.
func TestUnmountedRootDirectoryIsNotAReinstalledHost(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := createNodes(t, local, "n0")
	require.NoError(t, err)
	applyAction(t, local, Start, "n0")
	applyAction(t, local, Kill, "n0")
	rootDirectory, diskDirectory := local.options.RootDirectory, filepath.Join(t.TempDir(), "disk")
	require.NoError(t, errors.Join(os.Rename(rootDirectory, diskDirectory), os.Mkdir(rootDirectory, 0o700)))
	statuses, err := local.GetStatus(t.Context(), StatusRequest{Names: []string{"n0"}})
	require.NoError(t, errors.Join(os.RemoveAll(rootDirectory), os.Rename(diskDirectory, rootDirectory)))
	var violation error
	if err == nil && len(statuses) == 0 {
		violation = errors.New("the host reports no files for n0, whose disk is only unmounted")
	}
	knownissue.ExpectFailure(t, "unrecorded-mount-point", violation)
}
