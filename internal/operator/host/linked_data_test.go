package host

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/label"
)

const linkedSegmentPath = "nodes/n0/data/history/1.ascending.sealed"

// newLinkedHost returns a host with the node n0, in which linkedPath is a symbolic link to targetDirectory.
func newLinkedHost(t *testing.T, linkedPath string) (local *Local, targetDirectory string) {
	local, targetDirectory = newInstalledHost(t, Options{}), filepath.Join(t.TempDir(), "disk")
	_, err := createNodes(t, local, "n0")
	require.NoError(t, err)
	segmentPath := local.getPath(linkedSegmentPath)
	require.NoError(t, errors.Join(os.MkdirAll(local.getPath(linkedPath), 0o700), os.WriteFile(segmentPath, nil, 0o600)))
	require.NoError(t, errors.Join(os.Rename(local.getPath(linkedPath), targetDirectory), os.Symlink(targetDirectory, local.getPath(linkedPath))))
	return local, targetDirectory
}

func copyHostWithLinks(t *testing.T, original *Local) *Local {
	rootDirectory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", original.options.RootDirectory, rootDirectory).Run())
	return NewLocal(Options{RootDirectory: rootDirectory})
}

func TestCopyChangesNoLinkedDataOfTheOriginal(t *testing.T) {
	for _, linkedPath := range []string{"nodes", "nodes/n0", "nodes/n0/data", "nodes/n0/data/history", "nodes/n0/data/quarantine"} {
		t.Run(linkedPath, func(t *testing.T) {
			original, _ := newLinkedHost(t, linkedPath)
			copied := copyHostWithLinks(t, original)
			for _, action := range []Action{Wipe, Start, Drain} {
				failures, err := copied.ApplyAction(t.Context(), ActionRequest{Action: action})
				require.NoError(t, err)
				require.Len(t, failures, 1, action)
				require.Contains(t, failures[0].Reason, "is shared with")
			}
			require.ErrorContains(t, copied.RunWhileStopped(t.Context(), "n0", func(StoppedDisk) error { return nil }), "is shared with")
			if !strings.Contains(linkedPath, dataDirectoryName) {
				require.ErrorContains(t, copied.Uninstall(t.Context()), "is shared with")
				require.NoError(t, os.Remove(copied.getPath(linkedPath)))
			}
			require.NoError(t, copied.Uninstall(t.Context()))
			require.FileExists(t, original.getPath(linkedSegmentPath))
		})
	}
}

func TestCopyOwnsLinkedDataAfterTheOriginalIsDeleted(t *testing.T) {
	for _, linkedPath := range []string{"nodes/n0/data", "nodes/n0/data/history"} {
		original, _ := newLinkedHost(t, linkedPath)
		copied := copyHostWithLinks(t, original)
		applyAction(t, original, Delete, "n0")
		require.FileExists(t, copied.getPath(linkedSegmentPath))
		applyAction(t, copied, Wipe, "n0")
		require.NoFileExists(t, copied.getPath(linkedSegmentPath))
	}
}

func TestRecordBehindADanglingLinkIsNotLost(t *testing.T) {
	for _, linkedPath := range []string{"nodes", "nodes/n0"} {
		local, targetDirectory := newLinkedHost(t, linkedPath)
		require.NoError(t, os.Rename(targetDirectory, targetDirectory+".unmounted"))
		statuses, err := local.GetStatus(t.Context(), StatusRequest{Names: []string{"n0"}})
		require.NoError(t, err)
		require.Len(t, statuses, 1)
		require.False(t, statuses[0].DataLost)
		require.Contains(t, statuses[0].Reason, "mount its disk")

		require.NoError(t, os.Remove(local.getPath(linkedPath)))
		applyAction(t, local, Adopt, "n0")
		_, err = local.readRecord("n0")
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}

func TestWipeInACopyKeepsTheLinkedDataOfARenamedOriginal(t *testing.T) {
	original, _ := newLinkedHost(t, "nodes/n0/data")
	copied, renamedDirectory := copyHostWithLinks(t, original), filepath.Join(t.TempDir(), "renamed")
	require.NoError(t, os.Rename(original.options.RootDirectory, renamedDirectory))
	_, err := copied.ApplyAction(t.Context(), ActionRequest{Action: Wipe})
	require.NoError(t, errors.Join(err, os.Rename(renamedDirectory, original.options.RootDirectory)))
	require.FileExists(t, original.getPath(linkedSegmentPath))
}

func TestDeletingACopyKeepsTheLinkedHostFilesOfTheOriginal(t *testing.T) {
	for _, filePath := range []string{"genesis/accounts.bin", "genesis/marks/n0/mark", "snapshots/" + strings.Repeat("a", 64)} {
		original, _ := newLinkedHost(t, "nodes/n0/data")
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(original.getPath(filePath)), 0o700), os.WriteFile(original.getPath(filePath), nil, 0o600)))
		linkedPath, _, _ := strings.Cut(filePath, "/")
		replaceWithLink(t, original.getPath(linkedPath))
		copied := copyHostWithLinks(t, original)
		require.NoError(t, copied.Uninstall(t.Context()))
		require.FileExists(t, original.getPath(filePath))
		require.NoFileExists(t, copied.getPath(filePath))
	}
}

func TestCopyWithALinkedGenesisLeavesTheMarksToTheOriginal(t *testing.T) {
	original, _ := newLinkedHost(t, "genesis")
	copied := copyHostWithLinks(t, original)
	for _, action := range []Action{Wipe, Start, Adopt} {
		requireRefusal(t, copied, action, "is shared with")
	}
	require.NoError(t, copied.Uninstall(t.Context()))
	require.True(t, original.isBound("n0"))

	renamed := NewLocal(Options{RootDirectory: filepath.Join(t.TempDir(), "renamed")})
	require.NoError(t, os.Rename(original.options.RootDirectory, renamed.options.RootDirectory))
	applyAction(t, renamed, Wipe)
}

func TestCopyWithALinkedGenesisRefusesToDeleteSharedNodes(t *testing.T) {
	original, _ := newLinkedHost(t, "nodes")
	replaceWithLink(t, original.GetGenesisDirectory())
	require.ErrorContains(t, copyHostWithLinks(t, original).Uninstall(t.Context()), "is shared with")
	require.FileExists(t, original.getPath(linkedSegmentPath))
}

func replaceWithLink(t *testing.T, path string) {
	targetDirectory := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, errors.Join(os.Rename(path, targetDirectory), os.Symlink(targetDirectory, path)))
}

func TestRenamedOriginalAndFullCopyKeepTheirLinkedData(t *testing.T) {
	original, _ := newLinkedHost(t, "nodes/n0/data")
	copied := NewLocal(Options{RootDirectory: filepath.Join(t.TempDir(), "copy")})
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "-aL", original.options.RootDirectory, copied.options.RootDirectory).Run())
	renamed := NewLocal(Options{RootDirectory: filepath.Join(t.TempDir(), "renamed")})
	require.NoError(t, os.Rename(original.options.RootDirectory, renamed.options.RootDirectory))
	for _, local := range []*Local{renamed, copied} {
		applyAction(t, local, Start)
		applyAction(t, local, Kill)
		replaceWithLink(t, local.getPath("nodes/n0/data/history"))
		applyAction(t, local, Start)
		applyAction(t, local, Kill)
	}
}

func TestCopyAdoptsLinkedDataOnlyAfterItsLabelsAreDeleted(t *testing.T) {
	for _, linkedPath := range []string{"nodes", "nodes/n0", "nodes/n0/data", "nodes/n0/data/history"} {
		original, _ := newLinkedHost(t, linkedPath)
		copied := copyHostWithLinks(t, original)
		requireRefusal(t, copied, Adopt, "is shared with")
		require.Equal(t, label.Available, waitForStatus(t, original, "n0", matchAnyStatus).Disk.Reason)
		require.NoError(t, os.RemoveAll(original.options.RootDirectory))
		requireRefusal(t, copied, Adopt, "delete the label files behind the link")
		for _, directory := range storage.ListLabeledDirectories(copied.getPath("nodes/n0/data")) {
			if hasLinkBelow(copied.getPath(), directory) {
				require.NoError(t, os.Remove(filepath.Join(directory, storage.LabelFileName)))
			}
		}
		applyAction(t, copied, Adopt, "n0")
		require.FileExists(t, copied.getPath(linkedSegmentPath))
	}
}

func TestAdoptionInACopyKeepsTheLinkedDataOfARenamedOriginal(t *testing.T) {
	original, _ := newLinkedHost(t, "nodes/n0/data")
	copied, renamed := copyHostWithLinks(t, original), NewLocal(Options{RootDirectory: filepath.Join(t.TempDir(), "renamed")})
	require.NoError(t, os.Rename(original.options.RootDirectory, renamed.options.RootDirectory))
	_, err := renamed.InspectDisk("n0")
	require.NoError(t, err)
	_, err = copied.ApplyAction(t.Context(), ActionRequest{Action: Adopt})
	require.NoError(t, err)
	_, err = renamed.InspectDisk("n0")
	require.NoError(t, err)
}

func TestAdviceForADamagedLabelWorksAsStated(t *testing.T) {
	local, _ := newLinkedHost(t, "nodes/n0/data")
	labelPath := local.getPath("nodes/n0/data/log", storage.LabelFileName)
	require.NoError(t, os.WriteFile(labelPath, []byte("damaged"), 0o600))
	requireRefusal(t, local, Start, labelPath)
	requireRefusal(t, local, Adopt, "delete what cannot be read. Then 'snownet up --adopt n0'")
	require.NoError(t, os.Remove(labelPath))
	applyAction(t, local, Adopt, "n0")
	require.Equal(t, label.Available, waitForStatus(t, local, "n0", matchAnyStatus).Disk.Reason)
}
