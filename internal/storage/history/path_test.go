package history_test

import (
	"math"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestReplacedSegmentKeepsItsBlocks(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		files, blocks := vfs.NewMemory(), storetest.BuildChain(20)
		options := store.Options{Files: files, Archive: true}
		storetest.UseStore(t, options, func(dataStore *store.Store) {
			storetest.AppendBlocks(t, dataStore, blocks[1:6])
			replaced := dataStore.History.FindSegment(1)
			olderCopy := storetest.ReadFile(t, files, replaced.GetPath())
			storetest.AppendBlocks(t, dataStore, blocks[6:11])
			replaced.GetIsFinished().Store(isSealed)
			require.NoError(t, dataStore.History.Sync())
			require.NoError(t, vfs.WriteAtomically(files, replaced.GetPath(), olderCopy))
			storetest.AppendBlocks(t, dataStore, blocks[11:])
		})
		storetest.UseStore(t, options, func(dataStore *store.Store) {
			storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 20})
			storetest.CheckHistory(t, dataStore.History, blocks[1:])
		})
	}
}

func TestSegmentThatARestartWouldMissIsNoCopy(t *testing.T) {
	for name, changeFile := range map[string]func(files vfs.FileSystem, path string){
		"replaced": func(files vfs.FileSystem, path string) {
			require.NoError(t, vfs.WriteAtomically(files, path, storetest.ReadFile(t, files, path)))
		},
		"truncated": func(files vfs.FileSystem, path string) { storetest.WriteFile(t, files, path, nil) },
		"truncated before a write": func(files vfs.FileSystem, path string) {
			storetest.WriteFile(t, files, path, make([]byte, len(storetest.ReadFile(t, files, path))))
		},
		"deleted beside a damaged label": func(files vfs.FileSystem, path string) {
			storetest.FlipBit(t, files, filepath.Join(filepath.Dir(path), storage.LabelFileName), 0)
			require.NoError(t, files.Remove(path))
		},
	} {
		files := vfs.NewMemory()
		require.NoError(t, label.Format(files, storetest.TestDirectory, label.New(chain.Hash{1}, "n0")))
		storetest.UseStore(t, store.Options{Files: files, Archive: true}, func(dataStore *store.Store) {
			storetest.AppendBlocks(t, dataStore, storetest.BuildChain(10)[1:])
			require.NoError(t, dataStore.History.Sync())
			changeFile(files, dataStore.History.FindSegment(1).GetPath())
			files.SetFault(func(operation vfs.Operation, _ string) error { // No salvage can finish.
				return map[vfs.Operation]error{vfs.RenameOperation: syscall.ENOSPC}[operation]
			})
			defer files.SetFault(nil)
			require.NotErrorIs(t, dataStore.CheckFiles(), storage.ErrFileRemoved)
			require.Empty(t, dataStore.History.ListSyncedRanges(), name)
		})
	}
}

// damagedMedia has the files of Memory in its page cache, and those of onDisk on its disk.
type damagedMedia struct {
	*vfs.Memory
	onDisk *vfs.Memory
}

func (d damagedMedia) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	if mode == vfs.ReadDirect {
		return d.onDisk.Open(path, mode)
	}
	return d.Memory.Open(path, mode)
}

func TestScrubRepairsDamageBelowThePageCache(t *testing.T) {
	files, blocks := damagedMedia{vfs.NewMemory(), vfs.NewMemory()}, storetest.BuildChain(10)
	storetest.UseStore(t, store.Options{Files: files, Archive: true}, func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		require.NoError(t, dataStore.History.Sync())
		path := dataStore.History.FindSegment(1).GetPath()
		storetest.WriteFile(t, files.onDisk, path, storetest.ReadFile(t, files, path))
		storetest.FlipBit(t, files.onDisk, path, frame.HeaderSize)
		for range dataStore.History.Scrub(math.MaxInt64) {
		}
		require.NoError(t, dataStore.History.Sync())
		require.Len(t, storetest.ListPaths(t, files, storage.QuarantineDirectoryName, ""), 1)
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 10})
	})
}
