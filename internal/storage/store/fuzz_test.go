package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/vfs"
)

func FuzzDecodeBlocks(f *testing.F) {
	block := buildBlock(rand.New(rand.NewPCG(1, 1)), 1, chain.Hash{}, 1)
	f.Add(appendExecuted(appendExecuted(nil, block), block))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := DecodeBlocks(data)
		var encoded []byte
		for _, block := range decoded {
			encoded = appendExecuted(encoded, block)
		}
		if err == nil && !bytes.Equal(encoded, data) {
			t.Fatal("the decoded blocks encode differently")
		}
	})
}

func FuzzReadManifest(f *testing.F) {
	f.Add(NewManifest(3, [32]byte{1}, []byte("state")).AppendEncoded(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := wire.NewReader(data)
		if manifest := ReadManifest(&reader); reader.Finish() == nil && !bytes.Equal(manifest.AppendEncoded(nil), data) {
			t.Fatal("the decoded manifest encodes differently")
		}
	})
}

// FuzzOpen overwrites part of one file, or cuts it. Open must succeed, and no read may be wrong.
func FuzzOpen(f *testing.F) {
	blocks, intact := buildChain(10), vfs.NewMemory()
	options := newTestOptions(intact)
	options.MarkDirectory, options.RepairLog = testDirectory+"/marks", true
	useStore(f, options, func(store *Store) {
		commitBlocks(f, store, blocks[1:])
		appendBlocks(f, store, blocks[1:])
		require.NoError(f, store.SaveSnapshot(NewManifest(5, blocks[5].ID, []byte("state")), []byte("state")))
	})
	var paths []string
	for _, name := range append([]string{"", "marks"}, subdirectoryNames...) {
		paths = append(paths, listPaths(f, intact, name, "")...)
	}
	for index := range paths {
		f.Add(uint(index), uint(30), []byte(frameMagic), false)
		f.Add(uint(index), uint(90), []byte{}, true)
	}
	f.Fuzz(func(t *testing.T, pathIndex, offset uint, patch []byte, isCut bool) {
		files, path := cloneDisk(intact), paths[pathIndex%uint(len(paths))]
		data := readFile(t, files, path)
		offset %= uint(len(data))
		if end := int(offset) + copy(data[offset:], patch); isCut {
			data = data[:end]
		}
		writeFile(t, files, path, data)
		options := options
		options.Files = files
		useStore(t, options, func(store *Store) {
			replayRange(t, store, blocks)
			readEverything(store.History, blocks)
			require.NoError(t, store.History.Sync())
			checkHistory(t, store.History, blocks)
			if state, err := store.Snapshots.Read(5); err == nil && string(state) != "state" {
				t.Fatalf("the snapshot reads as %q", state)
			}
		})
	})
}
