// Package label identifies data directories, so that an unmounted, misplaced or shared one is never
// taken for an empty one.
//
// Format writes the same Label, as JSON, to a data directory and to its subdirectories log, snapshots and
// history, since each can be a disk of its own. The quarantine has none, because operators delete it.
// Observe reads a directory, and the pure function Classify decides whether it is available. An
// unavailable directory proves nothing about the key and the blocks that it held.
//
// The caller excludes concurrent writers of a directory.
package label

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/wal"
)

const formatVersion = 1

// Label says whose data a directory holds.
type Label struct {
	GenesisHash chain.Hash `json:"genesis_hash"`
	NodeName    string     `json:"node_name"`
	// Instance is drawn anew by each formatting. A move or a copy of the directory keeps it.
	Instance chain.InstanceID `json:"instance"`
	// Owner is the ID of the host's root directory, which a rename keeps and a copy does not. It is
	// zero if no host manages the directory.
	Owner vfs.FileID `json:"owner,omitzero"`
}

// New returns the Label of a new instance without an owner.
func New(genesisHash chain.Hash, nodeName string) Label {
	return Label{GenesisHash: genesisHash, NodeName: nodeName, Instance: chain.NewInstanceID()}
}

// labelFile is the contents of storage.LabelFileName.
type labelFile struct {
	Version int `json:"version"`
	Label
	// Checksum tells a damaged label from that of another node or network, whose directory an operator would move away.
	Checksum uint32 `json:"checksum"`
}

func (l Label) computeChecksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%s %q %s %d %d", l.GenesisHash, l.NodeName, l.Instance, l.Owner.Inode, l.Owner.BirthUnixNano))
}

// Format durably creates dataDirectory and its subdirectories, and replaces their labels. It changes no
// other file. The label of dataDirectory is written last, so an interrupted call leaves it unavailable.
func Format(files vfs.FileSystem, dataDirectory string, label Label) error {
	if label.GenesisHash.IsZero() || label.NodeName == "" || label.Instance.IsZero() {
		return fmt.Errorf("the label %+v lacks a genesis hash, a node name or an instance ID", label)
	}
	for _, directory := range slices.Backward(storage.ListLabeledDirectories(dataDirectory)) {
		if err := files.MakeDirectory(directory); err != nil {
			return err
		}
		if err := write(files, directory, label); err != nil {
			return err
		}
	}
	return nil
}

// Adopt is Format for a directory that may hold data of any origin. It first deletes the validator's key,
// of which another copy may have voted since. The blocks, snapshots and log records stay.
func Adopt(files vfs.FileSystem, dataDirectory string, label Label) (err error) {
	if err := CheckAdoptable(label, Observe(files, dataDirectory)); err != nil {
		return err
	}
	if err := files.MakeDirectory(dataDirectory); err != nil {
		return err
	}
	lock, err := files.Lock(filepath.Join(dataDirectory, storage.LockFileName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	err = vfs.RemoveDurably(files, filepath.Join(dataDirectory, storage.LogDirectoryName, wal.IdentityFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return Format(files, dataDirectory, label)
}

// SetOwner replaces Label.Owner in a part that has a label.
func SetOwner(files vfs.FileSystem, part Part, owner vfs.FileID) error {
	if part.Label == nil || part.Label.Owner == owner {
		return nil
	}
	changed := *part.Label
	changed.Owner = owner
	return write(files, part.Path, changed)
}

func write(files vfs.FileSystem, directory string, label Label) error {
	return writeJSON(files, filepath.Join(directory, storage.LabelFileName), labelFile{formatVersion, label, label.computeChecksum()})
}

// Read returns the label of one directory. The error for a missing label matches fs.ErrNotExist.
func Read(files vfs.FileSystem, directory string) (Label, error) {
	path := filepath.Join(directory, storage.LabelFileName)
	stored, err := readJSON[labelFile](files, path)
	switch {
	case err != nil:
		return Label{}, err
	case stored.Version != formatVersion:
		return Label{}, fmt.Errorf("%s has format version %d, expected %d", path, stored.Version, formatVersion)
	case stored.Checksum != stored.computeChecksum():
		return Label{}, fmt.Errorf("%s is damaged: its checksum does not match", path)
	}
	return stored.Label, nil
}

func writeJSON(files vfs.FileSystem, path string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return vfs.WriteAtomically(files, path, append(encoded, '\n'))
}

func readJSON[T any](files vfs.FileSystem, path string) (value T, err error) {
	encoded, err := vfs.ReadFile(files, path)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(encoded, &value); err != nil {
		return value, fmt.Errorf("decode %s: %w", path, err)
	}
	return value, nil
}
