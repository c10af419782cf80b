package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/node/store/vfs"
)

const identityFileName = "identity"

// NewValidatorID returns a random nonzero key.
func NewValidatorID() chain.ValidatorID {
	var random [8]byte
	for binary.BigEndian.Uint64(random[:]) == 0 {
		_, _ = rand.Read(random[:]) // crypto/rand.Read never fails.
	}
	return chain.ValidatorID(binary.BigEndian.Uint64(random[:]))
}

// CreateIdentity prepares the data directory of a genesis validator: an empty log with the key
// id. Repeating the call is harmless. It refuses a directory that has another key. Never call it
// for a validator that has run, since a key must not outlive its votes.
func CreateIdentity(directory string, id chain.ValidatorID) error {
	if id == 0 {
		return errors.New("validator ID must not be 0")
	}
	return Use(directory, Options{InitialID: id, Archive: true}, func(store *Store) error {
		if existing := store.GetIdentity(); existing != id {
			return fmt.Errorf("%s already belongs to validator %s, not %s", directory, existing, id)
		}
		return nil
	})
}

// GetIdentity returns the validator's key.
func (s *Store) GetIdentity() chain.ValidatorID { return chain.ValidatorID(s.identity.Load()) }

// ReplaceIdentity durably replaces the key with a random one. The log keeps its records.
func (s *Store) ReplaceIdentity() (chain.ValidatorID, error) {
	id := NewValidatorID()
	return id, s.writeIdentity(id)
}

func (s *Store) getIdentityPath() string {
	return filepath.Join(s.directory, logDirectoryName, identityFileName)
}

func (s *Store) writeIdentity(id chain.ValidatorID) error {
	encoded := finishFrame(binary.BigEndian.AppendUint64(beginFrame(nil), uint64(id)), identityFrame, position{}, 0)
	if err := vfs.WriteAtomically(s.options.Files, s.getIdentityPath(), encoded); err != nil {
		return err
	}
	s.identity.Store(uint64(id))
	return nil
}

// readIdentity returns the stored key, or 0 if there is none.
func (s *Store) readIdentity() (chain.ValidatorID, error) {
	path := s.getIdentityPath()
	data, err := vfs.ReadFile(s.options.Files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	parsed, err := parseFrame(data, path, position{})
	reader := wire.NewReader(parsed.payload)
	return chain.ValidatorID(reader.ReadUint64()), err
}
