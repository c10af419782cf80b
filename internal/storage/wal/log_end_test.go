package wal_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

// loseUnsyncedData commits blocks until the log's last page holds the end of one frame and all of another. It then
// leaves the disk as a power loss would, with the old mark and history, and returns the log's length.
func (d *markedDisk) loseUnsyncedData(syncsLogEnd bool) (logLength int64) {
	dataStore, _ := d.open()
	markPath := dataStore.Log.FormatMarkPath(d.id)
	oldMark, err := os.ReadFile(markPath)
	require.NoError(d.t, err)
	for startLength := dataStore.Log.GetFile().GetEnd(); ; {
		previousLength := dataStore.Log.GetFile().GetEnd()
		d.height++
		storetest.CommitBlocks(d.t, dataStore, d.blocks[d.height:][:1])
		if syncsLogEnd {
			require.NoError(d.t, dataStore.Log.SyncLogEnd())
		}
		logLength = dataStore.Log.GetFile().GetEnd()
		if page := logLength / vfs.PageSize; page > startLength/vfs.PageSize+1 && page == previousLength/vfs.PageSize {
			break
		}
	}
	d.crashStore(dataStore)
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
	dataStore, _ := d.open()
	defer d.crashStore(dataStore)
	require.Equal(d.t, expected, dataStore.Log.IsUnverified())
}

func TestDamagedLastPageIsRepairedFromTheLogEnd(t *testing.T) {
	disk := newMarkedDisk(t)
	disk.zeroLastPages(disk.loseUnsyncedData(true), 1)
	disk.expectUnverified(false)
	height, _, err := store.ReadHead(disk.getPath("data"))
	require.NoError(t, err)
	require.EqualValues(t, disk.height, height)
}

func TestDamagedLastPageIsRepairedAfterTheKeyWasDeleted(t *testing.T) {
	disk := newMarkedDisk(t)
	disk.zeroLastPages(disk.loseUnsyncedData(true), 1)
	require.NoError(t, os.Remove(disk.getPath("data/log/identity")))
	for range 2 { // The first read precedes the repair.
		height, _, err := store.ReadHead(disk.getPath("data"))
		require.NoError(t, err)
		require.EqualValues(t, disk.height, height)
		dataStore, _ := disk.open()
		require.NotEqual(t, disk.id, dataStore.GetIdentity())
		disk.crashStore(dataStore)
	}
}

func TestDamageBeyondTheLastPageCostsTheKey(t *testing.T) {
	disk := newMarkedDisk(t)
	disk.zeroLastPages(disk.loseUnsyncedData(true), 2)
	disk.expectNewKey("was synced up to offset", 10)
}

func TestTornCommitAfterTheLogEndLeavesTheLogVerified(t *testing.T) {
	disk := newMarkedDisk(t)
	end := frame.Position{FileNumber: 1, Offset: disk.loseUnsyncedData(true)}
	torn := frame.Finish(append(frame.Begin(nil), "records"...), frame.Data, end, end.Offset)
	disk.overwriteLog(end.Offset, torn[:frame.HeaderSize])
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
		require.NoError(t, store.Use(disk.getPath("data"), disk.getOptions(), func(dataStore *store.Store) error { return dataStore.Log.CommitAccepted([]*chain.Block{block}, 0) }))
		disk.expectUnverified(changes == nil)
		parent = block
	}
}

func TestLogEndReportsADeletedDirectory(t *testing.T) {
	disk := newMarkedDisk(t)
	require.ErrorIs(t, store.Use(disk.getPath("data"), disk.getOptions(), func(dataStore *store.Store) error {
		require.NoError(t, os.RemoveAll(dataStore.Log.GetDirectory()))
		return dataStore.Log.SyncLogEnd()
	}), storage.ErrFileRemoved)
}
