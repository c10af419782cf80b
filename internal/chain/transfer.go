package chain

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
)

const (
	// SignedSize is the length of the message that a Transfer's signature covers.
	SignedSize = len(signingTag) + signedGenesisSize + paymentSize

	paymentSize         = 24
	referenceSize       = 8
	signingTag          = "SNT1"
	referenceSigningTag = "SNT2"
	keyedSigningTag     = "SNT3"
	openingSigningTag   = "SNA1"
	keySigningTag       = "SNK1"
	signedGenesisSize   = 16
	idGenesisSize       = 8
	idSize              = idGenesisSize + paymentSize
	keyedFieldsSize     = paymentSize + referenceSize + PublicKeySize
)

// NewAccount is the To of an opening. No account has this index.
const NewAccount = math.MaxUint32

// Payment is a transfer without its signature. Equal Payments are the same transfer.
//
// The meaning of a PublicKey depends on To:
//
//	NewAccount     an opening, which creates an account with that key and pays it Amount
//	From           a replacement of the key of From, with an Amount of 0
//	another index  a transfer to the account that was opened with that key
//
// That key keeps a transfer from paying another owner to whom a recovery has given the index. A block may hold a transfer without it.
type Payment struct {
	From, To      uint32
	Amount, Nonce uint64
	// Reference is any number that the sender chooses, or 0 for none. It distinguishes payments whose other
	// fields are equal: they compete for the nonce, instead of being one transfer.
	Reference uint64
	PublicKey PublicKey `json:",omitzero"`
}

// IsAccountChange reports whether p opens an account or replaces a key.
func (p Payment) IsAccountChange() bool {
	return !p.PublicKey.IsZero() && (p.To == NewAccount || p.To == p.From)
}

// IsOpening reports whether p opens an account.
func (p Payment) IsOpening() bool { return p.To == NewAccount && p.IsAccountChange() }

// IsKeyReplacement reports whether p replaces the key of its From account.
func (p Payment) IsKeyReplacement() bool { return p.IsAccountChange() && p.To != NewAccount }

func (p Payment) checkKeyReplacement() error {
	if p.IsKeyReplacement() && p.Amount != 0 {
		return fmt.Errorf("the replacement of the key of account %d pays %d, expected 0", p.From, p.Amount)
	}
	return nil
}

// GetReceiver returns the account that an executed p pays, given its Transfer.OpenedAccount. For a rejected opening that is From.
func (p Payment) GetReceiver(openedAccount uint32) uint32 {
	switch {
	case !p.IsOpening():
		return p.To
	case openedAccount == 0:
		return p.From
	}
	return openedAccount
}

// Transfer is a Payment signed by the key of its From account.
type Transfer struct {
	Payment
	Signature [64]byte
	// SenderKey verifies Signature. It is zero if the sender's genesis key does. It is not signed: the entry validator sets
	// it, and execution requires it to be the key in force. So no block changes whether a signature is valid.
	SenderKey PublicKey
	// OpenedAccount is the index that an accepted opening got, and otherwise 0. The proposer sets it, and execution checks it.
	OpenedAccount uint32
}

// GetSenderKey returns the key that verifies t. Without a SenderKey, accounts must have the sender.
func (t *Transfer) GetSenderKey(accounts Accounts) [PublicKeySize]byte {
	if t.SenderKey.IsZero() {
		return *accounts.GetPublicKey(t.From)
	}
	return t.SenderKey.Bytes()
}

// RestoresGenesisKey reports whether p would give its account the key that it has in accounts. No signature of such a payment is valid.
func (p Payment) RestoresGenesisKey(accounts Accounts) bool {
	return p.IsKeyReplacement() && int(p.From) < accounts.Count() && p.PublicKey.Bytes() == *accounts.GetPublicKey(p.From)
}

// GetMinFormat returns the lowest format whose blocks can hold t.
func (t *Transfer) GetMinFormat() FormatVersion {
	if t.Reference != 0 || !t.PublicKey.IsZero() || !t.SenderKey.IsZero() {
		return Format1
	}
	return Format0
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
	if p.IsOpening() {
		text = fmt.Sprintf("%d from account %d to a new account with key %s, nonce %d", p.Amount, p.From, p.PublicKey, p.Nonce)
	} else if p.IsKeyReplacement() {
		text = fmt.Sprintf("key %s for account %d, nonce %d", p.PublicKey, p.From, p.Nonce)
	}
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

// appendIdentity appends the four fields, then the reference if p has one or a key, then the key if p has one.
func (p Payment) appendIdentity(buffer []byte) []byte {
	if buffer = p.appendFields(buffer); p.Reference != 0 || !p.PublicKey.IsZero() {
		buffer = p.PublicKey.AppendEncoded(binary.BigEndian.AppendUint64(buffer, p.Reference))
	}
	return buffer
}

// setFields reverses appendFields.
func (p *Payment) setFields(data []byte) {
	p.From, p.To = binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[4:])
	p.Amount, p.Nonce = binary.BigEndian.Uint64(data[8:]), binary.BigEndian.Uint64(data[16:])
}

// readNonceKey returns the NonceKey of the fields that setFields reads.
func readNonceKey(data []byte) NonceKey {
	return NonceKey{Account: binary.BigEndian.Uint32(data), Nonce: binary.BigEndian.Uint64(data[16:])}
}

// SignedBytes returns the Ed25519 message. The vector verifier needs all to have the same length.
//
//	"SNT1" genesisHash(16) from(4) to(4) amount(8) nonce(8)               a transfer
//	"SNT2" genesisHash(8) reference(8) from(4) to(4) amount(8) nonce(8)   a transfer with a reference
//	"SNT3" genesisHash(8) SHA-256(from to amount nonce reference key)     a transfer to an opened account
//	"SNA1" and the same                                                   an opening
//	"SNK1" and the same                                                   a key replacement
func (p Payment) SignedBytes(genesisHash Hash) (message [SignedSize]byte) {
	switch {
	case !p.PublicKey.IsZero():
		tag, hash := keyedSigningTag, ComputeHash(p.appendIdentity(make([]byte, 0, keyedFieldsSize)))
		if p.IsOpening() {
			tag = openingSigningTag
		} else if p.IsKeyReplacement() {
			tag = keySigningTag
		}
		_ = append(append(append(message[:0], tag...), genesisHash[:SignedSize-len(tag)-len(hash)]...), hash[:]...)
	case p.Reference == 0:
		p.appendFields(append(append(message[:0], signingTag...), genesisHash[:signedGenesisSize]...))
	default:
		prefix := append(append(message[:0], referenceSigningTag...), genesisHash[:signedGenesisSize-referenceSize]...)
		p.appendFields(binary.BigEndian.AppendUint64(prefix, p.Reference))
	}
	return message
}

// FormatID returns the transfer's public ID: 8 bytes of genesisHash and what appendIdentity appends, in
// hexadecimal. The ID is reversible, so the index by NonceKey also answers look-ups by ID.
func (p Payment) FormatID(genesisHash Hash) string {
	return hex.EncodeToString(p.appendIdentity(append(make([]byte, 0, idGenesisSize+keyedFieldsSize), genesisHash[:idGenesisSize]...)))
}

// ParseID reverses FormatID. sameNetwork is false for a well-formed ID of another genesis.
func ParseID(text string, genesisHash Hash) (payment Payment, sameNetwork bool, err error) {
	const referencedSize = idSize + referenceSize
	var id [idGenesisSize + keyedFieldsSize]byte
	if len(text) != 2*idSize && len(text) != 2*referencedSize && len(text) != 2*len(id) {
		return Payment{}, false, fmt.Errorf("transfer ID: expected %d hexadecimal digits, or %d with a reference, or %d with a public key, got %d characters",
			2*idSize, 2*referencedSize, 2*len(id), len(text))
	}
	if _, err := hex.Decode(id[:], []byte(text)); err != nil {
		return Payment{}, false, fmt.Errorf("transfer ID: %w", err)
	}
	payment.setFields(id[idGenesisSize:])
	payment.Reference = binary.BigEndian.Uint64(id[idSize:])
	if len(text) == 2*len(id) {
		payment.PublicKey = NewPublicKey([PublicKeySize]byte(id[referencedSize:]))
	} else if payment.Reference == 0 && len(text) != 2*idSize {
		return Payment{}, false, fmt.Errorf("transfer ID: reference 0 is not part of an ID, expected only the first %d digits", 2*idSize)
	}
	if err := payment.checkKeyReplacement(); err != nil {
		return Payment{}, false, fmt.Errorf("transfer ID: %w", err)
	}
	return payment, [idGenesisSize]byte(id[:]) == [idGenesisSize]byte(genesisHash[:]), nil
}
