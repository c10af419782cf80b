package message

import "rowena.example/snownet/internal/chain/wire"

// Receipt is the unparsed start of a peer's Query or Answer, which includes its Sequence. It stays correct
// in the memory and on the disk of a release that decodes or reports sequences wrongly.
type Receipt [HeaderSize + 3*8]byte

// NewReceipt returns the Receipt of the datagram payload.
func NewReceipt(payload []byte) (receipt Receipt) {
	copy(receipt[:], payload)
	return receipt
}

// ReadSequence returns the packet's Sequence, and whether the packet is a Query or an Answer of expectedEpoch.
func (r *Receipt) ReadSequence(expectedEpoch uint32) (sequence uint64, isValid bool) {
	reader := wire.NewReader(r[:])
	kind, epoch := ReadHeader(&reader)
	reader.ReadUint64() // Round
	querySequence, answerSequence := reader.ReadUint64(), reader.ReadUint64()
	isValid = reader.Finish() == nil && epoch == expectedEpoch
	if kind == KindQuery {
		return querySequence, isValid
	}
	return answerSequence, isValid && kind == KindAnswer
}

// ReceiptRequest asks for the Receipt behind the receiver's Answer.HeardSequence.
type ReceiptRequest struct{ Stamp uint64 }

// AppendEncoded appends the packet's body.
func (r ReceiptRequest) AppendEncoded(buffer []byte, _ int) []byte {
	return appendUint64s(buffer, r.Stamp)
}

// ReceiptReply answers the ReceiptRequest with the same Stamp.
type ReceiptReply struct {
	Stamp   uint64
	Receipt Receipt
}

// AppendEncoded appends the packet's body.
func (r ReceiptReply) AppendEncoded(buffer []byte, _ int) []byte {
	return append(appendUint64s(buffer, r.Stamp), r.Receipt[:]...)
}

// ReadReceiptReply reads what ReceiptReply.AppendEncoded wrote.
func ReadReceiptReply(reader *wire.Reader) ReceiptReply {
	return ReceiptReply{reader.ReadUint64(), NewReceipt(reader.ReadBytes(len(Receipt{})))}
}
