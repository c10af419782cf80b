package history_test

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

// failingIndexFiles fails each Open of an index file whose name matches pattern with *cause, unless that is 0.
type failingIndexFiles struct {
	vfs.FileSystem
	pattern string
	cause   *syscall.Errno
}

func (f failingIndexFiles) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	if isMatch, _ := filepath.Match(f.pattern, filepath.Base(path)); isMatch && filepath.Base(filepath.Dir(path)) == storage.IndexDirectoryName && *f.cause != 0 {
		return nil, &fs.PathError{Op: "open", Path: path, Err: *f.cause}
	}
	return f.FileSystem.Open(path, mode)
}

func TestOnlyALastingReadErrorDeletesTheIndex(t *testing.T) {
	for _, test := range []struct {
		pattern  string
		cause    syscall.Errno
		duration time.Duration
		isKept   bool
	}{
		{"MANIFEST-*", syscall.EMFILE, time.Hour, true}, {"*.sst", syscall.EMFILE, time.Hour, true}, {"OPTIONS-*", syscall.ENOMEM, time.Hour, true},
		{"*.sst", syscall.EIO, 10 * time.Second, true}, {"*.sst", syscall.EIO, 2 * time.Minute, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true)
			a.runUpdates(time.Second)
			indexed, cause := a.ListIndexedRanges(), test.cause
			require.NotEmpty(t, indexed)
			a.restart(func() { a.options.Files = failingIndexFiles{a.options.Files, test.pattern, &cause} })
			require.ErrorIs(t, a.OpenIndex(), test.cause)
			time.Sleep(test.duration)
			require.ErrorIs(t, a.OpenIndex(), test.cause)
			cause = 0
			require.NoError(t, a.OpenIndex())
			require.Equal(t, test.isKept, len(a.ListIndexedRanges()) > 0, "%+v", test)
		})
	}
}
