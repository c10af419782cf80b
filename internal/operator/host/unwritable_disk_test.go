package host

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A file size limit of 0 refuses even an overwrite, as a full ZFS does. It applies to the whole process,
// so the case runs in a child.
func TestStopOnADiskThatRefusesEveryWrite(t *testing.T) {
	const childVariable = "SNOWNET_TEST_FILE_SIZE_LIMIT"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=0")
		output, err := child.CombinedOutput()
		t.Logf("%s", output)
		require.NoError(t, err)
		return
	}
	local := newInstalledHost(t, Options{})
	_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease}}})
	require.NoError(t, err)
	applyAction(t, local, Start, "n0")

	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: limit.Max}))
	unwritable, probeErr := ListUnwritableTask.Run(t.Context(), local, []string{"n0"})
	failures, err := local.ApplyAction(t.Context(), ActionRequest{Action: Stop, Names: []string{"n0"}})
	require.NoError(t, errors.Join(err, probeErr, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)))

	stopped, err := local.readRecord("n0")
	require.NoError(t, err)
	require.False(t, stopped.isAlive())
	require.Empty(t, failures)
	require.False(t, stopped.ShouldRun)
	require.Equal(t, []string{"n0"}, unwritable)

	applyAction(t, local, Start, "n0")
	started, err := local.readRecord("n0")
	require.NoError(t, err)
	require.True(t, started.ShouldRun)
	unwritable, err = ListUnwritableTask.Run(t.Context(), local, []string{"n0"})
	require.NoError(t, err)
	require.Empty(t, unwritable)

	// A directory with an entry cannot be deleted, like the marker on a read-only disk.
	markerPath := started.getPath(runMarkerFileName)
	require.NoError(t, errors.Join(os.Remove(markerPath), os.MkdirAll(filepath.Join(markerPath, "entry"), 0o700)))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: limit.Max}))
	failures, err = local.ApplyAction(t.Context(), ActionRequest{Action: Stop, Names: []string{"n0"}})
	require.NoError(t, errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)))
	require.False(t, started.isAlive())
	require.Empty(t, failures)
	restarted := NewLocal(local.options)
	require.False(t, restarted.restoreNode(t.Context(), "n0", slog.New(slog.DiscardHandler)), "the disk is writable again")
	stopped, err = local.readRecord("n0")
	require.NoError(t, err)
	require.False(t, stopped.ShouldRun)
}

func TestStatusShowsAPartitionUntilItsHealHasReachedTheNode(t *testing.T) {
	t.Parallel()
	local, _ := newStoppedHost(t)
	failures, err := local.ApplyAction(t.Context(), ActionRequest{Action: Partition, Names: []string{"n0"}, Cut: 7})
	require.NoError(t, err)
	require.Empty(t, failures)
	controlPath := local.getPath(nodesDirectoryName, "n0", controlFileName)
	require.NoError(t, errors.Join(os.Remove(controlPath), os.MkdirAll(filepath.Join(controlPath, "entry"), 0o700)))
	failures, _ = local.ApplyAction(t.Context(), ActionRequest{Action: Heal, Names: []string{"n0"}})
	require.Len(t, failures, 1)
	current, err := local.readRecord("n0")
	require.NoError(t, err)
	require.Equal(t, []uint64{7}, current.Cuts)
}
