package chain

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
)

// Hash is a SHA-256 digest. Its text form is 64 hexadecimal digits.
type Hash [32]byte

// ComputeHash returns the SHA-256 digest of data.
func ComputeHash(data []byte) Hash { return sha256.Sum256(data) }

// IsZero reports whether h is the zero value, which stands for "no hash".
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHexadecimal(h[:], text) }

// decodeHexadecimal fills all of destination.
func decodeHexadecimal(destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("expected %d hexadecimal digits, got %d characters", 2*len(destination), len(text))
	}
	_, err := hex.Decode(destination, text)
	return err
}

// ValidatorID is a validator's key: a random nonzero number that is stored with its log. A node
// that loses its log loses its ValidatorID, and joins again as a new validator of the same name.
type ValidatorID uint64

func (id ValidatorID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id ValidatorID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ValidatorID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*id = ValidatorID(value)
	return err
}

// SnapshotChunkSize is the unit in which a snapshot is hashed and downloaded.
const SnapshotChunkSize = 1 << 20

// HashSnapshot returns the hash that a block commits to for an encoded state, and the hash of
// each SnapshotChunkSize bytes of it.
func HashSnapshot(data []byte) (root Hash, chunkHashes []Hash) {
	for offset := 0; offset < len(data); offset += SnapshotChunkSize {
		chunkHashes = append(chunkHashes, ComputeHash(data[offset:min(offset+SnapshotChunkSize, len(data))]))
	}
	return CombineChunkHashes(chunkHashes), chunkHashes
}

// CombineChunkHashes returns the root of HashSnapshot, given its chunk hashes.
func CombineChunkHashes(chunkHashes []Hash) Hash {
	joined := make([]byte, 0, len(chunkHashes)*len(Hash{}))
	for _, chunkHash := range chunkHashes {
		joined = append(joined, chunkHash[:]...)
	}
	return ComputeHash(joined)
}
