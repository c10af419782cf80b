package host

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/lineage"
)

// Mounting needs root, so links stand in for mount points. Neither may be renamed or replaced.
func TestWipeDeletesInPlaceOnAnotherDisk(t *testing.T) {
	for _, linkedName := range []string{".", "log"} {
		local := newInstalledHost(t, Options{})
		_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease, GenesisID: 7}}})
		require.NoError(t, err)
		dataDirectory, otherDisk := local.getPath(nodesDirectoryName, "n0", dataDirectoryName), filepath.Join(t.TempDir(), "disk")
		linkPath := filepath.Join(dataDirectory, linkedName)
		require.NoError(t, os.Rename(linkPath, otherDisk))
		require.NoError(t, os.Symlink(otherDisk, linkPath))
		require.NoError(t, os.WriteFile(filepath.Join(otherDisk, "notes.txt"), nil, 0o600))
		require.NoError(t, lineage.WriteVerdict(dataDirectory, lineage.Verdict{}))

		applyAction(t, local, Wipe, "n0")
		require.FileExists(t, filepath.Join(linkPath, "notes.txt"))
		remaining, err := filepath.Glob(filepath.Join(dataDirectory, "log", "[0i]*"))
		require.NoError(t, err)
		require.Empty(t, remaining)
		require.Nil(t, lineage.ReadVerdict(dataDirectory))

		applyAction(t, local, Delete, "n0")
		require.NoDirExists(t, filepath.Dir(dataDirectory))
		require.FileExists(t, filepath.Join(otherDisk, "notes.txt"))
	}
}

func TestDataBehindADanglingLinkIsNotLost(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease}}})
	require.NoError(t, err)
	applyAction(t, local, Start, "n0")
	applyAction(t, local, Kill, "n0")
	current, err := local.readRecord("n0")
	require.NoError(t, err)
	isLost := func() bool { return local.inspectNode(t.Context(), current, 0).DataLost }

	require.NoError(t, os.RemoveAll(current.DataDirectory))
	require.True(t, isLost())
	targetDirectory := filepath.Join(t.TempDir(), "unmounted")
	require.NoError(t, os.Symlink(targetDirectory, current.DataDirectory))
	require.False(t, isLost())
	require.NoError(t, os.Mkdir(targetDirectory, 0o700))
	require.True(t, isLost())
}

// Mounting needs root, so a link to /proc stands in for a mount point.
func TestMountPointWithoutItsDiskIsNotAnEmptiedDirectory(t *testing.T) {
	for _, mountedName := range []string{".", "history"} {
		local := newInstalledHost(t, Options{})
		_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease}}})
		require.NoError(t, err)
		mountPoint := local.getPath(nodesDirectoryName, "n0", dataDirectoryName, mountedName)
		require.NoError(t, errors.Join(os.MkdirAll(mountPoint, 0o700), os.RemoveAll(mountPoint), os.Symlink("/proc", mountPoint)))
		applyAction(t, local, Start, "n0")
		applyAction(t, local, Kill, "n0")
		require.NoError(t, errors.Join(os.Remove(mountPoint), os.Mkdir(mountPoint, 0o700)))

		statuses, err := local.GetStatus(t.Context(), StatusRequest{})
		require.NoError(t, err)
		require.False(t, statuses[0].DataLost)
		failures, err := local.ApplyAction(t.Context(), ActionRequest{Action: Start})
		require.NoError(t, err)
		require.Len(t, failures, 1)
		require.Contains(t, failures[0].Reason, "no disk is mounted")
		require.ErrorContains(t, local.RunWhileStopped(t.Context(), "n0", func(string) error { return nil }), "no disk is mounted")
		_, err = local.readDiskHeights("n0", 0)
		require.ErrorContains(t, err, "no disk is mounted")
		require.ErrorContains(t, local.UninstallDrained(t.Context(), UninstallConditions{DrainedNames: []string{"n0"}}), "no disk is mounted")

		require.NoError(t, os.Remove(mountPoint))
		applyAction(t, local, Start, "n0")
		applyAction(t, local, Kill, "n0")
		require.NoError(t, os.MkdirAll(mountPoint, 0o700))
		applyAction(t, local, Start, "n0")
	}
}

func TestOnlyANewDirectoryWithFilesReplacesAMountedDisk(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease}}})
	require.NoError(t, err)
	mountPoint, coveredDirectory := local.getPath(nodesDirectoryName, "n0", dataDirectoryName), local.getPath("covered")
	require.NoError(t, errors.Join(os.Mkdir(coveredDirectory, 0o700), os.RemoveAll(mountPoint), os.Symlink("/proc", mountPoint)))
	applyAction(t, local, Start, "n0")
	applyAction(t, local, Kill, "n0")
	startNode := func() []Failure {
		require.NoError(t, os.WriteFile(filepath.Join(mountPoint, "peers"), nil, 0o600))
		failures, err := local.ApplyAction(t.Context(), ActionRequest{Action: Start})
		require.NoError(t, err)
		return failures
	}

	require.NoError(t, errors.Join(os.Remove(mountPoint), os.Rename(coveredDirectory, mountPoint)))
	failures := startNode()
	require.Len(t, failures, 1)
	require.Contains(t, failures[0].Reason, "no disk is mounted")

	if id, _ := (vfs.OS{}).GetFileID(mountPoint); id.BirthUnixNano != 0 {
		clocktest.WaitUntil(t, time.Minute, "the file system's coarse clock has passed the last start", func() bool {
			require.NoError(t, errors.Join(os.RemoveAll(mountPoint), os.Mkdir(mountPoint, 0o700)))
			return len(startNode()) == 0
		})
	}
}

func TestStatusRecordsTheMountPointsThatAnEarlierReleaseDidNot(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease}}})
	require.NoError(t, err)
	mountPoint := local.getPath(nodesDirectoryName, "n0", dataDirectoryName)
	require.NoError(t, errors.Join(os.RemoveAll(mountPoint), os.Symlink("/proc", mountPoint)))
	applyAction(t, local, Start, "n0")
	require.NoError(t, local.runNodeLocked(t.Context(), "n0", func(current *record) error {
		current.MountPoints, current.MountPointsUnixNano = nil, 0
		return current.write()
	}))
	// A status gives up if the lock takes too long.
	require.Eventually(t, func() bool {
		_, statusErr := local.GetStatus(t.Context(), StatusRequest{})
		current, err := local.readRecord("n0")
		return statusErr == nil && err == nil && len(current.MountPoints) > 0
	}, 10*time.Second, 10*time.Millisecond)
	applyAction(t, local, Kill, "n0")
	require.NoError(t, errors.Join(os.Remove(mountPoint), os.Mkdir(mountPoint, 0o700)))
	statuses, err := local.GetStatus(t.Context(), StatusRequest{})
	require.NoError(t, err)
	require.False(t, statuses[0].DataLost)
}

func TestMountPointThatOnlyAnEarlierReleaseHasSeenIsNotAnEmptiedDirectory(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease}}})
	require.NoError(t, err)
	mountPoint := local.getPath(nodesDirectoryName, "n0", dataDirectoryName)
	require.NoError(t, errors.Join(os.RemoveAll(mountPoint), os.Symlink("/proc", mountPoint)))
	applyAction(t, local, Start, "n0")
	applyAction(t, local, Kill, "n0")
	require.NoError(t, local.runNodeLocked(t.Context(), "n0", func(current *record) error {
		current.MountPoints, current.MountPointsUnixNano = nil, 0
		return current.write()
	}))
	require.NoError(t, errors.Join(os.Remove(mountPoint), os.Mkdir(mountPoint, 0o700)))
	statuses, err := local.GetStatus(t.Context(), StatusRequest{})
	require.NoError(t, err)
	var violation error
	if statuses[0].DataLost {
		violation = errors.New("the data of an unmounted disk counts as lost")
	}
	knownissue.ExpectFailure(t, "unrecorded-mount-point", violation)
}
