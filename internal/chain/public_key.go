package chain

import (
	"encoding/hex"
	"fmt"
)

// PublicKeySize is the encoded size of a PublicKey.
const PublicKeySize = 32

// PublicKey is an Ed25519 public key, or none if it is the zero value. Equal keys are ==. Its text form is 64 hexadecimal digits.
type PublicKey struct {
	// An array would add its 32 bytes to every transfer without a key.
	encoded string
}

// NewPublicKey returns the key with this encoding, which it does not validate.
func NewPublicKey(encoded [PublicKeySize]byte) PublicKey { return PublicKey{string(encoded[:])} }

// IsZero reports whether k is no key.
func (k PublicKey) IsZero() bool { return k.encoded == "" }

// Bytes returns the encoding of k, which is not zero.
func (k PublicKey) Bytes() [PublicKeySize]byte {
	var encoded [PublicKeySize]byte
	copy(encoded[:], k.encoded)
	return encoded
}

// AppendEncoded appends Bytes, or nothing if k is zero.
func (k PublicKey) AppendEncoded(buffer []byte) []byte {
	return append(buffer, k.encoded...)
}

// String returns the text form, or "" if k is zero.
func (k PublicKey) String() string { return hex.EncodeToString(k.AppendEncoded(nil)) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error {
	var encoded [PublicKeySize]byte
	if len(text) != 2*len(encoded) {
		return fmt.Errorf("a public key must have %d hexadecimal digits, got %d characters", 2*len(encoded), len(text))
	}
	if _, err := hex.Decode(encoded[:], text); err != nil {
		return fmt.Errorf("public key: %w", err)
	}
	*k = NewPublicKey(encoded)
	return nil
}

// MarshalBinary implements encoding.BinaryMarshaler, without which encoding/gob refuses a Payment.
func (k PublicKey) MarshalBinary() ([]byte, error) { return k.AppendEncoded(nil), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (k *PublicKey) UnmarshalBinary(data []byte) error {
	if *k = (PublicKey{}); len(data) == PublicKeySize {
		*k = NewPublicKey([PublicKeySize]byte(data))
	} else if len(data) > 0 {
		return fmt.Errorf("a public key must have %d bytes, got %d", PublicKeySize, len(data))
	}
	return nil
}
