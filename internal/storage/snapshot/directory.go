// Package snapshot stores encoded states in hashed chunks, and resumes their downloads. A file is a
// frame with the Manifest, then the state. A Directory is safe for concurrent use.
package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/quarantine"
)

const (
	SnapshotSuffix = ".snapshot"
	PartialSuffix  = ".partial"
	// retainedSnapshotCount covers the newest snapshot, the one that the chain has committed to
	// meanwhile, and one that a slow peer is still downloading. The oldest is removed. A checkpoint
	// does not count, and is kept only until the next snapshot of either kind.
	retainedSnapshotCount = 3
)

// Directory holds the newest encoded states. Those at multiples of the chain's snapshot interval are
// scheduled. Any other is a checkpoint, which only lets this node prune its log.
type Directory struct {
	files      vfs.FileSystem
	directory  string
	quarantine *quarantine.Directory

	// changeMutex serializes changes of the directory, which are slow, and guards fileIDs.
	changeMutex sync.Mutex
	fileIDs     map[uint64]vfs.FileID // By height.
	mutex       sync.Mutex
	manifests   []Manifest // Newest first.
	// parameters is nil until Store.SetSchedule.
	parameters *chain.Parameters
}

func Open(files vfs.FileSystem, directory string, quarantine *quarantine.Directory) (*Directory, error) {
	s := &Directory{files: files, directory: directory, quarantine: quarantine, fileIDs: map[uint64]vfs.FileID{}}
	if err := s.removeFiles(vfs.TemporarySuffix, ""); err != nil {
		return nil, err
	}
	paths, err := listSnapshotPaths(files, directory)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		manifest, err := s.checkFile(path, len(s.manifests) == 0)
		if damage, ok := errors.AsType[*storage.DamageError](err); ok {
			err = quarantine.MoveFiles(damage, path)
		} else if err == nil {
			s.manifests = append(s.manifests, manifest)
			s.fileIDs[manifest.Height], err = files.GetFileID(path)
		}
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

// listSnapshotPaths returns the complete snapshots in directory, newest first.
func listSnapshotPaths(files vfs.FileSystem, directory string) (paths []string, err error) {
	entries, err := files.ListFiles(directory)
	for _, entry := range slices.Backward(entries) {
		if filepath.Ext(entry.Name) == SnapshotSuffix {
			paths = append(paths, filepath.Join(directory, entry.Name))
		}
	}
	return paths, err
}

// ListFiles returns the paths of a data directory's snapshots, newest first, for
// ReadSnapshotFile. It takes no lock, so a running node may remove a file at any time.
func ListFiles(dataDirectory string) ([]string, error) {
	return listSnapshotPaths(vfs.OS{}, filepath.Join(dataDirectory, storage.SnapshotDirectoryName))
}

// checkFile returns a file's Manifest. It reads the chunks only of the newest snapshot, on which
// the log depends.
func (s *Directory) checkFile(path string, isNewest bool) (Manifest, error) {
	file, err := openSnapshotFile(s.files, path)
	if err != nil {
		return Manifest{}, err
	}
	if path != s.FormatPath(file.manifest.Height, SnapshotSuffix) {
		err = &storage.DamageError{Path: path, Offset: 0, Reason: fmt.Sprintf("the file holds height %d", file.manifest.Height)}
	}
	if err == nil && isNewest {
		_, err = io.Copy(io.Discard, &chunkReader{file: file})
	}
	return file.manifest, errors.Join(err, file.Close())
}

func (s *Directory) FormatPath(height uint64, suffix string) string {
	return filepath.Join(s.directory, fmt.Sprintf("%016d%s", height, suffix))
}

// removeFiles removes the files whose names end in suffix, except keptPath.
func (s *Directory) removeFiles(suffix, keptPath string) error {
	entries, err := s.files.ListFiles(s.directory)
	for _, entry := range entries {
		if path := filepath.Join(s.directory, entry.Name); filepath.Ext(path) == suffix && path != keptPath {
			err = errors.Join(err, storage.RemoveIfExists(s.files, path))
		}
	}
	return err
}

// List returns the stored snapshots, newest first.
func (s *Directory) List() []Manifest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.manifests)
}

func (s *Directory) SetSchedule(parameters chain.Parameters) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.parameters = &parameters
}

func (s *Directory) isCheckpoint(manifest Manifest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.parameters != nil && !s.parameters.IsSnapshotHeight(manifest.Height)
}

// FindCommittedHeight returns the height of the newest stored snapshot whose hash a block up to
// chainHeight carries, or 0. A peer that catches up from this node needs every block above it.
func (s *Directory) FindCommittedHeight(chainHeight uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, manifest := range s.manifests {
		if s.parameters != nil && s.parameters.IsSnapshotHeight(manifest.Height) && manifest.Height+s.parameters.SnapshotDelay() <= chainHeight {
			return manifest.Height
		}
	}
	return 0
}

// ListScheduled is List without checkpoints.
func (s *Directory) ListScheduled() []Manifest { return slices.DeleteFunc(s.List(), s.isCheckpoint) }

func (s *Directory) GetNewestHeight() uint64 {
	height, _ := s.GetNewestBlock()
	return height
}

// GetNewestBlock returns the block of the newest snapshot, or zeros if there is none.
func (s *Directory) GetNewestBlock() (height uint64, id chain.Hash) {
	if manifests := s.List(); len(manifests) > 0 {
		return manifests[0].Height, manifests[0].BlockID
	}
	return 0, chain.Hash{}
}

// Read returns the encoded state at height, or ErrNotStored.
func (s *Directory) Read(height uint64) ([]byte, error) {
	return s.readFile(height, (*snapshotFile).readState)
}

// ReadChunk returns one checked chunk of the snapshot at height, or ErrNotStored.
func (s *Directory) ReadChunk(height uint64, index int) ([]byte, error) {
	return s.readFile(height, func(file *snapshotFile) ([]byte, error) { return file.readChunk(nil, index) })
}

// Stream is the Source of the snapshot at height. It may return ErrNotStored.
func (s *Directory) Stream(height uint64, read func(io.Reader) error) error {
	_, err := s.readFile(height, func(file *snapshotFile) ([]byte, error) { return nil, file.streamState(read) })
	return err
}

// readFile calls read on the snapshot at height, and quarantines the snapshot if it is damaged.
func (s *Directory) readFile(height uint64, read func(*snapshotFile) ([]byte, error)) (data []byte, err error) {
	path := s.FormatPath(height, SnapshotSuffix)
	file, err := openSnapshotFile(s.files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("snapshot at height %d: %w", height, storage.ErrNotStored)
	} else if err == nil {
		data, err = read(file)
		err = errors.Join(err, file.Close())
	}
	if damage, ok := errors.AsType[*storage.DamageError](err); ok {
		s.changeMutex.Lock()
		defer s.changeMutex.Unlock()
		if s.unlistSnapshot(height) {
			err = errors.Join(err, s.quarantine.MoveFiles(damage, path))
		}
	}
	return data, err
}

// unlistSnapshot drops height from the list and reports whether it was there. The caller holds changeMutex.
func (s *Directory) unlistSnapshot(height uint64) bool {
	delete(s.fileIDs, height)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := len(s.manifests)
	s.manifests = slices.DeleteFunc(s.manifests, func(manifest Manifest) bool { return manifest.Height == height })
	return len(s.manifests) < count
}

// AddSnapshot calls createFile, lists the new snapshot and removes the oldest ones.
func (s *Directory) AddSnapshot(manifest Manifest, createFile func(path string) error) error {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	path := s.FormatPath(manifest.Height, SnapshotSuffix)
	err := createFile(path)
	if err == nil {
		s.fileIDs[manifest.Height], err = s.files.GetFileID(path)
	}
	if err != nil {
		return fmt.Errorf("store snapshot at height %d: %w", manifest.Height, err)
	}
	manifests := slices.DeleteFunc(s.List(), func(other Manifest) bool { return other.Height == manifest.Height })
	manifests = append(manifests, manifest)
	slices.SortFunc(manifests, func(a, b Manifest) int { return cmp.Compare(b.Height, a.Height) })
	retained, expired := s.splitExpired(manifests)
	s.mutex.Lock()
	s.manifests = retained
	s.mutex.Unlock()
	for _, removed := range expired {
		delete(s.fileIDs, removed.Height)
		err = errors.Join(err, storage.RemoveIfExists(s.files, s.FormatPath(removed.Height, SnapshotSuffix)))
	}
	return err
}

// splitExpired applies retainedSnapshotCount to manifests, which are sorted newest first.
func (s *Directory) splitExpired(manifests []Manifest) (retained, expired []Manifest) {
	scheduledCount := 0
	for index, manifest := range manifests {
		isRetained := index == 0
		if !s.isCheckpoint(manifest) {
			scheduledCount++
			isRetained = scheduledCount <= retainedSnapshotCount
		}
		if isRetained {
			retained = append(retained, manifest)
		} else {
			expired = append(expired, manifest)
		}
	}
	return retained, expired
}
