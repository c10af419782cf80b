package history_test

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

// buildChainWithReceiverKey returns a chain in which only block 3 has a transfer with its receiver's key.
func buildChainWithReceiverKey(lastHeight uint64) []chain.ExecutedBlock {
	blocks, outcomes := extendPaymentChain(1, nil, 2), []chain.Outcome{chain.Accepted}
	header := chain.Header{Format: chain.Format1, Rules: chain.Rules2, Height: 3, Parent: blocks[2].ID, OutcomesHash: chain.HashOutcomes(outcomes), TimeMs: 3}
	transfers := []chain.Transfer{{Payment: chain.Payment{From: 1, To: 2, PublicKey: client.GetPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))}}}
	return extendPaymentChain(2, append(blocks, chain.ExecutedBlock{Block: chain.NewBlock(header, nil, transfers), Outcomes: outcomes}), lastHeight)
}

func TestStoredReceiverKeyIsFlaggedAndSurvivesAResync(t *testing.T) {
	blocks := buildChainWithReceiverKey(5)
	for name, test := range map[string]struct {
		earlier  []chain.ExecutedBlock
		addBlock func(*store.Store) error
	}{
		"append":   {blocks[1:3], func(s *store.Store) error { return s.History.Append(blocks[3]) }},
		"backfill": {blocks[4:], func(s *store.Store) error { return s.History.BackfillFrom(blocks[3].ID, blocks[3:4]) }},
		"batch": {blocks[1:3], func(s *store.Store) error {
			_, err := s.History.AppendPrefix(blocks[3:])
			return err
		}},
	} {
		files := vfs.NewMemory()
		storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
			storetest.AppendBlocks(t, dataStore, test.earlier)
			require.False(t, storage.HasReceiverKeyFlag(files, storetest.TestDirectory), name)
			require.NoError(t, test.addBlock(dataStore), name)
		})
		require.NoError(t, store.DeleteState(files, storetest.TestDirectory))
		require.NoError(t, store.QuarantineHistory(files, storetest.TestDirectory))
		require.True(t, storage.HasReceiverKeyFlag(files, storetest.TestDirectory), name)
		require.NoError(t, store.DeleteFiles(files, storetest.TestDirectory))
		require.False(t, storage.HasReceiverKeyFlag(files, storetest.TestDirectory), name)
	}
}

func TestAdoptedObjectWithAReceiverKeyIsFlagged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blocks, directory := buildChainWithReceiverKey(tieredHeight), t.TempDir()
		newTieredArchive(t, blocks, 1, true, directory).runUpdates(time.Second)
		added := newTieredArchive(t, blocks, tieredHeight-12, true, directory)
		require.False(t, storage.HasReceiverKeyFlag(vfs.OS{}, added.directory))
		added.runUpdates(2 * time.Second)
		require.True(t, added.IsOnlyInStores(3))
		require.True(t, storage.HasReceiverKeyFlag(vfs.OS{}, added.directory))
	})
}
