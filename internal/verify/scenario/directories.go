package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/verify/report"
)

// checkUnused fails if outputDirectory holds a run's files, or networkDirectory a network.
func checkUnused(outputDirectory, networkDirectory string) error {
	for _, name := range []string{report.JSONFileName, report.HTMLFileName, report.JUnitFileName, ResultsFileName} {
		if path := filepath.Join(outputDirectory, name); statefile.Exists(path) {
			return fmt.Errorf("%s exists and would be overwritten: pass another --output", path)
		}
	}
	if _, err := apply.OpenExecutor(networkDirectory); !errors.Is(err, spec.ErrNoNetwork) {
		return errors.Join(fmt.Errorf("%s already holds a network: pass another --dir, or run 'snownet down --delete'", networkDirectory), err)
	}
	return nil
}

// lockDirectories creates networkDirectory, and excludes other runs from it and from the existing
// outputDirectory. The caller calls unlock, also after an error.
func lockDirectories(outputDirectory, networkDirectory string) (unlock func(), err error) {
	var locks []*flock.Flock
	unlock = func() {
		for _, lock := range locks {
			_ = lock.Unlock()
		}
	}
	var lockedInfo os.FileInfo
	for _, directory := range []struct{ path, flag string }{{outputDirectory, "--output"}, {networkDirectory, "--dir"}} {
		if err := os.MkdirAll(directory.path, 0o700); err != nil {
			return unlock, err
		}
		info, err := os.Stat(directory.path)
		if err != nil {
			return unlock, err
		}
		if os.SameFile(info, lockedInfo) {
			continue
		}
		lock := flock.New(directory.path, flock.SetFlag(os.O_RDONLY))
		if isLocked, err := lock.TryLock(); err != nil {
			return unlock, fmt.Errorf("lock %s: %w", directory.path, err)
		} else if !isLocked {
			return unlock, fmt.Errorf("another run uses %s: pass another %s", directory.path, directory.flag)
		}
		locks, lockedInfo = append(locks, lock), info
	}
	// Another run may have ended since the caller's check.
	return unlock, checkUnused(outputDirectory, networkDirectory)
}
