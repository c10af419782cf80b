package store

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

// buildSnapshot returns a snapshot of three chunks, the last of them short.
func buildSnapshot(height uint64) (Manifest, []byte, [][]byte) {
	data := make([]byte, 2*chain.SnapshotChunkSize+100)
	_, _ = rand.NewChaCha8([32]byte{byte(height)}).Read(data)
	return NewManifest(height, chain.Hash{1}, data), data, slices.Collect(slices.Chunk(data, chain.SnapshotChunkSize))
}

func requireSnapshotHeights(t *testing.T, store *Store, expected ...uint64) {
	t.Helper()
	var actual []uint64
	for _, manifest := range store.Snapshots.List() {
		actual = append(actual, manifest.Height)
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("snapshots have heights %v, expected %v", actual, expected)
	}
}

func TestCheckpointReplacesNoScheduledSnapshot(t *testing.T) {
	useStore(t, newTestOptions(vfs.NewMemory()), func(store *Store) {
		store.SetSchedule(chain.Parameters{SnapshotInterval: 10})
		saveSnapshots := func(heights ...uint64) {
			for _, height := range heights {
				manifest, data, _ := buildSnapshot(height)
				require.NoError(t, store.SaveSnapshot(manifest, data))
			}
		}
		saveSnapshots(10, 15, 20, 30, 33, 36)
		requireSnapshotHeights(t, store, 36, 30, 20, 10)
		require.Equal(t, store.Snapshots.List()[1:], store.Snapshots.ListScheduled())
		saveSnapshots(40, 39)
		requireSnapshotHeights(t, store, 40, 30, 20)
	})
}

func TestNewestSnapshotsAreKeptAndDamagedOnesQuarantined(t *testing.T) {
	files := vfs.NewMemory()
	useStore(t, newTestOptions(files), func(store *Store) {
		for _, height := range []uint64{1, 2, 4, 3, 4} {
			manifest, data, _ := buildSnapshot(height)
			require.NoError(t, store.SaveSnapshot(manifest, data))
		}
		requireSnapshotHeights(t, store, 4, 3, 2)
		_, err := store.Snapshots.ReadChunk(1, 0)
		requireErrorIs(t, err, ErrNotStored)
		if _, err := store.Snapshots.ReadChunk(2, 3); err == nil {
			t.Fatal("a chunk past the end was read")
		}
	})
	paths := listPaths(t, files, snapshotDirectoryName, "")
	flipBit(t, files, paths[0], chain.SnapshotChunkSize+500)
	flipBit(t, files, paths[2], 500)
	useStore(t, newTestOptions(files), func(store *Store) {
		requireSnapshotHeights(t, store, 3, 2)
		_, _, chunks := buildSnapshot(2)
		if chunk, err := store.Snapshots.ReadChunk(2, 2); !bytes.Equal(chunk, chunks[2]) {
			t.Fatalf("the last chunk is wrong: %v", err)
		}
		_, err := store.Snapshots.ReadChunk(2, 1)
		_ = requireDamage(t, err, paths[0])
		requireSnapshotHeights(t, store, 3)
	})
	if quarantined := listPaths(t, files, quarantineDirectoryName, ""); len(quarantined) != 2 {
		t.Fatalf("quarantine holds %v, expected two snapshots", quarantined)
	}
}

func TestDownloadResumesAndRefusesWrongChunks(t *testing.T) {
	files := vfs.NewMemory()
	manifest, data, chunks := buildSnapshot(5)
	useDownload := func(manifest Manifest, expectedMissing []int, use func(*Download)) {
		useStore(t, newTestOptions(files), func(store *Store) {
			download, err := store.BeginDownload(manifest)
			require.NoError(t, err)
			if missing := download.ListMissingChunks(); !slices.Equal(missing, expectedMissing) {
				t.Fatalf("missing chunks are %v, expected %v", missing, expectedMissing)
			}
			use(download)
			require.NoError(t, download.Close())
		})
	}
	olderManifest, _, olderChunks := buildSnapshot(4)
	useDownload(olderManifest, []int{0, 1, 2}, func(download *Download) { require.NoError(t, download.WriteChunk(0, olderChunks[0])) })
	useDownload(manifest, []int{0, 1, 2}, func(download *Download) {
		requireErrorIs(t, download.WriteChunk(0, chunks[1]), ErrChunkMismatch)
		require.NoError(t, download.WriteChunk(1, chunks[1]))
		require.NoError(t, download.WriteChunk(2, chunks[2]))
		if _, err := download.Install(); err == nil {
			t.Fatal("an incomplete snapshot was installed")
		}
	})
	flipBit(t, files, listPaths(t, files, snapshotDirectoryName, partialSuffix)[0], chain.SnapshotChunkSize+500)
	useDownload(manifest, []int{0, 1}, func(download *Download) {
		require.NoError(t, download.WriteChunk(0, chunks[0]))
		require.NoError(t, download.WriteChunk(1, chunks[1]))
		if installed, err := download.Install(); !bytes.Equal(installed, data) {
			t.Fatalf("the installed state is wrong: %v", err)
		}
	})
	useStore(t, newTestOptions(files), func(store *Store) { requireSnapshotHeights(t, store, 5) })
	if paths := listPaths(t, files, snapshotDirectoryName, ""); len(paths) != 1 {
		t.Fatalf("snapshot files are %v, expected one", paths)
	}
}

func TestDownloadRestartsAfterAFailedSync(t *testing.T) {
	files := vfs.NewMemory()
	manifest, _, chunks := buildSnapshot(5)
	useStore(t, newTestOptions(files), func(store *Store) {
		for _, syncError := range []error{syscall.EIO, nil} {
			download, err := store.BeginDownload(manifest)
			require.NoError(t, err)
			for _, index := range download.ListMissingChunks() {
				require.NoError(t, download.WriteChunk(index, chunks[index]))
			}
			files.SetFault(func(operation vfs.Operation, _ string) error {
				if operation == vfs.SyncOperation {
					return syncError
				}
				return nil
			})
			_, err = download.Install()
			requireErrorIs(t, err, syncError)
			require.NoError(t, download.Close())
		}
	})
	useStore(t, newTestOptions(files.CutPower(rand.New(rand.NewPCG(0, 0)), 0)), func(store *Store) { requireSnapshotHeights(t, store, 5) })
}

func TestPortableFileRoundTripsAndDetectsTruncation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.snapshot")
	manifest, data, _ := buildSnapshot(5)
	require.NoError(t, WriteSnapshotFile(path, manifest, data))
	actualManifest, actual, err := ReadSnapshotFile(path)
	if err != nil || !bytes.Equal(actual, data) || !bytes.Equal(actualManifest.AppendEncoded(nil), manifest.AppendEncoded(nil)) {
		t.Fatalf("the file reads back as %+v, %v", actualManifest, err)
	}
	encoded := readFile(t, vfs.OS{}, path)
	for _, length := range []int{0, 10, 50, len(encoded) - 1} {
		writeFile(t, vfs.OS{}, path, encoded[:length])
		_, _, err := ReadSnapshotFile(path)
		_ = requireDamage(t, err, path)
	}
}
