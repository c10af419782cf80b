//go:build !linux

package vfs

import "os"

// directFlags is 0, so CreateDirect equals Create, and ReadDirect equals ReadOnly.
const directFlags = 0

// syncData calls File.Sync, which is F_FULLFSYNC on macOS.
func syncData(file *os.File) error { return file.Sync() }

// GetFileID implements FileSystem.
func (OS) GetFileID(path string) (FileID, error) { return getInodeID(path) }

func (osFile) DropCache(int64) {}
