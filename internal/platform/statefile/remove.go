package statefile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
)

// RemoveMatching deletes the entries of directory whose whole name matches the regular expression
// namePattern, with the temporary files of their interrupted writes. It then deletes directory, if
// that is empty. A missing directory is no error.
func RemoveMatching(directory, namePattern string) error {
	pattern, err := regexp.Compile(fmt.Sprintf(`^(?:%s|\.(?:%[1]s)[0-9]+)$`, namePattern))
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	for _, entry := range entries {
		if pattern.MatchString(entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	_ = syscall.Rmdir(directory) // This fails, as intended, for other files, a mount point or a symbolic link.
	return err
}
