package memory

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func writeSource(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "source")
	require.NoError(t, os.WriteFile(path, []byte("original"), 0o600))
	return path
}

func isShared(t *testing.T, a, b *Copy) bool {
	first, err := a.files[1].Stat()
	require.NoError(t, err)
	second, err := b.files[1].Stat()
	require.NoError(t, err)
	return os.SameFile(first, second)
}

func TestConcurrentCallersShareACopyThatOutlivesItsCreator(t *testing.T) {
	path := writeSource(t)
	copies, errs := make([]*Copy, 8), make([]error, 8)
	var callers sync.WaitGroup
	for index := range copies {
		callers.Go(func() { copies[index], errs[index] = MapCopy(t.Context(), path) })
	}
	callers.Wait()
	require.Equal(t, make([]error, len(errs)), errs)
	for _, other := range copies[1:] {
		require.True(t, isShared(t, copies[0], other))
	}
	successor, err := MapCopy(t.Context(), path)
	require.NoError(t, err)
	for _, other := range copies {
		require.NoError(t, other.Unmap())
	}
	last, err := MapCopy(t.Context(), path)
	require.NoError(t, err)
	require.True(t, isShared(t, successor, last))
	require.Equal(t, "original", string(last.Data))
}

func TestNeitherTheFileNorItsCopyCanChangeMappedData(t *testing.T) {
	path := writeSource(t)
	mapped, err := MapCopy(t.Context(), path)
	require.NoError(t, err)
	_, err = mapped.files[1].WriteAt([]byte("x"), 0)
	require.ErrorIs(t, err, unix.EPERM)
	require.ErrorIs(t, mapped.files[1].Truncate(0), unix.EPERM)

	require.NoError(t, os.WriteFile(path, []byte("changed"), 0o600))
	changed, err := MapCopy(t.Context(), path)
	require.NoError(t, err)
	require.Equal(t, "changed", string(changed.Data))
	require.NoError(t, os.Truncate(path, 0))
	require.Equal(t, "original", string(mapped.Data))
}

func TestSuspendedCreatorDelaysOthersOnlyUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		creator, err := os.Open(writeSource(t))
		require.NoError(t, err)
		defer func() { require.NoError(t, creator.Close()) }()
		require.NoError(t, unix.Flock(int(creator.Fd()), unix.LOCK_EX))
		startedAt := time.Now()
		mapped, err := MapCopy(t.Context(), creator.Name())
		require.NoError(t, err)
		require.Equal(t, "original", string(mapped.Data))
		require.Equal(t, minCopyTimeout, time.Since(startedAt))
	})
}
