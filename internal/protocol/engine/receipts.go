package engine

import (
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
)

// PeerReceipt is the evidence of a member's votes, which exposes an older disk of that member.
type PeerReceipt = peers.PeerReceipt

// ListReceipts returns what the driver stores for the next engine's AdoptReceipts. An index keeps its
// Sender for as long as that is a member.
func (e *Engine) ListReceipts() []PeerReceipt { return e.peers.ListReceipts() }

// AdoptReceipts takes an earlier engine's ListReceipts. Call it after Start, and before any input.
func (e *Engine) AdoptReceipts(receipts []PeerReceipt) {
	for _, stored := range receipts {
		e.peers.NoteReceipt(stored.Sender, stored.Receipt)
	}
}

// noteSequence keeps the receipt of payload only if that yields decodedSequence. Otherwise nodes that share
// another encoding would store receipts which dispute intact logs after their rollback.
func (e *Engine) noteSequence(from chain.ValidatorID, decodedSequence uint64, payload []byte) {
	receipt := message.NewReceipt(payload)
	if sequence, _ := receipt.ReadSequence(e.step.Epoch); sequence == decodedSequence {
		e.peers.NoteReceipt(from, receipt)
	}
}

// requestReceipt asks the peer for the evidence of its claim of lost votes.
func (e *Engine) requestReceipt(peer chain.ValidatorID) {
	if e.gates.NeedsReceipt(peer) {
		e.step.SendPacket(peer, message.KindReceiptRequest, message.ReceiptRequest{Stamp: e.step.NewStamp()}.AppendEncoded)
	}
}

// readProvenSequence takes an invalid receipt as one of no vote. A correct peer that has it claims none, since
// GetHeardSequence reads the same bytes.
func (e *Engine) readProvenSequence(receipt message.Receipt) uint64 {
	sequence, isValid := receipt.ReadSequence(e.step.Epoch)
	if !isValid {
		sequence = 0
	}
	return sequence
}

func (e *Engine) receiveReceipt(from chain.ValidatorID, reply message.ReceiptReply) {
	if askedAt, isOwn := e.step.GetStampTime(reply.Stamp); isOwn {
		e.gates.NoteReceipt(from, askedAt, e.readProvenSequence(reply.Receipt))
	}
}
