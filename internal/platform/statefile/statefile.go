// Package statefile reads and replaces the small files that the launcher and the agent share
// between processes. A reader sees the old or the new contents, after a power loss too. Files are
// readable by their owner only.
package statefile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return Write(path, append(data, '\n'))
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
	if err := os.MkdirAll(directory, 0o700); err != nil {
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
	parent, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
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
