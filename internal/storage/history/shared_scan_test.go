package history_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

// readCountingFiles counts the calls of ReadAt.
type readCountingFiles struct {
	vfs.FileSystem
	readCount *atomic.Int64
}

type readCountingFile struct {
	vfs.File
	readCount *atomic.Int64
}

func (f readCountingFiles) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := f.FileSystem.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return readCountingFile{file, f.readCount}, nil
}

func (f readCountingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.readCount.Add(1)
	return f.File.ReadAt(data, offset)
}

func TestFollowersOfIdleAccountsShareTheScanOfABlock(t *testing.T) {
	const followerCount = 1000
	a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, false)
	files := readCountingFiles{a.options.Files, new(atomic.Int64)}
	a.restart(func() { a.options.Files = files })
	files.readCount.Store(0)
	for index := range uint32(followerCount) {
		page := chain.Statement{Account: tieredAccounts + index, LastHeight: tieredHeight, Limit: 1, Next: chain.Location{Height: tieredHeight}}
		require.NoError(t, a.ScanStatement(&page))
		require.True(t, page.IsFinished())
	}
	require.LessOrEqual(t, files.readCount.Load(), int64(followerCount/10))
}

// The followers are further behind than the cache of blocks reaches.
func TestLaggingFollowersOfIdleAccountsShareTheScans(t *testing.T) {
	const followerCount, blockCount = 100, 30
	a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, false)
	files := readCountingFiles{a.options.Files, new(atomic.Int64)}
	a.restart(func() { a.options.Files = files })
	scanBlocks := func(account uint32) (entries []chain.StatementEntry) {
		page := chain.Statement{Account: account, LastHeight: tieredHeight, Limit: 1000, Next: chain.Location{Height: tieredHeight - blockCount + 1}}
		for !page.IsFinished() {
			require.NoError(t, a.ScanStatement(&page))
		}
		return page.Entries
	}
	scanBlocks(tieredAccounts)
	files.readCount.Store(0)
	for index := range uint32(followerCount) {
		require.Empty(t, scanBlocks(tieredAccounts+index))
	}
	require.LessOrEqual(t, files.readCount.Load(), int64(blockCount))

	for account := range uint32(tieredAccounts) {
		var expected, scanned []chain.Location
		for _, block := range a.blocks[tieredHeight-blockCount+1:] {
			for index, transfer := range block.Transfers {
				if transfer.From == account || transfer.To == account {
					expected = append(expected, chain.Location{Height: block.Height, Index: index})
				}
			}
		}
		for _, entry := range scanBlocks(account) {
			scanned = append(scanned, entry.Location)
		}
		require.Equal(t, expected, scanned)
	}
}
