package tabular

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"

	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// ReplaceFile replaces the file at path with the records that write writes, unless write or a
// write to the file fails.
func ReplaceFile(path string, write func(*csv.Writer) error) error {
	return ReplaceFileAfter(path, write, func() error { return nil })
}

// ReplaceFileAfter is ReplaceFile, and calls prepare once the records are on disk. If that fails, the old
// file stays. A symbolic link is followed, and an existing file gains no permissions.
func ReplaceFileAfter(path string, write func(*csv.Writer) error, prepare func() error) error {
	if _, err := os.Lstat(path); err == nil {
		target, err := filepath.EvalSymlinks(path)
		if err != nil {
			return fmt.Errorf("the output %s is a broken symbolic link: %w", path, err)
		}
		path = target
	}
	mode := os.FileMode(0o644)
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("the output %s is not a regular file", path)
	} else if err == nil {
		mode = info.Mode().Perm()
	}
	return statefile.Replace(vfs.OS{}, path, mode, func(file statefile.Output) error {
		records := csv.NewWriter(bufio.NewWriterSize(file, 4*bufferSize))
		if err := write(records); err != nil {
			return err
		}
		records.Flush()
		if err := cmp.Or(records.Error(), file.Sync()); err != nil {
			return err
		}
		return prepare()
	})
}
