package storedstate

import (
	"encoding/binary"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/wal"
)

// A wal.ReceiptRecord is sender(8), then the receipt.
const receiptOffset = 8

// ReadReceipts returns the intact receipts of WriteReceipts, also with an error.
func ReadReceipts(source *store.Store) (receipts []engine.PeerReceipt, err error) {
	records, err := source.Log.ReadReceipts()
	for _, record := range records {
		sender := chain.ValidatorID(binary.BigEndian.Uint64(record[:]))
		receipts = append(receipts, engine.PeerReceipt{Sender: sender, Receipt: message.NewReceipt(record[receiptOffset:])})
	}
	return receipts, err
}

// WriteReceipts encodes receipts for wal.Log.WriteReceipts.
func WriteReceipts(target *store.Store, receipts []engine.PeerReceipt, mustSync bool) error {
	records := make([]wal.ReceiptRecord, len(receipts))
	for index, listed := range receipts {
		binary.BigEndian.PutUint64(records[index][:], uint64(listed.Sender))
		copy(records[index][receiptOffset:], listed.Receipt[:])
	}
	return target.Log.WriteReceipts(records, mustSync)
}
