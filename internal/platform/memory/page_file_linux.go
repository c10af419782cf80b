package memory

import (
	"os"

	"golang.org/x/sys/unix"
)

// createUnnamedFile sets O_NOATIME so that a read of cached data never waits for the file system's journal.
func createUnnamedFile(directory string) (pageFile, error) {
	file, err := os.OpenFile(directory, unix.O_TMPFILE|unix.O_NOATIME|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	// When memory is short, read-ahead would evict many pages for each random access. The advice is optional.
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	return file, nil
}
