package chain

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

const (
	// SignedSize is the length of the message that a Transfer's signature covers.
	SignedSize = len(signingTag) + signedGenesisSize + paymentSize

	paymentSize         = 24
	referenceSize       = 8
	signingTag          = "SNT1"
	referenceSigningTag = "SNT2"
	signedGenesisSize   = 16
	idGenesisSize       = 8
	idSize              = idGenesisSize + paymentSize
)

// Payment is a transfer without its signature. Equal Payments are the same transfer.
type Payment struct {
	From, To      uint32
	Amount, Nonce uint64
	// Reference is any number that the sender chooses, or 0 for none. It distinguishes payments whose other
	// fields are equal: they compete for the nonce, instead of being one transfer.
	Reference uint64
}

// Transfer is a Payment signed by the key of its From account.
type Transfer struct {
	Payment
	Signature [64]byte
}

// NonceKey identifies one nonce of one account. At most one Payment ever uses it.
type NonceKey struct {
	Account uint32
	Nonce   uint64
}

// NonceKey returns the nonce that p competes for.
func (p Payment) NonceKey() NonceKey { return NonceKey{p.From, p.Nonce} }

// Describe returns the fields of p for a message.
func (p Payment) Describe() string {
	text := fmt.Sprintf("%d from account %d to account %d, nonce %d", p.Amount, p.From, p.To, p.Nonce)
	if p.Reference != 0 {
		text += fmt.Sprint(", reference ", p.Reference)
	}
	return text
}

func (p Payment) appendFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, p.From)
	buffer = binary.BigEndian.AppendUint32(buffer, p.To)
	buffer = binary.BigEndian.AppendUint64(buffer, p.Amount)
	return binary.BigEndian.AppendUint64(buffer, p.Nonce)
}

func decodePayment(data []byte, reference uint64) Payment {
	return Payment{
		From: binary.BigEndian.Uint32(data), To: binary.BigEndian.Uint32(data[4:]),
		Amount: binary.BigEndian.Uint64(data[8:]), Nonce: binary.BigEndian.Uint64(data[16:]), Reference: reference,
	}
}

// GetMinFormat returns the lowest format whose blocks can hold p.
func (p Payment) GetMinFormat() FormatVersion {
	if p.Reference != 0 {
		return Format1
	}
	return Format0
}

// SignedBytes returns the Ed25519 message: "SNT1", 16 bytes of genesisHash, and the four fields. With a
// reference it is "SNT2", 8 bytes of genesisHash, the reference, and the four fields. The vector verifier
// needs both to have the same length.
func (p Payment) SignedBytes(genesisHash Hash) (message [SignedSize]byte) {
	if p.Reference == 0 {
		p.appendFields(append(append(message[:0], signingTag...), genesisHash[:signedGenesisSize]...))
	} else {
		prefix := append(append(message[:0], referenceSigningTag...), genesisHash[:signedGenesisSize-referenceSize]...)
		p.appendFields(binary.BigEndian.AppendUint64(prefix, p.Reference))
	}
	return message
}

// FormatID returns the transfer's public ID: 8 bytes of genesisHash, the four fields, and the reference unless
// it is 0, in hexadecimal. The ID is reversible, so the index by NonceKey also answers look-ups by ID.
func (p Payment) FormatID(genesisHash Hash) string {
	id := p.appendFields(append(make([]byte, 0, idSize+referenceSize), genesisHash[:idGenesisSize]...))
	if p.Reference != 0 {
		id = binary.BigEndian.AppendUint64(id, p.Reference)
	}
	return hex.EncodeToString(id)
}

// ParseID reverses FormatID. sameNetwork is false for a well-formed ID of another genesis.
func ParseID(text string, genesisHash Hash) (payment Payment, sameNetwork bool, err error) {
	var id [idSize + referenceSize]byte
	if len(text) != 2*idSize && len(text) != 2*len(id) {
		return Payment{}, false, fmt.Errorf("transfer ID: expected %d hexadecimal digits, or %d with a reference, got %d characters", 2*idSize, 2*len(id), len(text))
	}
	if _, err := hex.Decode(id[:], []byte(text)); err != nil {
		return Payment{}, false, fmt.Errorf("transfer ID: %w", err)
	}
	payment = decodePayment(id[idGenesisSize:], binary.BigEndian.Uint64(id[idSize:]))
	if payment.Reference == 0 && len(text) != 2*idSize {
		return Payment{}, false, fmt.Errorf("transfer ID: reference 0 is not part of an ID, expected only the first %d digits", 2*idSize)
	}
	return payment, [idGenesisSize]byte(id[:]) == [idGenesisSize]byte(genesisHash[:]), nil
}
