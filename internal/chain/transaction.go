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
type transactionTag uint8

const (
	transferTag transactionTag = iota + 1
	referencedTransferTag
)

const (
	// TransferSize is the encoded size of a Transfer without its tag and its reference.
	TransferSize = paymentSize + 64
	// MaxTransferSize is the encoded size of a Transfer with both.
	MaxTransferSize = 1 + referenceSize + TransferSize
)

// GetEncodedSize returns the number of bytes that AppendTransfers appends for t.
func (t *Transfer) GetEncodedSize() int {
	if t.Reference == 0 {
		return MaxTransferSize - referenceSize
	}
	return MaxTransferSize
}

// AppendTransfers appends a four-byte count and each transfer as a tagged transaction.
func AppendTransfers(buffer []byte, transfers []Transfer) []byte {
	return appendTransfers(buffer, CurrentFormat, transfers)
}

func appendTransfers(buffer []byte, format FormatVersion, transfers []Transfer) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(transfers)))
	for i := range transfers {
		transfer := &transfers[i]
		switch {
		case format < transfer.GetMinFormat():
			panic("chain: a block of format 0 cannot hold a transfer with a reference")
		case format == Format0:
		case transfer.Reference == 0:
			buffer = append(buffer, byte(transferTag))
		default:
			buffer = binary.BigEndian.AppendUint64(append(buffer, byte(referencedTransferTag)), transfer.Reference)
		}
		buffer = append(transfer.appendFields(buffer), transfer.Signature[:]...)
	}
	return buffer
}

// ReadTransfers reads what AppendTransfers wrote.
func ReadTransfers(reader *wire.Reader) []Transfer { return readTransfers(reader, CurrentFormat) }

func readTransfers(reader *wire.Reader, format FormatVersion) []Transfer {
	transfers := make([]Transfer, reader.ReadCount(TransferSize))
	for i := range transfers {
		payment, signature := readTransfer(reader, format)
		transfers[i].Payment = payment
		copy(transfers[i].Signature[:], signature)
	}
	return transfers
}

// readTransfer does not copy the signature. Its results are zero after an error.
func readTransfer(reader *wire.Reader, format FormatVersion) (payment Payment, signature []byte) {
	var reference uint64
	if format >= Format1 {
		switch tag := transactionTag(reader.ReadUint8()); tag {
		case transferTag:
		case referencedTransferTag:
			if reference = reader.ReadUint64(); reference == 0 {
				reader.Fail("a transaction with tag %d has reference 0", tag)
			}
		default:
			reader.Fail("unknown transaction tag %d", tag)
		}
	}
	data := reader.ReadBytes(TransferSize)
	if data == nil {
		return Payment{}, nil
	}
	return decodePayment(data, reference), data[paymentSize:]
}

// getFieldsOffset returns the size of the tag and the reference of the first transaction in data.
func getFieldsOffset(format FormatVersion, data []byte) int {
	switch {
	case format == Format0 || len(data) == 0:
		return 0
	case transactionTag(data[0]) == referencedTransferTag:
		return 1 + referenceSize
	default:
		return 1
	}
}
