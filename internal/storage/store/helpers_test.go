package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

const testDirectory = "/data"

func requireErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func requireDamage(t testing.TB, err error, expectedPath string) *DamageError {
	t.Helper()
	damage, ok := errors.AsType[*DamageError](err)
	if !ok || damage.Path != expectedPath {
		t.Fatalf("error is %v, expected damage to %s", err, expectedPath)
	}
	return damage
}

// newTestOptions makes segments of a few blocks.
func newTestOptions(files vfs.FileSystem) Options {
	return Options{Files: files, Archive: true, RetentionBytes: 64 << 10, LogSegmentBytes: 4 << 10}
}

// useStore opens testDirectory, calls use and closes the Store.
func useStore(t testing.TB, options Options, use func(*Store)) {
	t.Helper()
	store, err := Open(testDirectory, options)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	use(store)
}

// buildBlock returns a block whose transfers have nonces unique to its height.
func buildBlock(random *rand.Rand, height uint64, parent chain.Hash, transferCount int) chain.ExecutedBlock {
	transfers, outcomes := make([]chain.Transfer, transferCount), make([]chain.Outcome, transferCount)
	for index := range transfers {
		transfers[index].Payment = chain.Payment{From: random.Uint32N(1000), Amount: random.Uint64(), Nonce: height*chain.MaxBlockTransfers + uint64(index)}
		outcomes[index] = chain.Accepted + chain.Outcome(random.IntN(4))
	}
	return chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Rules: chain.Rules1, Height: height, Parent: parent}, nil, transfers), Outcomes: outcomes}
}

// buildChain returns blocks indexed by height, from 0 to lastHeight.
func buildChain(lastHeight uint64) []chain.ExecutedBlock {
	random := rand.New(rand.NewPCG(1, 1))
	blocks := []chain.ExecutedBlock{buildBlock(random, 0, chain.Hash{}, 0)}
	for height := uint64(1); height <= lastHeight; height++ {
		blocks = append(blocks, buildBlock(random, height, blocks[height-1].ID, random.IntN(30)))
	}
	return blocks
}

func buildRecords(block chain.ExecutedBlock) []chain.Record {
	return []chain.Record{
		{Kind: chain.BlockRecord, Height: block.Height, Sequence: block.Height - 1, BlockID: block.ID, Block: block.Block},
		{Kind: chain.VoteRecord, Height: block.Height, Sequence: block.Height, BlockID: block.ID},
		{Kind: chain.AcceptRecord, Height: block.Height, Sequence: block.Height, BlockID: block.ID},
	}
}

func commitBlocks(t testing.TB, store *Store, blocks []chain.ExecutedBlock) {
	t.Helper()
	for _, block := range blocks {
		require.NoError(t, store.Log.Commit(buildRecords(block)))
	}
}

func appendBlocks(t testing.TB, store *Store, blocks []chain.ExecutedBlock) {
	t.Helper()
	for _, block := range blocks {
		require.NoError(t, store.History.Append(block))
	}
}

func reverseBlocks(blocks []chain.ExecutedBlock) []chain.ExecutedBlock {
	reversed := slices.Clone(blocks)
	slices.Reverse(reversed)
	return reversed
}

// replayRange checks that the log holds exactly the records of consecutive blocks, and returns their heights.
func replayRange(t testing.TB, store *Store, blocks []chain.ExecutedBlock) (heights Range) {
	t.Helper()
	var actual, expected []byte
	require.NoError(t, store.Log.Replay(func(record chain.Record) error {
		if heights.First == 0 {
			heights.First = record.Height
		}
		heights.Last, actual = record.Height, record.AppendEncoded(actual)
		return nil
	}))
	for _, block := range blocks[max(heights.First, 1) : heights.Last+1] {
		for _, record := range buildRecords(block) {
			expected = record.AppendEncoded(expected)
		}
	}
	if !bytes.Equal(actual, expected) {
		t.Fatalf("the log's records for heights %v differ from those committed", heights)
	}
	return heights
}

// checkHistory checks that every read agrees with blocks inside ListRanges, and is ErrNotStored outside.
func checkHistory(t testing.TB, history *History, blocks []chain.ExecutedBlock) {
	t.Helper()
	ranges := history.ListRanges()
	for _, expected := range blocks {
		isStored := slices.ContainsFunc(ranges, func(r Range) bool { return r.Contains(expected.Height) })
		actual, err := history.ReadBlock(expected.Height)
		if !isStored {
			requireErrorIs(t, err, ErrNotStored)
		} else if err != nil || actual.ID != expected.ID || !slices.Equal(actual.Outcomes, expected.Outcomes) {
			t.Fatalf("block at height %d is wrong: %v", expected.Height, err)
		}
		for index, transfer := range expected.Transfers {
			use, err := history.FindNonceUse(transfer.NonceKey())
			expectedUse := chain.NonceUse{Payment: transfer.Payment, Height: expected.Height, Outcome: expected.Outcomes[index]}
			if !isStored || !expectedUse.Outcome.UsesNonce() {
				requireErrorIs(t, err, ErrNotStored)
			} else if use != expectedUse || err != nil {
				t.Fatalf("nonce use is %+v, %v; expected %+v", use, err, expectedUse)
			}
		}
	}
}

func requireRanges(t testing.TB, history *History, expected ...Range) {
	t.Helper()
	if actual := history.ListRanges(); !slices.Equal(actual, expected) {
		t.Fatalf("history has ranges %v, expected %v", actual, expected)
	}
}

func listPaths(t testing.TB, files vfs.FileSystem, subdirectory, suffix string) (paths []string) {
	t.Helper()
	entries, err := files.ListFiles(filepath.Join(testDirectory, subdirectory))
	require.NoError(t, err)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name, suffix) {
			paths = append(paths, filepath.Join(testDirectory, subdirectory, entry.Name))
		}
	}
	return paths
}

func readFile(t testing.TB, files vfs.FileSystem, path string) []byte {
	t.Helper()
	data, err := vfs.ReadFile(files, path)
	require.NoError(t, err)
	return data
}

// backfillBelowChild backfills blocks, of which the first must be the parent of a stored block.
func backfillBelowChild(history *History, blocks []chain.ExecutedBlock) error {
	if len(blocks) == 0 {
		return nil
	}
	child, _, err := history.ReadHeader(blocks[0].Height + 1)
	if err != nil {
		return err
	}
	return history.BackfillFrom(child.Parent, blocks)
}

// writeFile overwrites a file in place, so that an open Store sees the change.
func writeFile(t testing.TB, files vfs.FileSystem, path string, data []byte) {
	t.Helper()
	file, err := files.Open(path, vfs.Create)
	require.NoError(t, err)
	require.NoError(t, errors.Join(vfs.ReplaceTail(file, 0, data), file.Close()))
}

func flipBit(t testing.TB, files vfs.FileSystem, path string, offset int64) {
	t.Helper()
	data := readFile(t, files, path)
	data[offset] ^= 1 << (offset % 8)
	writeFile(t, files, path, data)
}

// cloneDisk copies files with all their unsynced data.
func cloneDisk(files *vfs.Memory) *vfs.Memory { return files.CutPower(rand.New(rand.NewPCG(0, 0)), 1) }
