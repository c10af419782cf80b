package peers

import (
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/message"
)

// PeerReceipt is the Receipt with the highest vote sequence that Sender has sent.
type PeerReceipt struct {
	Sender  chain.ValidatorID
	Receipt message.Receipt
}

// NoteReceipt keeps receipt if it is of this epoch, and has the highest vote sequence of the member from.
func (v *View) NoteReceipt(from chain.ValidatorID, receipt message.Receipt) {
	_, isMember := v.roster.FindSlot(from)
	if sequence, isValid := receipt.ReadSequence(v.step.Epoch); isValid && isMember && sequence >= v.GetHeardSequence(from) {
		v.receipts[from] = receipt
	}
}

// GetReceipt returns the Receipt behind GetHeardSequence, or an invalid one if id has not been heard.
func (v *View) GetReceipt(id chain.ValidatorID) message.Receipt { return v.receipts[id] }

// GetHeardSequence returns the highest vote sequence heard from id, or 0.
func (v *View) GetHeardSequence(id chain.ValidatorID) (sequence uint64) {
	if receipt, found := v.receipts[id]; found {
		sequence, _ = receipt.ReadSequence(v.step.Epoch)
	}
	return sequence
}

// ListReceipts returns an entry for each slot. That of a member which has not been heard has an invalid Receipt.
func (v *View) ListReceipts() []PeerReceipt {
	receipts := make([]PeerReceipt, v.roster.SlotCount())
	for slot := range receipts {
		id := v.GetID(roster.Slot(slot))
		receipts[slot] = PeerReceipt{id, v.receipts[id]}
	}
	return receipts
}
