package store

import (
	"bytes"
	"errors"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/store/vfs"
	"rowena.example/snownet/internal/platform/knownissue"
)

// tearFrame appends a frame that ends 1,000 bytes into a later page, of which only the bytes before
// lastPageOffset+tearOffset reach the disk. It returns that sum.
func (d *markedDisk) tearFrame(tearOffset int64) (writtenLength int64) {
	end := position{1, d.loseUnsyncedData(false)}
	lastPageOffset := roundUpToPage(end.offset) + 2*vfs.PageSize
	payload := bytes.Repeat([]byte{1}, int(lastPageOffset+1000-end.offset-frameHeaderSize))
	encoded := finishFrame(append(beginFrame(nil), payload...), dataFrame, end, end.offset)
	d.overwriteLog(end.offset, encoded[:lastPageOffset+tearOffset-end.offset])
	return lastPageOffset + tearOffset
}

func (d *markedDisk) opensUnverified() bool {
	d.expectSameKey()
	store, _ := d.open()
	defer d.crashStore(store)
	return store.Log.IsUnverified()
}

func TestTornFrameWithoutALogEndRaisesNoDoubt(t *testing.T) {
	for _, tearOffset := range []int64{-vfs.PageSize, -minSectorSize, minSectorSize} {
		t.Run(strconv.FormatInt(tearOffset, 10), func(t *testing.T) {
			disk := newMarkedDisk(t)
			disk.tearFrame(tearOffset)
			disk.expectUnverified(false)
		})
	}
}

func TestFrameThatAFullDiskCutShortRaisesNoDoubt(t *testing.T) {
	disk := newMarkedDisk(t)
	require.NoError(t, os.Truncate(disk.getLogPath(), disk.tearFrame(0)))
	disk.expectUnverified(false)
}

func TestFrameTornAtItsLastPageRaisesNoDoubt(t *testing.T) {
	disk := newMarkedDisk(t)
	disk.tearFrame(0)
	var violation error
	if disk.opensUnverified() {
		violation = errors.New("the log is unverified, although it lacks no acknowledged commit")
	}
	knownissue.ExpectFailure(t, "ambiguous-log-end", violation)
}

func TestLossOfTheLastFrameWithItsHeaderIsDetected(t *testing.T) {
	disk := newMarkedDisk(t)
	logLength := disk.loseUnsyncedData(false)
	data, err := os.ReadFile(disk.getLogPath())
	require.NoError(t, err)
	var lastOffset int64
	_, _, err = scanFrames(data, "", 1, func(offset int64, _ []byte) error {
		lastOffset = offset
		return nil
	})
	require.NoError(t, err)
	disk.overwriteLog(lastOffset, make([]byte, logLength+frameHeaderSize-lastOffset))
	var violation error
	if !disk.opensUnverified() {
		violation = errors.New("the log lacks an acknowledged commit, and is not unverified")
	}
	knownissue.ExpectFailure(t, "ambiguous-log-end", violation)
}
