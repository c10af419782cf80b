// Package statefile reads and replaces the small files that the launcher and the agent share
// between processes. A reader sees the old or the new contents, after a power loss too. Files are
// readable by their owner only. Each change goes through a vfs.FileSystem, which must keep its files in the
// operating system's directories, since they are read from there.
package statefile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/vfs"
)

const (
	lockRetryInterval = 5 * time.Millisecond
	// privateMode is that of every file that package vfs creates.
	privateMode = 0o600
)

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
func WriteJSON(files vfs.FileSystem, path string, value any) error {
	data, err := encodeJSON(path, value)
	if err != nil {
		return err
	}
	return Write(files, path, data)
}

func encodeJSON(path string, value any) ([]byte, error) {
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", path, err)
	}
	return append(data, '\n'), nil
}

// Write replaces the file at path with data.
func Write(files vfs.FileSystem, path string, data []byte) error {
	return Replace(files, path, privateMode, func(file Output) error {
		_, err := file.Write(data)
		return err
	})
}

// Output is the new file of a call of Replace.
type Output struct {
	io.Writer
	// Sync makes the bytes that have been written durable.
	Sync func() error
	path string
}

// Replace replaces the file at path with what fill writes, unless fill fails. It creates missing
// parent directories. The umask applies to mode. Concurrent calls use different temporary files.
func Replace(files vfs.FileSystem, path string, mode os.FileMode, fill func(Output) error) error {
	directory := filepath.Dir(path)
	if err := files.MakeDirectory(directory); err != nil {
		return err
	}
	temporaryPath := filepath.Join(directory, fmt.Sprint(".", filepath.Base(path), rand.Int64()))
	if mode != privateMode {
		if err := os.WriteFile(temporaryPath, nil, mode); err != nil {
			return err
		}
	}
	err := vfs.ReplaceFile(files, path, temporaryPath, func(file vfs.File) error {
		if err := fill(Output{io.NewOffsetWriter(file, 0), file.Sync, temporaryPath}); err != nil {
			return err
		}
		return file.Sync()
	})
	if err != nil {
		_ = files.Remove(temporaryPath) // It remains only if the rename has failed.
	}
	return err
}

// WriteUnsynced creates or overwrites the file at path in place. A power loss may drop or tear it.
func WriteUnsynced(files vfs.FileSystem, path string, data []byte) error {
	file, err := files.Open(path, vfs.Create)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Truncate(int64(len(data)))
	}
	return errors.Join(err, file.Close())
}

// ReadSecret reads the file at path, unless its mode gives other users access.
func ReadSecret(path string) ([]byte, error) {
	if err := CheckPrivate(path); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

// CheckPrivate fails if other users can access the file at path, which holds a secret.
func CheckPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); info.Mode().IsRegular() && mode&0o077 != 0 {
		return fmt.Errorf("%s holds a secret, but its mode %04o gives other users access: run 'chmod 600 %s'", path, mode, path)
	}
	return nil
}

// Exists reports whether there is a file or a directory at path.
func Exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// RunLocked calls run while it holds the exclusive lock at path, which excludes other goroutines
// and processes. The kernel releases the lock of a process that dies.
func RunLocked(ctx context.Context, files vfs.FileSystem, path string, run func() error) error {
	return runWithLock(ctx, path, func(path string) (io.Closer, error) {
		if lock, err := files.Lock(path); !errors.Is(err, syscall.EROFS) && !errors.Is(err, fs.ErrPermission) || !Exists(path) {
			return lock, err
		}
		return files.LockExisting(path)
	}, run)
}

// RunDirectoryLocked is RunLocked on an existing directory itself. Waiting for it creates no file,
// so run may delete the directory.
func RunDirectoryLocked(ctx context.Context, files vfs.FileSystem, directory string, run func() error) error {
	return runWithLock(ctx, directory, files.LockExisting, run)
}

func runWithLock(ctx context.Context, path string, tryLock func(path string) (io.Closer, error), run func() error) error {
	for ; ctx.Err() == nil; clock.Sleep(ctx, lockRetryInterval) {
		if lock, err := tryLock(path); err == nil {
			return errors.Join(run(), lock.Close())
		} else if !errors.Is(err, vfs.ErrLocked) {
			return fmt.Errorf("lock %s: %w", path, err)
		}
	}
	return fmt.Errorf("lock %s: %w", path, ctx.Err())
}
