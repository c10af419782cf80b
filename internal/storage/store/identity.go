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
	"rowena.example/snownet/internal/platform/vfs"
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

// ReplaceIdentity durably replaces the key with a random one. The log keeps its records. After an
// error that IsDiskFull, call it again.
func (s *Store) ReplaceIdentity() (chain.ValidatorID, error) {
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	if !s.isReplacingIdentity {
		if err := s.writeIdentity(NewValidatorID()); err != nil {
			return 0, err
		}
	}
	err := s.attachMark()
	if err == nil {
		err = s.refreshLogEnd()
	}
	s.isReplacingIdentity = err != nil
	return s.GetIdentity(), err
}

// identity is the contents of identityFileName: id(8) inheritedHeight(8). Release 1 wrote only id.
type identity struct {
	id chain.ValidatorID
	// inheritedHeight is the history's height when the key was created. The log need not reach it,
	// since an earlier key accepted those blocks.
	inheritedHeight uint64
}

func (s *Store) getIdentityPath() string {
	return filepath.Join(s.directory, logDirectoryName, identityFileName)
}

func (s *Store) writeIdentity(id chain.ValidatorID) error {
	encoded := binary.BigEndian.AppendUint64(beginFrame(nil), uint64(id))
	encoded = binary.BigEndian.AppendUint64(encoded, s.History.GetNewestRange().Last)
	if err := vfs.WriteAtomically(s.options.Files, s.getIdentityPath(), finishFrame(encoded, identityFrame, position{}, 0)); err != nil {
		return err
	}
	return s.setIdentity(id)
}

// setIdentity makes id, which the key's file holds, the current key.
func (s *Store) setIdentity(id chain.ValidatorID) (err error) {
	s.identity.Store(uint64(id))
	s.identityFileID, err = s.options.Files.GetFileID(s.getIdentityPath())
	return err
}

// readIdentity returns the zero identity if there is no key.
func (s *Store) readIdentity() (stored identity, err error) {
	path := s.getIdentityPath()
	data, err := readRequiredFile(s.options.Files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return identity{}, nil
	} else if err != nil {
		return identity{}, err
	}
	parsed, err := parseFrame(data, path, position{})
	reader := wire.NewReader(parsed.payload)
	if stored.id = chain.ValidatorID(reader.ReadUint64()); len(parsed.payload) > 8 {
		stored.inheritedHeight = reader.ReadUint64()
	}
	return stored, err
}

// adoptIdentity continues under the stored key, unless the log may lack some of its votes. A key that
// forgot a vote could cast a conflicting one, so it is replaced. No data is moved or deleted.
func (s *Store) adoptIdentity(stored identity) error {
	evidence, err := s.findForgottenVotes(stored)
	if err != nil {
		return err
	}
	if evidence == "" {
		return s.setIdentity(stored.id)
	}
	if err := s.writeIdentity(NewValidatorID()); err != nil {
		return err
	}
	if s.options.ReportOldDisk != nil {
		s.options.ReportOldDisk(stored.id, evidence)
	}
	return nil
}
