package host

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/store"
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
		require.NoError(t, lineage.WriteVerdict(vfs.OS{}, dataDirectory, lineage.Verdict{}))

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

// newStoppedHost returns a host whose node n0 has the key 7, and has run.
func newStoppedHost(t *testing.T) (local *Local, dataDirectory string) {
	local = newInstalledHost(t, Options{})
	created, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease, GenesisID: 7}}})
	require.NoError(t, err)
	applyAction(t, local, Start, "n0")
	applyAction(t, local, Kill, "n0")
	return local, created[0].DataDirectory
}

// simulateUnmount leaves an empty directory at path. remount puts the original back.
func simulateUnmount(t *testing.T, path string) (remount func()) {
	diskDirectory := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, errors.Join(os.Rename(path, diskDirectory), os.Mkdir(path, 0o700)))
	return func() { require.NoError(t, errors.Join(os.RemoveAll(path), os.Rename(diskDirectory, path))) }
}

func requireRefusal(t *testing.T, local *Local, action Action, expectedText string) {
	t.Helper()
	failures, err := local.ApplyAction(t.Context(), ActionRequest{Action: action, Names: []string{"n0"}})
	require.NoError(t, err)
	require.Len(t, failures, 1, action)
	require.Contains(t, failures[0].Reason, expectedText)
}

// requireUnavailable checks that n0 does not start, is not read or deleted, and does not count as lost.
func requireUnavailable(t *testing.T, local *Local, expected label.Reason) {
	t.Helper()
	const remedy = "snownet up --adopt n0"
	status := waitForStatus(t, local, "n0", matchAnyStatus)
	require.Equal(t, expected, status.Disk.Reason)
	require.Contains(t, status.Reason, remedy)
	require.False(t, status.DataLost)
	requireRefusal(t, local, Start, remedy)
	require.ErrorContains(t, local.RunWhileStopped(t.Context(), "n0", func(StoppedDisk) error { return nil }), remedy)
	_, err := local.InspectDisk("n0")
	require.ErrorAs(t, err, new(*label.UnavailableError))
	require.ErrorContains(t, local.UninstallDrained(t.Context(), UninstallConditions{DrainedNames: []string{"n0"}}), remedy)
}

func readKey(t *testing.T, dataDirectory string) (key chain.ValidatorID) {
	require.NoError(t, store.Use(dataDirectory, store.Options{}, func(opened *store.Store) error {
		key = opened.GetIdentity()
		return nil
	}))
	return key
}

func TestUnmountedDirectoryIsUnavailableUntilItReturns(t *testing.T) {
	local, dataDirectory := newStoppedHost(t)
	for _, path := range append(storage.ListLabeledDirectories(dataDirectory), local.getPath(nodesDirectoryName, "n0"), local.getPath(nodesDirectoryName)) {
		remount := simulateUnmount(t, path)
		requireUnavailable(t, local, label.Missing)
		require.NoError(t, os.Remove(path))
		requireUnavailable(t, local, label.Missing)
		// A link to itself fails every call, as a disk with I/O errors does.
		for _, target := range []string{"missing", filepath.Base(path)} {
			require.NoError(t, errors.Join(os.RemoveAll(path), os.Symlink(target, path)))
			if strings.HasPrefix(path, dataDirectory) {
				requireUnavailable(t, local, label.Unreadable)
			}
			require.Equal(t, label.Unreadable, waitForStatus(t, local, "n0", matchAnyStatus).Disk.Reason)
		}
		remount()
		applyAction(t, local, Start, "n0")
		applyAction(t, local, Kill, "n0")
	}
	require.EqualValues(t, 7, readKey(t, dataDirectory))
}

func TestFilesBelowAMountPointDoNotReplaceItsDisk(t *testing.T) {
	local, dataDirectory := newStoppedHost(t)
	copyDirectory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
	simulateUnmount(t, dataDirectory)
	require.NoError(t, store.CreateIdentity(dataDirectory, 8))
	requireUnavailable(t, local, label.Unlabeled)
	requireRefusal(t, local, Wipe, "no label")

	require.NoError(t, errors.Join(os.RemoveAll(dataDirectory), os.Rename(copyDirectory, dataDirectory)))
	applyAction(t, local, Start, "n0")
}

func TestOnlyAWipeProvesThatAKeyIsGone(t *testing.T) {
	local, dataDirectory := newStoppedHost(t)
	backupDirectory, original := filepath.Join(t.TempDir(), "backup"), waitForStatus(t, local, "n0", matchAnyStatus)
	require.False(t, original.DataLost)
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(dataDirectory)))
	applyAction(t, local, Wipe, "n0")
	wiped := waitForStatus(t, local, "n0", matchAnyStatus)
	require.True(t, wiped.DataLost)
	require.NotEqual(t, original.Instance, wiped.Instance)
	require.Empty(t, wiped.ReplacedInstances)

	require.NoError(t, errors.Join(os.RemoveAll(dataDirectory), os.Rename(backupDirectory, dataDirectory)))
	requireUnavailable(t, local, label.OtherInstance)
	requireRefusal(t, local, Wipe, "belongs to instance")
	applyAction(t, local, Adopt, "n0")
	require.NotEqualValues(t, 7, readKey(t, dataDirectory))
}

func TestInstanceThatIsGivenUpStaysPossiblyIntact(t *testing.T) {
	for _, action := range []Action{Adopt, Wipe} {
		local, dataDirectory := newStoppedHost(t)
		original := waitForStatus(t, local, "n0", matchAnyStatus)
		remount := simulateUnmount(t, filepath.Join(dataDirectory, storage.HistoryDirectoryName))
		applyAction(t, local, action, "n0")
		applyAction(t, local, Start, "n0")
		applyAction(t, local, Kill, "n0")
		require.Equal(t, []chain.InstanceID{original.Instance}, waitForStatus(t, local, "n0", matchAnyStatus).ReplacedInstances)
		require.NotEqualValues(t, 7, readKey(t, dataDirectory))
		remount()
		requireUnavailable(t, local, label.OtherInstance)
	}
}

func TestAdoptingAnAvailableDirectoryKeepsItsKey(t *testing.T) {
	local, dataDirectory := newStoppedHost(t)
	applyAction(t, local, Adopt, "n0")
	require.EqualValues(t, 7, readKey(t, dataDirectory))
}

func TestDirectoryOfAnotherNodeOrNetworkIsNeverChanged(t *testing.T) {
	local, dataDirectory := newStoppedHost(t)
	defer simulateUnmount(t, dataDirectory)()
	require.NoError(t, store.CreateIdentity(dataDirectory, 8))
	require.NoError(t, label.Format(vfs.OS{}, dataDirectory, label.New(buildGenesis(t, 1).Hash, "n1")))
	requireUnavailable(t, local, label.OtherNode)
	for _, action := range []Action{Wipe, Adopt} {
		requireRefusal(t, local, action, `belongs to node "n1"`)
	}
	require.NoError(t, label.Format(vfs.OS{}, dataDirectory, label.New(buildGenesis(t, 2).Hash, "n0")))
	for _, action := range []Action{Start, Wipe, Adopt, Delete} {
		requireRefusal(t, local, action, "another network")
	}
	require.EqualValues(t, 8, readKey(t, dataDirectory))
}

func TestUnmigratedDirectoryStartsOnlyWhileItsDiskIsMounted(t *testing.T) {
	local, dataDirectory := newStoppedHost(t)
	for _, path := range storage.ListLabeledDirectories(dataDirectory) {
		require.NoError(t, os.Remove(filepath.Join(path, storage.LabelFileName)))
	}
	require.NoError(t, local.runNodeLocked(t.Context(), "n0", func(current *record) error {
		current.Instance = chain.InstanceID{}
		return current.write()
	}))
	remount := simulateUnmount(t, dataDirectory)
	requireUnavailable(t, local, label.Missing)
	remount()
	applyAction(t, local, Start, "n0")

	migrated := label.New(buildGenesis(t, 1).Hash, "n0")
	require.NoError(t, label.Format(vfs.OS{}, dataDirectory, migrated))
	waitForStatus(t, local, "n0", func(status NodeStatus) bool { return status.Instance == migrated.Instance })
	claimed, err := label.Read(vfs.OS{}, dataDirectory)
	require.NoError(t, err)
	require.NotZero(t, claimed.Owner)
}

func TestCopyFromBeforeAResyncIsUnavailable(t *testing.T) {
	local, dataDirectory := newStoppedHost(t)
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(dataDirectory)))
	failures, err := local.ApplyAction(t.Context(), ActionRequest{Action: Wipe, Names: []string{"n0"}, Resync: new(Resync)})
	require.NoError(t, err)
	require.Empty(t, failures)
	require.Equal(t, label.Available, waitForStatus(t, local, "n0", matchAnyStatus).Disk.Reason)
	require.NoError(t, errors.Join(os.RemoveAll(dataDirectory), os.Rename(backupDirectory, dataDirectory)))
	requireUnavailable(t, local, label.OtherInstance)
}

// interruptedFiles fails every rename after the first remainingCount.
type interruptedFiles struct {
	vfs.FileSystem
	remainingCount *atomic.Int32
}

func (f interruptedFiles) Rename(oldPath, newPath string) error {
	if f.remainingCount.Add(-1) < 0 {
		return errors.New("interrupted")
	}
	return f.FileSystem.Rename(oldPath, newPath)
}

func TestInterruptedResyncCanBeRepeatedOrFinishedByAStart(t *testing.T) {
	resync := ActionRequest{Action: Wipe, Names: []string{"n0"}, Resync: new(Resync)}
	for _, next := range []ActionRequest{resync, {Action: Start, Names: []string{"n0"}}} {
		local, dataDirectory := newStoppedHost(t)
		for renameCount, isInterrupted := int32(0), true; isInterrupted; renameCount++ {
			options, files := local.options, interruptedFiles{local.Environment.Files, new(atomic.Int32)}
			files.remainingCount.Store(renameCount)
			options.Environment = local.Environment
			options.Environment.Files = files
			failures, err := NewLocal(options).ApplyAction(t.Context(), resync)
			isInterrupted = err != nil || len(failures) > 0

			failures, err = local.ApplyAction(t.Context(), next)
			require.NoError(t, err)
			require.Empty(t, failures, "after %d renames", renameCount)
			applyAction(t, local, Kill, "n0")
			status := waitForStatus(t, local, "n0", matchAnyStatus)
			require.Empty(t, status.ReplacedInstances)
			for _, directory := range storage.ListLabeledDirectories(dataDirectory) {
				written, err := label.Read(vfs.OS{}, directory)
				require.NoError(t, err)
				require.Equal(t, status.Instance, written.Instance, "%s after %d renames", directory, renameCount)
			}
		}
	}
}
