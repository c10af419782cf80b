package history_test

import (
	"math"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

// flakyFiles fails each read of a segment or a stub while isFailing. With hasOwnDisk, no file can be renamed to another directory.
type flakyFiles struct {
	vfs.FileSystem
	isFailing  *atomic.Bool
	hasOwnDisk bool
}

type flakyFile struct {
	vfs.File
	isFailing *atomic.Bool
}

func (f flakyFiles) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := f.FileSystem.Open(path, mode)
	if err == nil && strings.Contains(filepath.Base(path), "scending.") {
		file = flakyFile{file, f.isFailing}
	}
	return file, err
}

func (f flakyFiles) Rename(oldPath, newPath string) error {
	if f.hasOwnDisk && filepath.Dir(oldPath) != filepath.Dir(newPath) {
		return syscall.EXDEV
	}
	return f.FileSystem.Rename(oldPath, newPath)
}

func (f flakyFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.isFailing.Load() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func (a *tieredArchive) readQuarantine() (isExhausted bool) {
	isExhausted, err := a.BackfillFromQuarantine(func() bool { return true })
	require.NoError(a.t, err)
	return isExhausted
}

// backfillFromQuarantine runs the indexer, the uploader and the backfill of a node without peers for a minute.
func (a *tieredArchive) backfillFromQuarantine() {
	for range 3 {
		a.runUpdates(20 * time.Second)
		a.readQuarantine()
	}
	a.runUpdates(time.Second)
}

func TestTransientReadErrorLosesNoBlock(t *testing.T) {
	for _, test := range []struct {
		storeCount int
		hasOwnDisk bool
	}{{0, false}, {0, true}, {1, false}, {1, true}} {
		synctest.Test(t, func(t *testing.T) {
			a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, []string{t.TempDir()}[:test.storeCount]...)
			a.runUpdates(time.Second)
			files := flakyFiles{a.options.Files, new(atomic.Bool), test.hasOwnDisk}
			a.restart(func() { a.options.Files = files })
			files.isFailing.Store(true)
			for range a.Scrub(math.MaxInt64) {
			}
			require.NoError(t, a.Sync())
			require.Empty(t, a.ListRanges(), "an unreadable block is no copy")
			a.blocks = extendPaymentChain(3, a.blocks, tieredHeight+1)
			storetest.AppendBlocks(t, a.opened, a.blocks[tieredHeight+1:])
			a.readQuarantine()
			files.isFailing.Store(false)
			a.backfillFromQuarantine()
			a.requireWhole()
		})
	}
}

// closedQuarantineFiles fails each Open in the quarantine while openFails, and each listing of it while listingFails.
type closedQuarantineFiles struct {
	vfs.FileSystem
	openFails, listingFails *atomic.Bool
}

func (f closedQuarantineFiles) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	if f.openFails.Load() && filepath.Base(filepath.Dir(path)) == "quarantine" {
		return nil, syscall.EMFILE
	}
	return f.FileSystem.Open(path, mode)
}

func (f closedQuarantineFiles) ListFiles(directory string) ([]vfs.Entry, error) {
	if f.listingFails.Load() && filepath.Base(directory) == "quarantine" {
		return nil, syscall.EMFILE
	}
	return f.FileSystem.ListFiles(directory)
}

// A draining archive leaves once its quarantine is exhausted, or has no gap.
func TestTransientErrorDoesNotExhaustTheQuarantine(t *testing.T) {
	for _, operation := range []string{"open", "list", "read"} {
		synctest.Test(t, func(t *testing.T) {
			a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true)
			faults := map[string]*atomic.Bool{"open": {}, "list": {}, "read": {}}
			a.restart(func() {
				a.options.Files = closedQuarantineFiles{flakyFiles{a.options.Files, faults["read"], false}, faults["open"], faults["list"]}
			})
			faults["read"].Store(true)
			for range a.Scrub(math.MaxInt64) {
			}
			require.NoError(t, a.Sync())
			faults["read"].Store(false)
			a.blocks = extendPaymentChain(3, a.blocks, tieredHeight+1)
			storetest.AppendBlocks(t, a.opened, a.blocks[tieredHeight+1:])
			faults[operation].Store(true)
			for range 3 { // The second call skips the files, and the third reads them again.
				isExhausted, _ := a.BackfillFromQuarantine(func() bool { return true })
				require.False(t, isExhausted, operation)
				require.NotEmpty(t, a.ListQuarantinedGaps(), operation)
				time.Sleep(20 * time.Second)
			}
			time.Sleep(time.Minute)
			isExhausted, _ := a.BackfillFromQuarantine(func() bool { return true })
			require.Equal(t, operation == "read", isExhausted, "only a bad sector is final, not a failed %s", operation)
			faults[operation].Store(false)
			a.backfillFromQuarantine()
			require.True(t, a.readQuarantine(), operation)
			a.requireWhole()
		})
	}
}

func TestResyncOfAForkedArchiveKeepsTheSharedBlocks(t *testing.T) {
	for _, storeCount := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			directories := []string{t.TempDir()}[:storeCount]
			a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, directories...)
			a.runUpdates(time.Second)
			forkHeight := uint64(tieredHeight / 2)
			for _, directory := range directories { // The object ends on the abandoned branch, so only its stub proves its first block.
				object, _ := history.ParseBlockObject(history.BlockObjectPrefix + filepath.Base(listObjectPaths(t, directory)[10]))
				forkHeight = object.Heights.First + 1
			}
			a.blocks = extendPaymentChain(2, a.blocks[:forkHeight], tieredHeight)
			a.restart(func() {
				require.NoError(t, store.DeleteState(a.options.Files, a.directory))
				require.NoError(t, store.QuarantineHistory(a.options.Files, a.directory))
			})
			quarantined, _ := filepath.Glob(filepath.Join(a.directory, storage.QuarantineDirectoryName, "*"))
			require.NoError(t, a.BackfillFrom(a.blocks[tieredHeight].ID, storetest.ReverseBlocks(a.blocks[forkHeight+5:])))
			a.backfillFromQuarantine()
			require.Empty(t, interval.Intersect(a.ListRanges(), []interval.Range{{First: forkHeight, Last: forkHeight + 4}}), "those blocks are of the abandoned branch")

			require.NoError(t, storetest.BackfillBelowChild(a.History, storetest.ReverseBlocks(a.blocks[forkHeight:forkHeight+5])))
			a.backfillFromQuarantine()
			a.requireWhole()
			for _, path := range quarantined {
				require.FileExists(t, path)
			}
		})
	}
}
