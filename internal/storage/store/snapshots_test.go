package store_test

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
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func requireSnapshotHeights(t *testing.T, dataStore *store.Store, expected ...uint64) {
	t.Helper()
	var actual []uint64
	for _, manifest := range dataStore.Snapshots.List() {
		actual = append(actual, manifest.Height)
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("snapshots have heights %v, expected %v", actual, expected)
	}
}

func TestCheckpointReplacesNoScheduledSnapshot(t *testing.T) {
	storetest.UseStore(t, storetest.NewTestOptions(vfs.NewMemory()), func(dataStore *store.Store) {
		dataStore.SetSchedule(chain.Parameters{SnapshotInterval: 10})
		saveSnapshots := func(heights ...uint64) {
			for _, height := range heights {
				manifest, data, _ := storetest.BuildSnapshot(height)
				require.NoError(t, dataStore.SaveSnapshot(manifest, data))
			}
		}
		saveSnapshots(10, 15, 20, 30, 33, 36)
		requireSnapshotHeights(t, dataStore, 36, 30, 20, 10)
		require.Equal(t, dataStore.Snapshots.List()[1:], dataStore.Snapshots.ListScheduled())
		saveSnapshots(40, 39)
		requireSnapshotHeights(t, dataStore, 40, 30, 20)
	})
}

func TestNewestSnapshotsAreKeptAndDamagedOnesQuarantined(t *testing.T) {
	files := vfs.NewMemory()
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		for _, height := range []uint64{1, 2, 4, 3, 4} {
			manifest, data, _ := storetest.BuildSnapshot(height)
			require.NoError(t, dataStore.SaveSnapshot(manifest, data))
		}
		requireSnapshotHeights(t, dataStore, 4, 3, 2)
		_, err := dataStore.Snapshots.ReadChunk(1, 0)
		storetest.RequireErrorIs(t, err, storage.ErrNotStored)
		if _, err := dataStore.Snapshots.ReadChunk(2, 3); err == nil {
			t.Fatal("a chunk past the end was read")
		}
	})
	paths := storetest.ListPaths(t, files, storage.SnapshotDirectoryName, "")
	storetest.FlipBit(t, files, paths[0], chain.SnapshotChunkSize+500)
	storetest.FlipBit(t, files, paths[2], 500)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		requireSnapshotHeights(t, dataStore, 3, 2)
		_, _, chunks := storetest.BuildSnapshot(2)
		if chunk, err := dataStore.Snapshots.ReadChunk(2, 2); !bytes.Equal(chunk, chunks[2]) {
			t.Fatalf("the last chunk is wrong: %v", err)
		}
		_, err := dataStore.Snapshots.ReadChunk(2, 1)
		_ = storetest.RequireDamage(t, err, paths[0])
		requireSnapshotHeights(t, dataStore, 3)
	})
	if quarantined := storetest.ListPaths(t, files, storage.QuarantineDirectoryName, ""); len(quarantined) != 2 {
		t.Fatalf("quarantine holds %v, expected two snapshots", quarantined)
	}
}

func TestDownloadResumesAndRefusesWrongChunks(t *testing.T) {
	files := vfs.NewMemory()
	manifest, data, chunks := storetest.BuildSnapshot(5)
	useDownload := func(manifest snapshot.Manifest, expectedMissing []int, use func(*snapshot.Download)) {
		storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
			download, err := dataStore.BeginDownload(manifest)
			require.NoError(t, err)
			if missing := download.ListMissingChunks(); !slices.Equal(missing, expectedMissing) {
				t.Fatalf("missing chunks are %v, expected %v", missing, expectedMissing)
			}
			use(download)
			require.NoError(t, download.Close())
		})
	}
	olderManifest, _, olderChunks := storetest.BuildSnapshot(4)
	useDownload(olderManifest, []int{0, 1, 2}, func(download *snapshot.Download) { require.NoError(t, download.WriteChunk(0, olderChunks[0])) })
	useDownload(manifest, []int{0, 1, 2}, func(download *snapshot.Download) {
		storetest.RequireErrorIs(t, download.WriteChunk(0, chunks[1]), snapshot.ErrChunkMismatch)
		require.NoError(t, download.WriteChunk(1, chunks[1]))
		require.NoError(t, download.WriteChunk(2, chunks[2]))
		if err := download.Install(); err == nil {
			t.Fatal("an incomplete snapshot was installed")
		}
	})
	storetest.FlipBit(t, files, storetest.ListPaths(t, files, storage.SnapshotDirectoryName, snapshot.PartialSuffix)[0], chain.SnapshotChunkSize+500)
	useDownload(manifest, []int{0, 1}, func(download *snapshot.Download) {
		require.NoError(t, download.WriteChunk(0, chunks[0]))
		require.NoError(t, download.WriteChunk(1, chunks[1]))
		require.NoError(t, download.Install())
	})
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		requireSnapshotHeights(t, dataStore, 5)
		if installed, err := dataStore.Snapshots.Read(5); !bytes.Equal(installed, data) {
			t.Fatalf("the installed state is wrong: %v", err)
		}
	})
	if paths := storetest.ListPaths(t, files, storage.SnapshotDirectoryName, ""); len(paths) != 1 {
		t.Fatalf("snapshot files are %v, expected one", paths)
	}
}

func TestDownloadRestartsAfterAFailedSync(t *testing.T) {
	files := vfs.NewMemory()
	manifest, _, chunks := storetest.BuildSnapshot(5)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		for _, syncError := range []error{syscall.EIO, nil} {
			download, err := dataStore.BeginDownload(manifest)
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
			err = download.Install()
			storetest.RequireErrorIs(t, err, syncError)
			require.NoError(t, download.Close())
		}
	})
	storetest.UseStore(t, storetest.NewTestOptions(files.CutPower(rand.New(rand.NewPCG(0, 0)), 0)), func(dataStore *store.Store) { requireSnapshotHeights(t, dataStore, 5) })
}

func TestPortableFileRoundTripsAndDetectsTruncation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.snapshot")
	manifest, data, _ := storetest.BuildSnapshot(5)
	require.NoError(t, snapshot.WriteFile(path, manifest, data))
	actualManifest, actual, err := snapshot.ReadFile(path)
	if err != nil || !bytes.Equal(actual, data) || !bytes.Equal(actualManifest.AppendEncoded(nil), manifest.AppendEncoded(nil)) {
		t.Fatalf("the file reads back as %+v, %v", actualManifest, err)
	}
	encoded := storetest.ReadFile(t, vfs.OS{}, path)
	for _, length := range []int{0, 10, 50, len(encoded) - 1} {
		storetest.WriteFile(t, vfs.OS{}, path, encoded[:length])
		_, _, err := snapshot.ReadFile(path)
		_ = storetest.RequireDamage(t, err, path)
	}
}
