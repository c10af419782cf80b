package cluster

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/storage/store"
)

func TestUpArchivesEveryIntactBlockOfADamagedDrainedDisk(t *testing.T) {
	t.Parallel()
	for name, damagedHeights := range map[string][]uint64{"middle": {15, 30}, "highest missing": {48, 49}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, statuses := createGapAboveDrainedArchive(t)
			var encodings [][]byte
			require.NoError(t, store.Use(statuses[0].DataDirectory, store.Options{Archive: true}, func(opened *store.Store) error {
				encodings = collections.Map(damagedHeights, func(height uint64) []byte {
					block, err := opened.History.ReadBlock(height)
					require.NoError(t, err)
					return block.Bytes()
				})
				// A block above a gap seals the segment, whose damage only a read of that block then finds.
				return opened.History.Append(chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Rules: chain.Rules1, Proposer: 1, Height: 100}, nil, nil)})
			}))
			paths, err := filepath.Glob(filepath.Join(statuses[0].DataDirectory, "history", "*1.ascending.sealed"))
			require.NoError(t, err)
			require.Len(t, paths, 1)
			contents, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			for _, encoded := range encodings {
				contents[bytes.Index(contents, encoded)+len(encoded)/2] ^= 1
			}
			require.NoError(t, os.WriteFile(paths[0], contents, 0o600))

			runUp(t, network)
			for height := uint64(1); height < 50; height++ {
				_, err := store.ReadAcceptedHeader(statuses[1].DataDirectory, height)
				require.Equal(t, slices.Contains(damagedHeights, height), err != nil, "height %d: %v", height, err)
			}
		})
	}
}
