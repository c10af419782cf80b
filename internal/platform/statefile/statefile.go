// Package statefile reads and replaces the small files that the launcher and the agent share
// between processes. A reader sees the old or the new contents, after a power loss too. Files are
// readable by their owner only.
package statefile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
)

const lockRetryInterval = 5 * time.Millisecond

// ReadJSON decodes the file at path. The error for a missing file matches fs.ErrNotExist.
func ReadJSON[T any](path string) (T, error) {
	var value T
	data, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(data, &value); err != nil {
		return value, fmt.Errorf("decode %s: %w", path, err)
	}
	return value, nil
}

// WriteJSON replaces the file at path with the encoding of value.
func WriteJSON(path string, value any) error {
	data, err := encodeJSON(path, value)
	if err != nil {
		return err
	}
	return Write(path, data)
}

func encodeJSON(path string, value any) ([]byte, error) {
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", path, err)
	}
	return append(data, '\n'), nil
}

// Write replaces the file at path with data.
func Write(path string, data []byte) error {
	return Replace(path, 0o600, func(file *os.File) error {
		_, err := file.Write(data)
		return err
	})
}

// Replace replaces the file at path with what fill writes, unless fill fails. It creates missing
// parent directories.
func Replace(path string, mode os.FileMode, fill func(*os.File) error) error {
	directory := filepath.Dir(path)
	if err := MakeDirectory(directory); err != nil {
		return err
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithPermissions(mode))
	if err != nil {
		return err
	}
	defer func() { _ = pending.Cleanup() }()
	if err := fill(pending.File); err != nil {
		return err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return syncDirectory(directory)
}

// MakeDirectory creates the directory at path and its missing parents, so that they survive a power loss.
func MakeDirectory(path string) error {
	if Exists(path) {
		return nil
	}
	parent := filepath.Dir(path)
	if parent != path {
		if err := MakeDirectory(parent); err != nil {
			return err
		}
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(parent)
}

// syncDirectory makes the directory's entries durable. A test replaces it.
var syncDirectory = func(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ReadSecret reads the file at path, unless its mode gives other users access.
func ReadSecret(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); info.Mode().IsRegular() && mode&0o077 != 0 {
		return nil, fmt.Errorf("%s holds a secret, but its mode %04o gives other users access: run 'chmod 600 %s'", path, mode, path)
	}
	return os.ReadFile(path)
}

// Exists reports whether there is a file or a directory at path.
func Exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// RunLocked calls run while it holds the exclusive lock at path, which excludes other goroutines
// and processes. The kernel releases the lock of a process that dies.
func RunLocked(ctx context.Context, path string, run func() error) error {
	return runWithLock(ctx, flock.New(path), run)
}

// RunDirectoryLocked is RunLocked on an existing directory itself. Waiting for it creates no file,
// so run may delete the directory.
func RunDirectoryLocked(ctx context.Context, directory string, run func() error) error {
	return runWithLock(ctx, flock.New(directory, flock.SetFlag(os.O_RDONLY)), run)
}

func runWithLock(ctx context.Context, lock *flock.Flock, run func() error) error {
	if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	return errors.Join(run(), lock.Unlock())
}
