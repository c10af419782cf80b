package machine

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/transport/virtual"
	"rowena.example/snownet/internal/platform/vfs"
)

// startIdleProcess returns a process on a new machine. It runs until it gets a signal.
func startIdleProcess(t *testing.T, seed uint64) (*Process, process.Environment) {
	m, err := New(Options{
		Name: "test", Root: t.TempDir(), Network: virtual.NewNetwork(0), IP: netip.MustParseAddr("127.0.0.1"), Seed: seed, ReportPower: func(bool) {},
		Program: func(ctx context.Context, _ *Process) int {
			<-ctx.Done()
			return 0
		},
	})
	require.NoError(t, err)
	t.Cleanup(m.CutPower)
	started := m.Start(Command{})
	return started, started.GetEnvironment()
}

func TestPowerLossUndoesOnlyWhatIsNotDurable(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		self, environment := startIdleProcess(t, seed)
		files, getPath := environment.Files, func(name string) string { return filepath.Join(self.Machine.Root, name) }
		for _, name := range []string{"durable", "overwritten", "removed", "replaced"} {
			require.NoError(t, statefile.Write(files, getPath(name), []byte("old")))
		}
		require.NoError(t, errors.Join(
			statefile.WriteUnsynced(files, getPath("overwritten"), []byte("new")), files.Remove(getPath("removed")),
			statefile.WriteUnsynced(files, getPath("created"), []byte("new")), files.Rename(getPath("created"), getPath("replaced"))))
		self.Machine.CutPower()
		for _, name := range []string{"durable", "overwritten", "removed", "replaced"} {
			contents, _ := os.ReadFile(getPath(name))
			outcomes[name+"="+string(contents)] = true
		}
	}
	for _, expected := range []string{"durable=old", "overwritten=old", "overwritten=new", "removed=old", "removed=", "replaced=old", "replaced=new", "replaced="} {
		require.True(t, outcomes[expected], expected)
		delete(outcomes, expected)
	}
	delete(outcomes, "replaced=\x00\x00\x00")
	require.Empty(t, outcomes)
}

func TestCrashReleasesLocksAndPortsAndEndsAllEffects(t *testing.T) {
	self, environment := startIdleProcess(t, 0)
	path, other := filepath.Join(self.Machine.Root, "file"), self.Machine.Start(Command{}).GetEnvironment()
	_, lockErr := environment.Files.Lock(path)
	_, listenErr := environment.Transport.Listen("127.0.0.1:7000")
	require.NoError(t, errors.Join(lockErr, listenErr))
	_, err := other.Files.Lock(path)
	require.ErrorIs(t, err, vfs.ErrLocked)

	self.CrashAfter(1, false, func(vfs.Operation, string) bool { return true })
	require.ErrorIs(t, statefile.WriteUnsynced(environment.Files, path, []byte("data")), ErrDead)
	require.ErrorIs(t, environment.Files.Remove(path), ErrDead)
	require.Equal(t, KilledStatus, self.Wait())
	require.True(t, other.HasExited(self.Identity))
	_, lockErr = other.Files.Lock(path)
	_, listenErr = other.Transport.Listen("127.0.0.1:7000")
	contents, readErr := os.ReadFile(path)
	require.NoError(t, errors.Join(lockErr, listenErr, readErr))
	require.Empty(t, contents)
}

func TestPausedProcessTakesALockThatItHasReleased(t *testing.T) {
	self, environment := startIdleProcess(t, 0)
	path := filepath.Join(self.Machine.Root, "file")
	self.Signal(syscall.SIGSTOP)
	lock, err := environment.Files.Lock(path)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
	_, err = environment.Files.Lock(path)
	require.NoError(t, err)
	self.Signal(syscall.SIGCONT)
	_, err = self.Machine.Start(Command{}).GetEnvironment().Files.Lock(path)
	require.ErrorIs(t, err, vfs.ErrLocked)
}

func TestFullDiskTakesOverwritesAndReusesFreedSpace(t *testing.T) {
	self, environment := startIdleProcess(t, 0)
	files, first, second := environment.Files, filepath.Join(self.Machine.Root, "first"), filepath.Join(self.Machine.Root, "second")
	require.NoError(t, statefile.Write(files, first, make([]byte, 100)))
	self.Machine.SetDiskFault(self.Machine.Root, DiskFault{Errno: syscall.ENOSPC})
	require.NoError(t, statefile.WriteUnsynced(files, first, make([]byte, 100)))
	require.ErrorIs(t, statefile.Write(files, second, make([]byte, 1)), syscall.ENOSPC)
	require.NoError(t, errors.Join(files.Remove(first), statefile.Write(files, second, make([]byte, 100))))
}

func TestPausedProcessSendsAndExitsOnlyAfterItResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		self, environment := startIdleProcess(t, 0)
		listener, err := self.Machine.Start(Command{}).GetEnvironment().Transport.Listen("127.0.0.1:7000")
		require.NoError(t, err)
		dialed, dialErr := environment.Transport.DialContext(t.Context(), "tcp", "127.0.0.1:7000")
		accepted, acceptErr := listener.Accept()
		require.NoError(t, errors.Join(dialErr, acceptErr))

		self.Signal(syscall.SIGSTOP)
		self.Signal(syscall.SIGTERM)
		_, err = dialed.Write([]byte{1})
		require.NoError(t, errors.Join(err, accepted.SetReadDeadline(time.Now().Add(time.Minute))))
		_, err = accepted.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, process.Paused, self.GetState())

		self.Signal(syscall.SIGCONT)
		require.NoError(t, accepted.SetReadDeadline(time.Time{}))
		_, err = accepted.Read(make([]byte, 1))
		require.NoError(t, err)
		require.Zero(t, self.Wait())
	})
}
