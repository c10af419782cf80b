package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

const IdentityFileName = "identity"

// NewValidatorID returns a random nonzero key.
func NewValidatorID() chain.ValidatorID {
	var random [8]byte
	for binary.BigEndian.Uint64(random[:]) == 0 {
		_, _ = rand.Read(random[:]) // crypto/rand.Read never fails.
	}
	return chain.ValidatorID(binary.BigEndian.Uint64(random[:]))
}

// GetIdentity returns the validator's key.
func (l *Log) GetIdentity() chain.ValidatorID { return chain.ValidatorID(l.identity.Load()) }

// ReplaceIdentity durably replaces the key with a random one. The log keeps its records. After an
// error that IsDiskFull, call it again.
func (l *Log) ReplaceIdentity() (chain.ValidatorID, error) {
	l.identityMutex.Lock()
	defer l.identityMutex.Unlock()
	if !l.isReplacingIdentity {
		if err := l.writeIdentity(NewValidatorID()); err != nil {
			return 0, err
		}
	}
	err := l.attachMark()
	if err == nil {
		err = l.refreshLogEnd()
	}
	l.isReplacingIdentity = err != nil
	return l.GetIdentity(), err
}

// identity is the contents of IdentityFileName: id(8) inheritedHeight(8) stage(1). At StageVersion1 it ends after the first or second field.
type identity struct {
	id chain.ValidatorID
	// inheritedHeight is the history's height when the key was created. The log need not reach it,
	// since an earlier key accepted those blocks.
	inheritedHeight uint64
	stage           Stage
}

func (i identity) encodeFrame() []byte {
	encoded := binary.BigEndian.AppendUint64(frame.Begin(nil), uint64(i.id))
	encoded = binary.BigEndian.AppendUint64(encoded, i.inheritedHeight)
	return frame.Finish(append(encoded, byte(i.stage)), frame.Identity, frame.Position{}, 0)
}

func (l *Log) getIdentityPath() string {
	return filepath.Join(l.dataDirectory, storage.LogDirectoryName, IdentityFileName)
}

func (l *Log) writeIdentity(id chain.ValidatorID) error {
	if err := vfs.WriteAtomically(l.files, l.getIdentityPath(), identity{id, l.options.GetHistoryHeight(), StageCurrent}.encodeFrame()); err != nil {
		return err
	}
	return l.setIdentity(id)
}

// setIdentity makes id, which the key's file holds, the current key.
func (l *Log) setIdentity(id chain.ValidatorID) (err error) {
	l.identity.Store(uint64(id))
	l.identityFileID, err = l.files.GetFileID(l.getIdentityPath())
	return err
}

// readIdentity returns the zero identity if there is no key.
func (l *Log) readIdentity() (stored identity, err error) {
	path := l.getIdentityPath()
	data, err := storage.ReadRequiredFile(l.files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return identity{}, nil
	} else if err != nil {
		return identity{}, err
	}
	parsed, err := frame.Parse(data, path, frame.Position{})
	reader := wire.NewReader(parsed.Payload)
	if stored.id = chain.ValidatorID(reader.ReadUint64()); len(parsed.Payload) > 8 {
		stored.inheritedHeight = reader.ReadUint64()
	}
	if stored.stage = StageVersion1; len(parsed.Payload) > 16 {
		stored.stage = Stage(reader.ReadUint8())
	}
	return stored, err
}

// adoptIdentity continues under the stored key, unless the log may lack some of its votes. A key that
// forgot a vote could cast a conflicting one, so it is replaced. No data is moved or deleted.
func (l *Log) adoptIdentity(stored identity) error {
	evidence, err := l.findForgottenVotes(stored)
	if err != nil {
		return err
	}
	if evidence == "" {
		return l.setIdentity(stored.id)
	}
	if err := l.writeIdentity(NewValidatorID()); err != nil {
		return err
	}
	if l.options.ReportOldDisk != nil {
		l.options.ReportOldDisk(stored.id, evidence)
	}
	return nil
}
