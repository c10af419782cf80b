package chain

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/interval"
)

// HeightRange is the heights from First to Last, both included.
type HeightRange = interval.Range

// InstanceID identifies one data directory, from its creation until it is erased. Its text form is 32
// hexadecimal digits.
type InstanceID [16]byte

// NewInstanceID returns a random InstanceID.
func NewInstanceID() (id InstanceID) {
	_, _ = rand.Read(id[:]) // It never fails.
	return id
}

// IsZero reports whether id is the zero value, which stands for "no instance".
func (id InstanceID) IsZero() bool { return id == InstanceID{} }

func (id InstanceID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id InstanceID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *InstanceID) UnmarshalText(text []byte) error { return decodeHexadecimal(id[:], text) }

// Archive is a member of the archive set. Instance identifies it, and Name says which node to ask for it.
type Archive struct {
	Instance InstanceID `json:"instance"`
	Name     string     `json:"name"`
}

// Validate checks that a can be encoded and can be a member.
func (a Archive) Validate() error {
	switch {
	case a.Instance.IsZero():
		return fmt.Errorf("archive %q has no instance ID", a.Name)
	case a.Name == "" || len(a.Name) > MaxNameLength:
		return fmt.Errorf("archive name %q must have 1 to %d bytes", a.Name, MaxNameLength)
	}
	return nil
}

// AppendEncoded appends instance(16) and the name.
func (a Archive) AppendEncoded(buffer []byte) []byte {
	return wire.AppendString(append(buffer, a.Instance[:]...), a.Name)
}

// ReadArchive reads what Archive.AppendEncoded wrote.
func ReadArchive(reader *wire.Reader) (archive Archive) {
	copy(archive.Instance[:], reader.ReadBytes(len(archive.Instance)))
	archive.Name = reader.ReadString()
	if err := archive.Validate(); err != nil {
		reader.Fail("%w", err)
	}
	return archive
}
