package store

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

// loseUnsyncedData commits blocks until the log's last page holds the end of one frame and all of another. It then
// leaves the disk as a power loss would, with the old mark and history, and returns the log's length.
func (d *markedDisk) loseUnsyncedData(syncsLogEnd bool) (logLength int64) {
	store, _ := d.open()
	markPath := store.formatMarkPath(d.id)
	oldMark, err := os.ReadFile(markPath)
	require.NoError(d.t, err)
	for startLength := store.Log.file.end; ; {
		previousLength := store.Log.file.end
		d.height++
		commitBlocks(d.t, store, d.blocks[d.height:][:1])
		if syncsLogEnd {
			require.NoError(d.t, store.SyncLogEnd())
		}
		logLength = store.Log.file.end
		if page := logLength / vfs.PageSize; page > startLength/vfs.PageSize+1 && page == previousLength/vfs.PageSize {
			break
		}
	}
	d.crashStore(store)
	require.NoError(d.t, os.WriteFile(markPath, oldMark, 0o600))
	return logLength
}

func (d *markedDisk) overwriteLog(offset int64, data []byte) {
	file, err := os.OpenFile(d.getLogPath(), os.O_WRONLY, 0)
	require.NoError(d.t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(d.t, errors.Join(err, file.Close()))
}

func (d *markedDisk) zeroLastPages(logLength, pageCount int64) {
	d.overwriteLog((logLength/vfs.PageSize+1-pageCount)*vfs.PageSize, make([]byte, pageCount*vfs.PageSize))
}

// expectUnverified opens the disk twice, since the first start removes the evidence.
func (d *markedDisk) expectUnverified(expected bool) {
	d.t.Helper()
	d.expectSameKey()
	store, _ := d.open()
	defer d.crashStore(store)
	require.Equal(d.t, expected, store.Log.IsUnverified())
}

func TestDamagedLastPageIsRepairedFromTheLogEnd(t *testing.T) {
	disk := newMarkedDisk(t)
	disk.zeroLastPages(disk.loseUnsyncedData(true), 1)
	disk.expectUnverified(false)
	height, _, err := ReadHead(disk.getPath("data"))
	require.NoError(t, err)
	require.EqualValues(t, disk.height, height)
}

func TestDamageBeyondTheLastPageCostsTheKey(t *testing.T) {
	disk := newMarkedDisk(t)
	disk.zeroLastPages(disk.loseUnsyncedData(true), 2)
	disk.expectNewKey("was synced up to offset", 10)
}

func TestTornCommitAfterTheLogEndRaisesNoDoubt(t *testing.T) {
	disk := newMarkedDisk(t)
	end := position{1, disk.loseUnsyncedData(true)}
	torn := finishFrame(append(beginFrame(nil), "records"...), dataFrame, end, end.offset)
	disk.overwriteLog(end.offset, torn[:frameHeaderSize])
	disk.expectUnverified(false)
}

func TestInvalidLastFrameWithoutALogEndLeavesTheLogUnverified(t *testing.T) {
	disk := newMarkedDisk(t)
	disk.zeroLastPages(disk.loseUnsyncedData(false), 1)
	disk.expectUnverified(true)
}

func TestCopyWithItsMarkIsUnverifiedUntilANewEpochBegins(t *testing.T) {
	requireCreationTimes(t)
	disk := newMarkedDisk(t)
	disk.expectUnverified(false)
	disk.restoreDirectory(disk.copyDirectory(disk.root), disk.root)
	disk.expectUnverified(true)
	parent := disk.blocks[disk.height].Block
	for _, changes := range [][]chain.RosterChange{nil, {{Kind: chain.Survive, Validator: chain.Validator{ID: disk.id, Name: "n0", Site: "site0"}}}} {
		block := chain.NewBlock(chain.Header{Rules: parent.Rules, Height: parent.Height + 1, Parent: parent.ID}, changes, nil)
		require.NoError(t, Use(disk.getPath("data"), disk.getOptions(), func(store *Store) error { return store.Log.CommitAccepted([]*chain.Block{block}, 0) }))
		disk.expectUnverified(changes == nil)
		parent = block
	}
}

func TestLogEndReportsADeletedDirectory(t *testing.T) {
	disk := newMarkedDisk(t)
	require.ErrorIs(t, Use(disk.getPath("data"), disk.getOptions(), func(store *Store) error {
		require.NoError(t, os.RemoveAll(store.Log.directory))
		return store.SyncLogEnd()
	}), ErrFileRemoved)
}
