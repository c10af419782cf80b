package credential

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"rowena.example/snownet/internal/platform/statefile"
)

// Read reads the credential file at path. It refuses one that other users can access.
func Read(path string) (*Credential, error) { return NewSource(path, "").Read() }

// Source follows the changes of a credential's files. It is safe for concurrent use.
type Source struct {
	path, updatePath, fallbackPath string

	mutex sync.Mutex
	// parsed was decoded from encoded and encodedUpdate.
	parsed                 *Credential
	encoded, encodedUpdate []byte
	latest                 *Credential
}

// NewSource returns the Source of the file at path. The file at updatePath, if there is one, holds a result of
// ApplyUpdate, and counts while it is newer. So a host never writes to the file that was installed on it.
func NewSource(path, updatePath string) *Source { return &Source{path: path, updatePath: updatePath} }

// NewSourceWithFallback returns the Source of the file at path, or of that at fallbackPath while the first is missing.
func NewSourceWithFallback(path, fallbackPath string) *Source {
	return &Source{path: path, fallbackPath: fallbackPath}
}

// Read returns the credential that the files hold now. It decodes them only if they have changed.
func (s *Source) Read() (*Credential, error) {
	path := s.path
	if s.fallbackPath != "" && !statefile.Exists(path) && statefile.Exists(s.fallbackPath) {
		path = s.fallbackPath
	}
	encoded, err := statefile.ReadSecret(path)
	if err != nil {
		return nil, fmt.Errorf("read credential: %w", err)
	}
	var encodedUpdate []byte
	if s.updatePath != "" {
		if encodedUpdate, err = statefile.ReadSecret(s.updatePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read credential: %w", err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.parsed != nil && bytes.Equal(encoded, s.encoded) && bytes.Equal(encodedUpdate, s.encodedUpdate) {
		return s.parsed, nil
	}
	parsed, err := Parse(encoded)
	if err != nil {
		return nil, fmt.Errorf("credential %s: %w; copy the file again from the network directory", path, err)
	}
	if encodedUpdate != nil {
		if parsed, err = mergeUpdate(parsed, encodedUpdate); err != nil {
			return nil, fmt.Errorf("credential %s: %w; delete it, and install the network's current credential as %s", s.updatePath, err, s.path)
		}
	}
	s.parsed, s.encoded, s.encodedUpdate = parsed, encoded, encodedUpdate
	return parsed, nil
}

// mergeUpdate returns the newer policy. It prefers the installed certificate, which may name another holder than the
// update's, unless that holder is revoked: a node keeps the path with which it started, also once its agent has another.
func mergeUpdate(installed *Credential, encodedUpdate []byte) (*Credential, error) {
	update, err := Parse(encodedUpdate)
	switch {
	case err != nil || !update.IsNewer(installed):
		return installed, err
	case update.HasSameAuthority(installed) && !update.isRevoked[installed.holder.Name]:
		return newCredential(installed.identity, update.contents)
	}
	return update, nil
}

// ReadLatest is Read for a running server. If the files are unreadable, older than before or another network's,
// it returns its previous result, if any, together with an error.
func (s *Source) ReadLatest() (*Credential, error) {
	stored, err := s.Read()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case err != nil:
	case s.latest != nil && (!stored.IsSameLineage(s.latest) || s.latest.IsNewer(stored)):
		err = fmt.Errorf("credential %s is older than the one in use, or another network's, so it counts only after a restart", s.path)
	default:
		if err = stored.CheckRole(Host); err == nil {
			s.latest = stored
		}
	}
	return s.latest, err
}
