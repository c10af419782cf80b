// Package storetest builds chains and data directories for the tests of the storage packages.
package storetest

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

const TestDirectory = "/data"

func RequireErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func RequireDamage(t testing.TB, err error, expectedPath string) *storage.DamageError {
	t.Helper()
	damage, ok := errors.AsType[*storage.DamageError](err)
	if !ok || damage.Path != expectedPath {
		t.Fatalf("error is %v, expected damage to %s", err, expectedPath)
	}
	return damage
}

// NewTestOptions makes segments of a few blocks.
func NewTestOptions(files vfs.FileSystem) store.Options {
	return store.Options{Files: files, Archive: true, RetentionBytes: 64 << 10, LogSegmentBytes: 4 << 10}
}

// UseStore opens TestDirectory, calls use and closes the Store.
func UseStore(t testing.TB, options store.Options, use func(*store.Store)) {
	t.Helper()
	dataStore, err := store.Open(TestDirectory, options)
	require.NoError(t, err)
	defer func() { require.NoError(t, dataStore.Close()) }()
	use(dataStore)
}

// BuildBlock returns a block whose transfers have nonces unique to its height.
func BuildBlock(random *rand.Rand, height uint64, parent chain.Hash, transferCount int) chain.ExecutedBlock {
	transfers, outcomes := make([]chain.Transfer, transferCount), make([]chain.Outcome, transferCount)
	for index := range transfers {
		transfers[index].Payment = chain.Payment{From: random.Uint32N(1000), Amount: random.Uint64(), Nonce: height*chain.MaxBlockTransfers + uint64(index)}
		outcomes[index] = chain.Accepted + chain.Outcome(random.IntN(4))
	}
	return chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Rules: chain.Rules1, Height: height, Parent: parent}, nil, transfers), Outcomes: outcomes}
}

// BuildChain returns blocks indexed by height, from 0 to lastHeight.
func BuildChain(lastHeight uint64) []chain.ExecutedBlock {
	random := rand.New(rand.NewPCG(1, 1))
	blocks := []chain.ExecutedBlock{BuildBlock(random, 0, chain.Hash{}, 0)}
	for height := uint64(1); height <= lastHeight; height++ {
		blocks = append(blocks, BuildBlock(random, height, blocks[height-1].ID, random.IntN(30)))
	}
	return blocks
}

func BuildRecords(block chain.ExecutedBlock) []chain.Record {
	return []chain.Record{
		{Kind: chain.BlockRecord, Height: block.Height, Sequence: block.Height - 1, BlockID: block.ID, Block: block.Block},
		{Kind: chain.VoteRecord, Height: block.Height, Sequence: block.Height, BlockID: block.ID},
		{Kind: chain.AcceptRecord, Height: block.Height, Sequence: block.Height, BlockID: block.ID},
	}
}

func CommitBlocks(t testing.TB, dataStore *store.Store, blocks []chain.ExecutedBlock) {
	t.Helper()
	for _, block := range blocks {
		require.NoError(t, dataStore.Log.Commit(BuildRecords(block)))
	}
}

func AppendBlocks(t testing.TB, dataStore *store.Store, blocks []chain.ExecutedBlock) {
	t.Helper()
	for _, block := range blocks {
		require.NoError(t, dataStore.History.Append(block))
	}
}

func ReverseBlocks(blocks []chain.ExecutedBlock) []chain.ExecutedBlock {
	reversed := slices.Clone(blocks)
	slices.Reverse(reversed)
	return reversed
}

// ReplayRange checks that the log holds exactly the records of consecutive blocks, and returns their heights.
func ReplayRange(t testing.TB, dataStore *store.Store, blocks []chain.ExecutedBlock) (heights interval.Range) {
	t.Helper()
	var actual, expected []byte
	require.NoError(t, dataStore.Log.Replay(func(record chain.Record) error {
		if heights.First == 0 {
			heights.First = record.Height
		}
		heights.Last, actual = record.Height, record.AppendEncoded(actual)
		return nil
	}))
	for _, block := range blocks[max(heights.First, 1) : heights.Last+1] {
		for _, record := range BuildRecords(block) {
			expected = record.AppendEncoded(expected)
		}
	}
	if !bytes.Equal(actual, expected) {
		t.Fatalf("the log's records for heights %v differ from those committed", heights)
	}
	return heights
}

// CheckHistory checks that every read agrees with blocks inside ListRanges, and is ErrNotStored outside.
func CheckHistory(t testing.TB, blockHistory *history.History, blocks []chain.ExecutedBlock) {
	t.Helper()
	ranges := blockHistory.ListRanges()
	for _, expected := range blocks {
		isStored := slices.ContainsFunc(ranges, func(r interval.Range) bool { return r.Contains(expected.Height) })
		actual, err := blockHistory.ReadBlock(expected.Height)
		if !isStored {
			RequireErrorIs(t, err, storage.ErrNotStored)
		} else if err != nil || actual.ID != expected.ID || !slices.Equal(actual.Outcomes, expected.Outcomes) {
			t.Fatalf("block at height %d is wrong: %v", expected.Height, err)
		}
		for index, transfer := range expected.Transfers {
			use, err := blockHistory.FindNonceUse(transfer.NonceKey())
			expectedUse := chain.NonceUse{Payment: transfer.Payment, Height: expected.Height, Outcome: expected.Outcomes[index]}
			if !isStored || !expectedUse.Outcome.UsesNonce() {
				RequireErrorIs(t, err, storage.ErrNotStored)
			} else if use != expectedUse || err != nil {
				t.Fatalf("nonce use is %+v, %v; expected %+v", use, err, expectedUse)
			}
		}
	}
}

func RequireRanges(t testing.TB, blockHistory *history.History, expected ...interval.Range) {
	t.Helper()
	if actual := blockHistory.ListRanges(); !slices.Equal(actual, expected) {
		t.Fatalf("history has ranges %v, expected %v", actual, expected)
	}
}

func ListPaths(t testing.TB, files vfs.FileSystem, subdirectory, suffix string) (paths []string) {
	t.Helper()
	entries, err := files.ListFiles(filepath.Join(TestDirectory, subdirectory))
	require.NoError(t, err)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name, suffix) {
			paths = append(paths, filepath.Join(TestDirectory, subdirectory, entry.Name))
		}
	}
	return paths
}

func ReadFile(t testing.TB, files vfs.FileSystem, path string) []byte {
	t.Helper()
	data, err := vfs.ReadFile(files, path)
	require.NoError(t, err)
	return data
}

// BackfillBelowChild backfills blocks, of which the first must be the parent of a stored block.
func BackfillBelowChild(blockHistory *history.History, blocks []chain.ExecutedBlock) error {
	if len(blocks) == 0 {
		return nil
	}
	child, _, err := blockHistory.ReadHeader(blocks[0].Height + 1)
	if err != nil {
		return err
	}
	return blockHistory.BackfillFrom(child.Parent, blocks)
}

// WriteFile overwrites a file in place, so that an open Store sees the change.
func WriteFile(t testing.TB, files vfs.FileSystem, path string, data []byte) {
	t.Helper()
	file, err := files.Open(path, vfs.Create)
	require.NoError(t, err)
	require.NoError(t, errors.Join(vfs.ReplaceTail(file, 0, data), file.Close()))
}

func FlipBit(t testing.TB, files vfs.FileSystem, path string, offset int64) {
	t.Helper()
	data := ReadFile(t, files, path)
	data[offset] ^= 1 << (offset % 8)
	WriteFile(t, files, path, data)
}

// CloneDisk copies files with all their unsynced data.
func CloneDisk(files *vfs.Memory) *vfs.Memory { return files.CutPower(rand.New(rand.NewPCG(0, 0)), 1) }

// BuildTwoWayHistory returns a disk with blocks 1 to 13 in open and sealed segments of both directions.
func BuildTwoWayHistory(t *testing.T, blocks []chain.ExecutedBlock) *vfs.Memory {
	files := vfs.NewMemory()
	UseStore(t, NewTestOptions(files), func(dataStore *store.Store) {
		CommitBlocks(t, dataStore, blocks[1:14])
		AppendBlocks(t, dataStore, blocks[4:14])
		require.NoError(t, BackfillBelowChild(dataStore.History, ReverseBlocks(blocks[1:4])))
	})
	return files
}

func ReadEverything(blockHistory *history.History, blocks []chain.ExecutedBlock) {
	for _, block := range blocks {
		_, _ = blockHistory.ReadBlock(block.Height)
		for _, transfer := range block.Transfers {
			_, _ = blockHistory.FindNonceUse(transfer.NonceKey())
		}
	}
}

// SeparateDisks puts each directory on its own file system.
type SeparateDisks struct{ *vfs.Memory }

func (s SeparateDisks) Rename(oldPath, newPath string) error {
	if filepath.Dir(oldPath) != filepath.Dir(newPath) {
		return syscall.EXDEV
	}
	return s.Memory.Rename(oldPath, newPath)
}

func SaveBlockSnapshot(dataStore *store.Store, block chain.ExecutedBlock) error {
	return dataStore.SaveSnapshot(snapshot.NewManifest(block.Height, block.ID, block.ID[:]), block.ID[:])
}

// BuildSnapshot returns a snapshot of three chunks, the last of them short.
func BuildSnapshot(height uint64) (snapshot.Manifest, []byte, [][]byte) {
	data := make([]byte, 2*chain.SnapshotChunkSize+100)
	_, _ = rand.NewChaCha8([32]byte{byte(height)}).Read(data)
	return snapshot.NewManifest(height, chain.Hash{1}, data), data, slices.Collect(slices.Chunk(data, chain.SnapshotChunkSize))
}

var ErrCrashed = errors.New("injected crash")

// FailOperationsAfter fails every operation after the first operationCount.
func FailOperationsAfter(files *vfs.Memory, operationCount int) {
	files.SetFault(func(vfs.Operation, string) error {
		if operationCount--; operationCount < 0 {
			return ErrCrashed
		}
		return nil
	})
}

func NewOptionsWithMarks(files vfs.FileSystem) store.Options {
	return store.Options{Files: files, MarkDirectory: "/marks", RepairLog: true, InitialID: 7}
}

func (s SeparateDisks) GetFreeBytes(directory string) (int64, error) {
	if filepath.Base(directory) == storage.HistoryDirectoryName {
		return 1000, nil
	}
	return s.Memory.GetFreeBytes(directory)
}

// BuildAccumulator returns the ancestry of the last of blocks, which are indexed by height.
func BuildAccumulator(spanLength uint64, blocks []chain.ExecutedBlock) *ancestry.Accumulator {
	accumulator := ancestry.New(spanLength, ancestry.Head{BlockID: blocks[0].ID})
	for _, block := range blocks[1:] {
		accumulator = accumulator.Append(block.Block)
	}
	return accumulator
}
