package store_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

// newEncoder announces size bytes, and writes data in parts that straddle the chunks.
func newEncoder(size int, data []byte) snapshot.Encoder {
	return snapshot.Encoder{Height: 5, BlockID: chain.Hash{1}, Size: int64(size), Write: func(output io.Writer) error {
		for part := range slices.Chunk(data, 300_007) {
			if _, err := output.Write(part); err != nil {
				return err
			}
		}
		return nil
	}}
}

func TestStreamedSnapshotIsWholeOrAbsentAfterAPowerLoss(t *testing.T) {
	data, random := make([]byte, 5*chain.SnapshotChunkSize+1), rand.New(rand.NewPCG(1, 1))
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	for operationCount, err := 0, storetest.ErrCrashed; err != nil; operationCount++ {
		files := vfs.NewMemory()
		dataStore, openErr := store.Open(storetest.TestDirectory, storetest.NewTestOptions(files))
		require.NoError(t, openErr)
		storetest.FailOperationsAfter(files, operationCount)
		err = dataStore.WriteSnapshot(newEncoder(len(data), data))
		survivor := files.CutPower(random, 0.5)
		_ = dataStore.Close() // Its disk has failed.
		storetest.UseStore(t, storetest.NewTestOptions(survivor), func(reopened *store.Store) {
			if manifests := reopened.Snapshots.List(); err == nil || len(manifests) > 0 {
				require.Equal(t, []snapshot.Manifest{snapshot.NewManifest(5, chain.Hash{1}, data)}, manifests)
			}
		})
		require.Empty(t, storetest.ListPaths(t, survivor, storage.QuarantineDirectoryName, ""))
		require.Empty(t, storetest.ListPaths(t, survivor, storage.SnapshotDirectoryName, vfs.TemporarySuffix))
	}
}

func TestSnapshotOfAnotherSizeThanAnnouncedIsNotStored(t *testing.T) {
	files := vfs.NewMemory()
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		for _, size := range []int{99, 101} {
			require.Error(t, dataStore.WriteSnapshot(newEncoder(size, make([]byte, 100))))
			require.Empty(t, storetest.ListPaths(t, files, storage.SnapshotDirectoryName, ""))
		}
	})
}

// A decoder's own error would pass for another release's encoding, which is not quarantined.
func TestDamageOutranksTheErrorOfAStreamsReader(t *testing.T) {
	files := vfs.NewMemory()
	manifest, data, _ := storetest.BuildSnapshot(5)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		require.NoError(t, dataStore.SaveSnapshot(manifest, data))
		storetest.FlipBit(t, files, dataStore.Snapshots.FormatPath(5, snapshot.SnapshotSuffix), chain.SnapshotChunkSize+500)
		err := dataStore.Snapshots.Stream(5, func(input io.Reader) error {
			count, _ := io.Copy(io.Discard, input)
			require.EqualValues(t, chain.SnapshotChunkSize, count, "no byte of the damaged chunk is read")
			return errors.New("truncated")
		})
		require.True(t, storage.IsDamage(err), "%v", err)
		require.Empty(t, dataStore.Snapshots.List())
	})
}

func TestOnlyTheLastChunksOfASnapshotStayInThePageCache(t *testing.T) {
	files, data := &storetest.DropRecorder{Memory: vfs.NewMemory()}, make([]byte, 9*chain.SnapshotChunkSize)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		require.NoError(t, dataStore.WriteSnapshot(newEncoder(len(data), data)))
		require.InDelta(t, 8*chain.SnapshotChunkSize, files.CountDroppedBytes(), vfs.PageSize)
	})
}
