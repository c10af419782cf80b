package snapshot

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

// Download is a snapshot that is being fetched in chunks. It survives a restart. WriteChunk is
// safe for concurrent use.
type Download struct {
	files    vfs.FileSystem
	install  Installer
	file     snapshotFile
	isStored []atomic.Bool
}

// Installer stores the snapshot of manifest, whose file createFile puts at path.
type Installer func(manifest Manifest, createFile func(path string) error) error

// BeginDownload starts or resumes the download of a snapshot, and discards any other partial
// snapshot. Close the previous Download first.
func (s *Directory) BeginDownload(manifest Manifest, install Installer) (*Download, error) {
	path := s.FormatPath(manifest.Height, PartialSuffix)
	if err := s.removeFiles(PartialSuffix, path); err != nil {
		return nil, err
	}
	file, err := s.files.Open(path, vfs.Create)
	if err != nil {
		return nil, err
	}
	if _, err := file.WriteAt(manifest.EncodeFrame(), 0); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	download := &Download{s.files, install, snapshotFile{file, path, manifest}, make([]atomic.Bool, len(manifest.ChunkHashes))}
	// The hashes say which chunks survived, so the download needs no progress record and no sync.
	buffer := make([]byte, min(manifest.Size, chain.SnapshotChunkSize))
	for index := range download.isStored {
		_, err := download.file.readChunk(buffer, index)
		download.isStored[index].Store(err == nil)
	}
	return download, nil
}

// ListMissingChunks returns the indexes that WriteChunk still needs, in ascending order.
func (d *Download) ListMissingChunks() (indexes []int) {
	for index := range d.isStored {
		if !d.isStored[index].Load() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// WriteChunk stores one chunk, or returns ErrChunkMismatch.
func (d *Download) WriteChunk(index int, chunk []byte) error {
	offset, length, err := d.file.manifest.locateChunk(index)
	if err != nil {
		return err
	}
	if int64(len(chunk)) != length || chain.ComputeHash(chunk) != d.file.manifest.ChunkHashes[index] {
		return fmt.Errorf("chunk %d of snapshot %d: %w", index, d.file.manifest.Height, ErrChunkMismatch)
	}
	if _, err := d.file.WriteAt(chunk, offset); err != nil {
		return err
	}
	d.isStored[index].Store(true)
	return nil
}

// Stream is the Source of a complete download.
func (d *Download) Stream(read func(io.Reader) error) error { return d.file.streamState(read) }

// Discard deletes the downloaded chunks.
func (d *Download) Discard() error { return d.files.Remove(d.file.path) }

// Install makes the complete download a stored snapshot, with the effects of SaveSnapshot.
func (d *Download) Install() error {
	if missing := d.ListMissingChunks(); len(missing) > 0 {
		return fmt.Errorf("snapshot %d lacks %d of its %d chunks", d.file.manifest.Height, len(missing), len(d.isStored))
	}
	return d.install(d.file.manifest, func(path string) error {
		if err := d.file.Sync(); err != nil {
			// A resumed download would read chunks from the page cache that the disk lacks.
			return errors.Join(err, d.files.Remove(d.file.path))
		}
		return vfs.RenameDurably(d.files, d.file.path, path)
	})
}

// Close releases the file. Without Install, the chunks stay on disk for the next BeginDownload.
func (d *Download) Close() error { return d.file.Close() }
