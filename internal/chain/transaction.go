package chain

import (
	"encoding/binary"

	"rowena.example/snownet/internal/chain/wire"
)

// transactionTag is the first byte of an encoded transaction from Format1 on, and selects the layout of the
// rest. A decoder refuses the unassigned values, which are for further kinds of transactions.
//
//	transferTag            from(4) to(4) amount(8) nonce(8) signature(64)
//	referencedTransferTag  reference(8), which is not 0, and the same fields
//	openingTag             reference(8) publicKey(32) and the same fields, with Transfer.OpenedAccount for to
//	keyedTag               reference(8) publicKey(32) and the same fields: a key replacement, or a transfer to an opened account
//
// If the tag has senderKeyFlag, Transfer.SenderKey precedes those fields.
type transactionTag uint8

const (
	transferTag transactionTag = iota + 1
	referencedTransferTag
	openingTag
	keyedTag

	senderKeyFlag transactionTag = 0x80
)

const (
	// TransferSize is the encoded size of a Transfer without its tag, its reference and its keys.
	TransferSize = paymentSize + 64
	// ReferencedTransferSize is the encoded size of a Transfer with its tag and a reference, and MaxTransferSize that with both keys too.
	ReferencedTransferSize = 1 + referenceSize + TransferSize
	MaxTransferSize        = ReferencedTransferSize + 2*PublicKeySize
)

func (t *Transfer) getTag() (tag transactionTag) {
	if !t.SenderKey.IsZero() {
		tag = senderKeyFlag
	}
	switch {
	case t.PublicKey.IsZero() && t.Reference == 0:
		return tag | transferTag
	case t.PublicKey.IsZero():
		return tag | referencedTransferTag
	case t.To == NewAccount:
		return tag | openingTag
	}
	return tag | keyedTag
}

// getPrefixSize returns the number of bytes before the four fields, the tag included.
func (tag transactionTag) getPrefixSize() int {
	size := 1
	if tag&senderKeyFlag != 0 {
		size += PublicKeySize
	}
	if tag &^= senderKeyFlag; tag >= openingTag {
		return size + referenceSize + PublicKeySize
	} else if tag == referencedTransferTag {
		return size + referenceSize
	}
	return size
}

// GetEncodedSize returns the number of bytes that AppendTransfers appends for t.
func (t *Transfer) GetEncodedSize() int { return t.getTag().getPrefixSize() + TransferSize }

// AppendTransfers appends a four-byte count and each transfer as a tagged transaction.
func AppendTransfers(buffer []byte, transfers []Transfer) []byte {
	return appendTransfers(buffer, CurrentFormat, transfers)
}

func appendTransfers(buffer []byte, format FormatVersion, transfers []Transfer) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(transfers)))
	for i := range transfers {
		transfer := &transfers[i]
		tag := transfer.getTag()
		if format == Format0 && tag != transferTag {
			panic("chain: a block of format 0 cannot hold a transfer with a reference or a key")
		} else if format > Format0 {
			buffer = append(buffer, byte(tag))
		}
		if tag != transferTag {
			if buffer = transfer.SenderKey.AppendEncoded(buffer); tag&^senderKeyFlag != transferTag {
				buffer = transfer.PublicKey.AppendEncoded(binary.BigEndian.AppendUint64(buffer, transfer.Reference))
			}
		}
		if buffer = transfer.appendFields(buffer); tag&^senderKeyFlag == openingTag {
			binary.BigEndian.PutUint32(buffer[len(buffer)-paymentSize+4:], transfer.OpenedAccount)
		}
		buffer = append(buffer, transfer.Signature[:]...)
	}
	return buffer
}

// ReadTransfers reads what AppendTransfers wrote.
func ReadTransfers(reader *wire.Reader) []Transfer { return readTransfers(reader, CurrentFormat) }

func readTransfers(reader *wire.Reader, format FormatVersion) []Transfer {
	transfers := make([]Transfer, reader.ReadCount(TransferSize))
	for i := range transfers {
		transfer, tag := &transfers[i], transferTag
		if format >= Format1 {
			tag = transactionTag(reader.ReadUint8())
		}
		prefixSize := tag.getPrefixSize() - 1
		data := reader.ReadBytes(prefixSize + TransferSize)
		if data == nil {
			break
		}
		transfer.setFields(data[prefixSize:])
		transfer.Signature = [64]byte(data[prefixSize+paymentSize:])
		if tag == transferTag {
			continue
		}
		if tag&senderKeyFlag != 0 {
			transfer.SenderKey = NewPublicKey([PublicKeySize]byte(data))
		}
		transfer.OpenedAccount = transfer.applyPrefix(tag, data[:prefixSize])
		if err := transfer.checkKeyReplacement(); err != nil {
			reader.Fail("%w", err)
		} else if tag&^senderKeyFlag == referencedTransferTag && transfer.Reference == 0 {
			reader.Fail("a transaction with tag %d has reference 0", tag)
		} else if transfer.getTag() != tag {
			reader.Fail("unknown transaction tag %d, or its fields need tag %d", tag, transfer.getTag())
		}
	}
	return transfers
}

// applyPrefix completes p, which has the four encoded fields, with the bytes that end before those.
func (p *Payment) applyPrefix(tag transactionTag, prefix []byte) (openedAccount uint32) {
	if tag &^= senderKeyFlag; tag >= openingTag {
		keyOffset := len(prefix) - PublicKeySize
		p.PublicKey, prefix = NewPublicKey([PublicKeySize]byte(prefix[keyOffset:])), prefix[:keyOffset]
	}
	if tag >= referencedTransferTag {
		p.Reference = binary.BigEndian.Uint64(prefix[len(prefix)-referenceSize:])
	}
	if tag == openingTag {
		openedAccount, p.To = p.To, NewAccount
	}
	return openedAccount
}
