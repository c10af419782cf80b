//go:build !linux

package vfs

// GetFileID implements FileSystem.
func (OS) GetFileID(path string) (FileID, error) { return getInodeID(path) }
