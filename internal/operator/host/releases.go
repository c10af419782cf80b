package host

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"rowena.example/snownet/internal/platform/statefile"
)

// DefaultRelease names the copy of the binary that created a network or started an agent.
const DefaultRelease = "default"

// Release describes one binary in the releases directory.
type Release struct {
	Name      string    `json:"name"`
	SizeBytes int64     `json:"size_bytes"`
	AddedAt   time.Time `json:"added_at"`
}

// ListReleases returns the releases in order of name.
func (l *Local) ListReleases() ([]Release, error) {
	entries, err := os.ReadDir(l.getPath(releasesDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var releases []Release
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && ValidateLabel("release", entry.Name()) == nil {
			releases = append(releases, Release{Name: entry.Name(), SizeBytes: info.Size(), AddedAt: info.ModTime()})
		}
	}
	return releases, nil
}

// AddRelease copies the binary at binaryPath into the releases directory. A name keeps its
// contents while the host holds a network, so that a restart never changes a node's code by accident.
func (l *Local) AddRelease(name, binaryPath string) error {
	if err := ValidateLabel("release", name); err != nil {
		return err
	}
	path := l.getPath(releasesDirectoryName, name)
	if statefile.Exists(path) {
		existingHash, existingErr := HashFile(path)
		newHash, newErr := HashFile(binaryPath)
		if err := errors.Join(existingErr, newErr); err != nil || existingHash == newHash {
			return err
		}
		if l.HasNodes() {
			return fmt.Errorf("release %q already exists and differs from %s: choose another name", name, binaryPath)
		}
	}
	source, err := os.Open(binaryPath)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	return statefile.Replace(path, 0o700, func(output *os.File) error {
		_, err := io.Copy(output, source)
		return err
	})
}

// RemoveReleases deletes all releases.
func (l *Local) RemoveReleases() error { return os.RemoveAll(l.getPath(releasesDirectoryName)) }

// findRelease returns the path of a release's binary.
func (l *Local) findRelease(name string) (string, error) {
	if err := ValidateLabel("release", name); err != nil {
		return "", err
	}
	path := l.getPath(releasesDirectoryName, name)
	if !statefile.Exists(path) {
		return "", NewMissingReleaseError(name)
	}
	return path, nil
}

// NewMissingReleaseError returns the error for a host that lacks the named release.
func NewMissingReleaseError(name string) error {
	return fmt.Errorf("release %q is not on the host: run 'snownet release add NAME BINARY' there", name)
}

// HasRelease reports whether the host has the named release.
func (d Description) HasRelease(name string) bool {
	return slices.ContainsFunc(d.Releases, func(release Release) bool { return release.Name == name })
}
