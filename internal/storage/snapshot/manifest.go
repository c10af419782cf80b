package snapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

// MaxBytes bounds an encoded state.
const MaxBytes = 16 << 30

// ErrChunkMismatch means that a snapshot chunk does not match its Manifest.
var ErrChunkMismatch = errors.New("snapshot chunk does not match its manifest")

// Manifest describes a snapshot: the encoded state after the block BlockID at Height.
type Manifest struct {
	Height      uint64
	BlockID     chain.Hash
	Size        int64
	ChunkHashes []chain.Hash
}

// NewManifest hashes an encoded state.
func NewManifest(height uint64, blockID chain.Hash, data []byte) Manifest {
	_, chunkHashes := chain.HashSnapshot(data)
	return Manifest{height, blockID, int64(len(data)), chunkHashes}
}

// ComputeHash returns the hash that a later block commits to.
func (m Manifest) ComputeHash() chain.Hash { return chain.CombineChunkHashes(m.ChunkHashes) }

// AppendEncoded appends height(8) blockID(32) size(8) count(4) and the chunk hashes.
func (m Manifest) AppendEncoded(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, m.Height), m.BlockID[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.Size))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(m.ChunkHashes)))
	for _, chunkHash := range m.ChunkHashes {
		buffer = append(buffer, chunkHash[:]...)
	}
	return buffer
}

// ReadManifest reads what Manifest.AppendEncoded wrote.
func ReadManifest(reader *wire.Reader) Manifest {
	manifest := Manifest{Height: reader.ReadUint64(), BlockID: reader.ReadHash(), Size: int64(reader.ReadUint64())}
	for range reader.ReadCount(len(chain.Hash{})) {
		manifest.ChunkHashes = append(manifest.ChunkHashes, reader.ReadHash())
	}
	if manifest.Size < 0 || manifest.Size > MaxBytes {
		reader.Fail("snapshot size %d must be 0 to %d bytes", manifest.Size, int64(MaxBytes))
	} else if expected := countChunks(manifest.Size); len(manifest.ChunkHashes) != expected {
		reader.Fail("snapshot of %d bytes has %d chunk hashes, expected %d", manifest.Size, len(manifest.ChunkHashes), expected)
	}
	return manifest
}

func countChunks(size int64) int {
	return int((size + chain.SnapshotChunkSize - 1) / chain.SnapshotChunkSize)
}

// EncodeFrame returns the start of a snapshot file.
func (m Manifest) EncodeFrame() []byte {
	return frame.Finish(m.AppendEncoded(frame.Begin(nil)), frame.Manifest, frame.Position{}, 0)
}

// locateChunk returns a chunk's range within the snapshot file.
func (m Manifest) locateChunk(index int) (offset, length int64, err error) {
	if index < 0 || index >= len(m.ChunkHashes) {
		return 0, 0, fmt.Errorf("chunk index %d is out of range: snapshot %d has %d chunks", index, m.Height, len(m.ChunkHashes))
	}
	start := int64(index) * chain.SnapshotChunkSize
	return int64(frame.HeaderSize+len(m.AppendEncoded(nil))) + start, min(chain.SnapshotChunkSize, m.Size-start), nil
}

// snapshotFile is an open snapshot, complete or partial.
type snapshotFile struct {
	vfs.File
	path     string
	manifest Manifest
}

func openSnapshotFile(files vfs.FileSystem, path string) (*snapshotFile, error) {
	file, err := files.Open(path, vfs.ReadOnly)
	if err != nil {
		return nil, err
	}
	payload, err := frame.Read(file, path, frame.Position{}, frame.Manifest)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader := wire.NewReader(payload)
	manifest := ReadManifest(&reader)
	if err := reader.Finish(); err != nil {
		return nil, errors.Join(&storage.DamageError{Path: path, Offset: 0, Reason: err.Error()}, file.Close())
	}
	return &snapshotFile{file, path, manifest}, nil
}

// readChunk reuses buffer, which may be nil.
func (f *snapshotFile) readChunk(buffer []byte, index int) ([]byte, error) {
	offset, length, err := f.manifest.locateChunk(index)
	if err != nil {
		return nil, err
	}
	chunk := slices.Grow(buffer[:0], int(length))[:length]
	if err = storage.FillFromFile(chunk, f, f.path, offset); err == nil && chain.ComputeHash(chunk) != f.manifest.ChunkHashes[index] {
		return nil, &storage.DamageError{Path: f.path, Offset: offset, Reason: fmt.Sprintf("chunk %d does not match its hash", index)}
	}
	return chunk, err
}

func (f *snapshotFile) readState() ([]byte, error) {
	fileSize, err := f.GetSize()
	if err != nil {
		return nil, err
	}
	data := bytes.NewBuffer(make([]byte, 0, min(f.manifest.Size, fileSize)+bytes.MinRead))
	if _, err := data.ReadFrom(&chunkReader{file: f}); err != nil {
		return nil, err
	}
	return data.Bytes(), nil
}

// ReadFile reads a portable snapshot file and checks its chunks against its Manifest. The
// caller must still check the Manifest against the chain.
func ReadFile(path string) (Manifest, []byte, error) {
	return readFile(vfs.OS{}, path)
}

func readFile(files vfs.FileSystem, path string) (Manifest, []byte, error) {
	file, err := openSnapshotFile(files, path)
	if err != nil {
		return Manifest{}, nil, fmt.Errorf("read snapshot file: %w", err)
	}
	data, err := file.readState()
	return file.manifest, data, errors.Join(err, file.Close())
}

// ReadFileChunks returns up to count checked chunks of the snapshot file at path, from firstIndex on.
func ReadFileChunks(path string, firstIndex, count int) (data []byte, err error) {
	file, err := openSnapshotFile(vfs.OS{}, path)
	if err != nil {
		return nil, err
	}
	var chunk []byte
	for index := firstIndex; index-firstIndex < count && index < len(file.manifest.ChunkHashes) && err == nil; index++ {
		chunk, err = file.readChunk(chunk, index)
		data = append(data, chunk...)
	}
	return data, errors.Join(err, file.Close())
}

// WriteFile atomically writes a portable snapshot file, in the format of a stored snapshot.
func WriteFile(path string, manifest Manifest, data []byte) error {
	return vfs.WriteAtomically(vfs.OS{}, path, manifest.EncodeFrame(), data)
}

// ReadFileManifest returns the Manifest of the snapshot file at path, and reads no chunk.
func ReadFileManifest(files vfs.FileSystem, path string) (Manifest, error) {
	file, err := openSnapshotFile(files, path)
	if err != nil {
		return Manifest{}, err
	}
	return file.manifest, file.Close()
}

// ReadIntactStates yields the encoded states of a data directory's readable snapshots, newest first. It writes nothing.
func ReadIntactStates(files vfs.FileSystem, dataDirectory string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		paths, _ := listSnapshotPaths(files, filepath.Join(dataDirectory, storage.SnapshotDirectoryName))
		for _, path := range paths {
			if _, data, err := readFile(files, path); err == nil && !yield(data) {
				return
			}
		}
	}
}
