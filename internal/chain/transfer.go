package chain

import (
	"encoding/binary"
	"fmt"

	"rowena.example/snownet/internal/chain/wire"
)

const (
	// TransferSize is the encoded size of a Transfer: from(4) to(4) amount(8) nonce(8) signature(64).
	TransferSize = paymentSize + 64
	// SignedSize is the length of the message that a Transfer's signature covers.
	SignedSize = len(signingTag) + signedGenesisSize + paymentSize

	paymentSize       = 24
	signingTag        = "SNT1"
	signedGenesisSize = 16
	idGenesisSize     = len(Hash{}) - paymentSize
)

// Payment is a transfer without its signature. Equal Payments are the same transfer.
type Payment struct {
	From, To      uint32
	Amount, Nonce uint64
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

func (p Payment) appendFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, p.From)
	buffer = binary.BigEndian.AppendUint32(buffer, p.To)
	buffer = binary.BigEndian.AppendUint64(buffer, p.Amount)
	return binary.BigEndian.AppendUint64(buffer, p.Nonce)
}

func decodePayment(data []byte) Payment {
	return Payment{
		From: binary.BigEndian.Uint32(data), To: binary.BigEndian.Uint32(data[4:]),
		Amount: binary.BigEndian.Uint64(data[8:]), Nonce: binary.BigEndian.Uint64(data[16:]),
	}
}

// SignedBytes returns the Ed25519 message: "SNT1", 16 bytes of genesisHash, and the four fields.
func (p Payment) SignedBytes(genesisHash Hash) (message [SignedSize]byte) {
	p.appendFields(append(append(message[:0], signingTag...), genesisHash[:signedGenesisSize]...))
	return message
}

// FormatID returns the transfer's public ID: 8 bytes of genesisHash and the four fields, in
// hexadecimal. The ID is reversible, so the index by NonceKey also answers look-ups by ID.
func (p Payment) FormatID(genesisHash Hash) string {
	var id Hash
	p.appendFields(append(id[:0], genesisHash[:idGenesisSize]...))
	return id.String()
}

// ParseID reverses FormatID. sameNetwork is false for a well-formed ID of another genesis.
func ParseID(text string, genesisHash Hash) (payment Payment, sameNetwork bool, err error) {
	var id Hash
	if err := id.UnmarshalText([]byte(text)); err != nil {
		return Payment{}, false, fmt.Errorf("transfer ID: %w", err)
	}
	return decodePayment(id[idGenesisSize:]), [idGenesisSize]byte(id[:]) == [idGenesisSize]byte(genesisHash[:]), nil
}

// AppendTransfers appends a four-byte count and each transfer.
func AppendTransfers(buffer []byte, transfers []Transfer) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(transfers)))
	for i := range transfers {
		buffer = append(transfers[i].appendFields(buffer), transfers[i].Signature[:]...)
	}
	return buffer
}

// ReadTransfers reads what AppendTransfers wrote.
func ReadTransfers(reader *wire.Reader) []Transfer {
	transfers := make([]Transfer, reader.ReadCount(TransferSize))
	for i := range transfers {
		data := reader.ReadBytes(TransferSize)
		transfers[i].Payment = decodePayment(data)
		copy(transfers[i].Signature[:], data[paymentSize:])
	}
	return transfers
}
