package store_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func FuzzReadManifest(f *testing.F) {
	f.Add(snapshot.NewManifest(3, [32]byte{1}, []byte("state")).AppendEncoded(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := wire.NewReader(data)
		if manifest := snapshot.ReadManifest(&reader); reader.Finish() == nil && !bytes.Equal(manifest.AppendEncoded(nil), data) {
			t.Fatal("the decoded manifest encodes differently")
		}
	})
}

// FuzzOpen overwrites part of one file, or cuts it. Open must succeed, and no read may be wrong.
func FuzzOpen(f *testing.F) {
	blocks, intact := storetest.BuildChain(10), vfs.NewMemory()
	options := storetest.NewTestOptions(intact)
	options.MarkDirectory, options.RepairLog = storetest.TestDirectory+"/marks", true
	storetest.UseStore(f, options, func(dataStore *store.Store) {
		storetest.CommitBlocks(f, dataStore, blocks[1:])
		storetest.AppendBlocks(f, dataStore, blocks[1:])
		require.NoError(f, dataStore.SaveSnapshot(snapshot.NewManifest(5, blocks[5].ID, []byte("state")), []byte("state")))
	})
	var paths []string
	for _, name := range append([]string{"", "marks"}, storage.SubdirectoryNames...) {
		paths = append(paths, storetest.ListPaths(f, intact, name, "")...)
	}
	for index := range paths {
		f.Add(uint(index), uint(30), []byte(frame.FrameMagic), false)
		f.Add(uint(index), uint(90), []byte{}, true)
	}
	f.Fuzz(func(t *testing.T, pathIndex, offset uint, patch []byte, isCut bool) {
		files, path := storetest.CloneDisk(intact), paths[pathIndex%uint(len(paths))]
		data := storetest.ReadFile(t, files, path)
		offset %= uint(len(data))
		if end := int(offset) + copy(data[offset:], patch); isCut {
			data = data[:end]
		}
		storetest.WriteFile(t, files, path, data)
		options := options
		options.Files = files
		storetest.UseStore(t, options, func(dataStore *store.Store) {
			storetest.ReplayRange(t, dataStore, blocks)
			storetest.ReadEverything(dataStore.History, blocks)
			require.NoError(t, dataStore.History.Sync())
			storetest.CheckHistory(t, dataStore.History, blocks)
			if state, err := dataStore.Snapshots.Read(5); err == nil && string(state) != "state" {
				t.Fatalf("the snapshot reads as %q", state)
			}
		})
	})
}
