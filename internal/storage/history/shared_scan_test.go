package history_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/knownissue"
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
	var violation error
	if readCount := files.readCount.Load(); readCount > followerCount/10 {
		violation = fmt.Errorf("%d followers made %d reads of one block", followerCount, readCount)
	}
	knownissue.ExpectFailure(t, "statement-streams-fall-behind", violation)
}
