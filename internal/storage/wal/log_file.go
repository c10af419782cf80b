package wal

import (
	"bytes"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

// zeroFillBytes is written ahead of the end of a growing file, so that most commits overwrite allocated
// blocks and need no update of the file system's metadata. See journal/commit-cost.md.
const zeroFillBytes = 512 << 10

// maxFilledWriteBytes is the largest write that adds zeros. They would serve only a few larger ones, and double their bytes.
const maxFilledWriteBytes = 64 << 10

// logFile is the open segment of a Log. It writes whole pages, which lets it bypass the page cache.
type logFile struct {
	vfs.File
	// size is the file's size, and maxFill bounds the zeros that one write adds to it.
	size, maxFill int64
	// end follows the last frame that append has stored. tail holds the part of its page before it.
	end  int64
	tail []byte
	// pages is the aligned buffer of the last write.
	pages []byte
}

// openLogFile opens the segment at path, whose valid frames are contents.
func openLogFile(files vfs.FileSystem, path string, contents []byte, segmentBytes int64) (*logFile, error) {
	file, err := files.Open(path, vfs.CreateDirect)
	if err != nil {
		return nil, err
	}
	opened := &logFile{File: file, maxFill: min(zeroFillBytes, segmentBytes), end: int64(len(contents))}
	opened.tail = bytes.Clone(contents[len(contents)/vfs.PageSize*vfs.PageSize:])
	if opened.size, err = file.GetSize(); err != nil {
		_ = file.Close() // Nothing was written.
		return nil, err
	}
	return opened, nil
}

func roundUpToPage(length int64) int64 {
	return (length + vfs.PageSize - 1) / vfs.PageSize * vfs.PageSize
}

// getFrameBuffer returns memory in which the next frame needs no copy, if it fits. The next write ends its validity.
func (f *logFile) getFrameBuffer() []byte { return f.pages[min(len(f.tail), len(f.pages)):] }

// write durably stores encoded at the end, where the next write overwrites it unless advance is called.
func (f *logFile) write(encoded []byte) error {
	offset, length := f.end-int64(len(f.tail)), roundUpToPage(int64(len(f.tail)+len(encoded)))
	var fill int64
	if offset+length > f.size && length <= maxFilledWriteBytes {
		fill = roundUpToPage(f.maxFill)
	}
	pages := f.pages
	if int64(len(pages)) < length+fill {
		if pages = vfs.AllocatePages(length + max(fill, length/2)); len(pages) <= maxRetainedBufferBytes {
			f.pages = pages
		}
	}
	copy(pages, f.tail)
	clear(pages[len(f.tail)+copy(pages[len(f.tail):], encoded) : length+fill])
	_, err := f.WriteAt(pages[:length+fill], offset)
	if fill > 0 && storage.IsDiskFull(err) { // The zeros only make later commits faster.
		fill = 0
		_, err = f.WriteAt(pages[:length], offset)
	}
	if err != nil {
		return err
	}
	f.size = max(f.size, offset+length+fill)
	return f.Sync()
}

// advance moves the end past encoded, which the last write stored.
func (f *logFile) advance(encoded []byte) {
	f.end += int64(len(encoded))
	if tailLength := int(f.end % vfs.PageSize); tailLength <= len(encoded) {
		f.tail = append(f.tail[:0], encoded[len(encoded)-tailLength:]...)
	} else {
		f.tail = append(f.tail, encoded...)
	}
}
