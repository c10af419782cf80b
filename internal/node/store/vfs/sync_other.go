//go:build !linux

package vfs

import "os"

// syncData calls File.Sync, which is F_FULLFSYNC on macOS.
func syncData(file *os.File) error { return file.Sync() }
