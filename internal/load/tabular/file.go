package tabular

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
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
	return replaceOutput(path, prepare, func(output io.Writer) error {
		records := csv.NewWriter(output)
		if err := write(records); err != nil {
			return err
		}
		records.Flush()
		return records.Error()
	})
}

// ReplaceEncodedFile is ReplaceFile for a caller that has encoded the records.
func ReplaceEncodedFile(path string, write func(io.Writer) error) error {
	return replaceOutput(path, func() error { return nil }, write)
}

func replaceOutput(path string, prepare func() error, write func(io.Writer) error) error {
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
		output := bufio.NewWriterSize(file, 4*bufferSize)
		if err := write(output); err != nil {
			return err
		}
		if err := cmp.Or(output.Flush(), file.Sync()); err != nil {
			return err
		}
		return prepare()
	})
}
