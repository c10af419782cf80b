package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

// syncChunkCount is the number of chunks between syncs. One sync of a whole state would delay the log's on the same disk.
// Each sync frees its pages for the next chunks, since a virtual machine pays ten times as much for a page that has been free for long.
const syncChunkCount = 4

// Source calls read with an encoded state, of which it holds one checked chunk in memory. If the
// file is damaged or unreadable, it returns that error instead of read's.
type Source func(read func(io.Reader) error) error

// Encoder writes an encoded state of a known size.
type Encoder struct {
	Height  uint64
	BlockID chain.Hash
	Size    int64
	Write   func(io.Writer) error
}

// chunkReader reads a file's chunks in order.
type chunkReader struct {
	file      *snapshotFile
	nextIndex int
	buffer    []byte
	unread    []byte
	err       error
}

func (r *chunkReader) Read(target []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		if r.nextIndex == len(r.file.manifest.ChunkHashes) {
			return 0, io.EOF
		}
		r.buffer, r.err = r.file.readChunk(r.buffer, r.nextIndex)
		r.unread, r.nextIndex = r.buffer, r.nextIndex+1
	}
	if r.err != nil {
		return 0, r.err
	}
	count := copy(target, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// streamState is the file's Source.
func (f *snapshotFile) streamState(read func(io.Reader) error) error {
	reader := &chunkReader{file: f}
	err := read(reader)
	return cmp.Or(reader.err, err)
}

// NewFileSource returns the Source of the snapshot file at path, which must still have the Manifest expected.
func NewFileSource(files vfs.FileSystem, path string, expected Manifest) Source {
	return func(read func(io.Reader) error) error {
		file, err := files.Open(path, vfs.ReadOnly)
		if err != nil {
			return err
		}
		return errors.Join((&snapshotFile{file, path, expected}).streamState(read), file.Close())
	}
}

// chunkWriter writes a file's chunks in order, and fills in their hashes.
type chunkWriter struct {
	file      snapshotFile
	nextIndex int
	chunk     []byte
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		offset, length, err := w.file.manifest.locateChunk(w.nextIndex)
		if err != nil {
			return 0, err
		}
		count := min(len(rest), int(length)-len(w.chunk))
		if w.chunk, rest = append(w.chunk, rest[:count]...), rest[count:]; len(w.chunk) < int(length) {
			break
		}
		w.file.manifest.ChunkHashes[w.nextIndex] = chain.ComputeHash(w.chunk)
		_, err = w.file.WriteAt(w.chunk, offset)
		if w.nextIndex, w.chunk = w.nextIndex+1, w.chunk[:0]; err == nil && w.nextIndex%syncChunkCount == 0 {
			err = w.file.Sync()
			w.file.DropCache(offset + length)
		}
		if err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// WriteSnapshot writes and syncs a temporary file without holding a lock, and then passes it to install.
func (s *Directory) WriteSnapshot(encoder Encoder, install Installer) error {
	if encoder.Size > MaxBytes {
		return fmt.Errorf("a snapshot of %d bytes exceeds the limit of %d", encoder.Size, int64(MaxBytes))
	}
	path := s.FormatPath(encoder.Height, vfs.TemporarySuffix)
	file, err := s.files.Open(path, vfs.Create)
	if err != nil {
		return err
	}
	manifest := Manifest{encoder.Height, encoder.BlockID, encoder.Size, make([]chain.Hash, countChunks(encoder.Size))}
	writer := &chunkWriter{file: snapshotFile{file, path, manifest}, chunk: make([]byte, 0, min(encoder.Size, chain.SnapshotChunkSize))}
	if err = encoder.Write(writer); err == nil && writer.nextIndex < len(manifest.ChunkHashes) {
		err = fmt.Errorf("the state at height %d is shorter than its announced %d bytes", encoder.Height, encoder.Size)
	}
	if err == nil {
		_, err = file.WriteAt(manifest.EncodeFrame(), 0)
	}
	if err == nil {
		err = vfs.ReplaceTail(file, int64(len(manifest.EncodeFrame()))+manifest.Size)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = install(manifest, func(finalPath string) error { return vfs.RenameDurably(s.files, path, finalPath) })
	}
	if err != nil {
		return errors.Join(err, storage.RemoveIfExists(s.files, path))
	}
	return nil
}
