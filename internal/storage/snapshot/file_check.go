package snapshot

import (
	"errors"
	"io/fs"

	"rowena.example/snownet/internal/storage"
)

// CheckFiles checks the newest snapshot's file, and unlists the older ones that were deleted.
func (s *Directory) CheckFiles() error {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	manifests := s.List()
	if len(manifests) == 0 {
		return nil
	}
	for _, older := range manifests[1:] {
		if _, err := s.files.GetFileID(s.FormatPath(older.Height, SnapshotSuffix)); errors.Is(err, fs.ErrNotExist) {
			s.unlistSnapshot(older.Height)
		}
	}
	path := s.FormatPath(manifests[0].Height, SnapshotSuffix)
	if s.isOverwritten(path, manifests[0]) {
		return storage.NewFileRemovedError(path)
	}
	return storage.CheckFileID(s.files, path, s.fileIDs[manifests[0].Height])
}

// isOverwritten reports whether the file at path is too short for expected, or has another valid Manifest.
// Mere damage is left to the next read, or to the next snapshot.
func (s *Directory) isOverwritten(path string, expected Manifest) bool {
	if version, err := s.files.GetFileVersion(path); err == nil && version.Size < int64(len(expected.EncodeFrame()))+expected.Size {
		return true
	}
	file, err := openSnapshotFile(s.files, path)
	if err != nil {
		return false
	}
	_ = file.Close() // Nothing was written to it.
	return file.manifest.Height != expected.Height || file.manifest.ComputeHash() != expected.ComputeHash()
}
