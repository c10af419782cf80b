package wal_test

import (
	"bytes"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/wal"
)

// tearFrame appends a frame that ends 1,000 bytes into a later page, of which only the bytes before
// lastPageOffset+tearOffset reach the disk. It returns that sum.
func (d *markedDisk) tearFrame(tearOffset int64, syncsLogEnd bool) (writtenLength int64) {
	end := frame.Position{FileNumber: 1, Offset: d.loseUnsyncedData(syncsLogEnd)}
	lastPageOffset := wal.RoundUpToPage(end.Offset) + 2*vfs.PageSize
	payload := bytes.Repeat([]byte{1}, int(lastPageOffset+1000-end.Offset-frame.HeaderSize))
	encoded := frame.Finish(append(frame.Begin(nil), payload...), frame.Data, end, end.Offset)
	d.overwriteLog(end.Offset, encoded[:lastPageOffset+tearOffset-end.Offset])
	return lastPageOffset + tearOffset
}

func TestTornFrameWithoutALogEndLeavesTheLogVerified(t *testing.T) {
	for _, tearOffset := range []int64{-vfs.PageSize, -wal.MinSectorSize, wal.MinSectorSize} {
		t.Run(strconv.FormatInt(tearOffset, 10), func(t *testing.T) {
			disk := newMarkedDisk(t)
			disk.tearFrame(tearOffset, false)
			disk.expectUnverified(false)
		})
	}
}

func TestFrameThatAFullDiskCutShortLeavesTheLogVerified(t *testing.T) {
	disk := newMarkedDisk(t)
	require.NoError(t, os.Truncate(disk.getLogPath(), disk.tearFrame(0, false)))
	disk.expectUnverified(false)
}

func TestFrameTornAtItsLastPageLeavesTheLogVerified(t *testing.T) {
	disk := newMarkedDisk(t)
	disk.tearFrame(0, true)
	disk.expectUnverified(false)
}

// eraseLastFrame zeroes the last frame, with its header, of a log of logLength bytes.
func (d *markedDisk) eraseLastFrame(logLength int64) {
	data, err := os.ReadFile(d.getLogPath())
	require.NoError(d.t, err)
	var lastOffset int64
	_, _, err = frame.Scan(data, "", 1, func(offset int64, _ []byte) error {
		lastOffset = offset
		return nil
	})
	require.NoError(d.t, err)
	d.overwriteLog(lastOffset, make([]byte, logLength+frame.HeaderSize-lastOffset))
}

func TestLossOfTheLastFrameWithItsHeaderIsRepaired(t *testing.T) {
	disk := newMarkedDisk(t)
	disk.eraseLastFrame(disk.loseUnsyncedData(true))
	disk.expectUnverified(false)
	height, _, err := store.ReadHead(disk.getPath("data"))
	require.NoError(t, err)
	require.EqualValues(t, disk.height, height)
}
