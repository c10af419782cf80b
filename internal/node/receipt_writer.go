package node

import (
	"context"
	"encoding/binary"
	"log/slog"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/wal"
)

const (
	// The pause between writes is superviseInterval, and as much again for every receiptsPerInterval members.
	receiptsPerInterval = 100
	receiptSyncInterval = 5 * time.Second
	// A store.ReceiptRecord is sender(8), then the receipt.
	receiptOffset = 8
)

// receiptWriter stores the engine's evidence of its peers' votes, so that the node exposes their old disks after its
// own restart too. The node's own votes do not depend on that file, so its errors are only logged.
type receiptWriter struct {
	storage *store.Store
	runner  *engineRunner
	logger  *slog.Logger
	// hasFailed says that the last write failed, and that this was logged.
	hasFailed bool
}

func (w *receiptWriter) readReceipts() (receipts []engine.PeerReceipt) {
	records, err := w.storage.Log.ReadReceipts()
	if err != nil {
		w.logger.Warn("cannot read the receipts of peers' votes", "error", err)
	}
	for _, record := range records {
		sender := chain.ValidatorID(binary.BigEndian.Uint64(record[:]))
		receipts = append(receipts, engine.PeerReceipt{Sender: sender, Receipt: message.NewReceipt(record[receiptOffset:])})
	}
	return receipts
}

func (w *receiptWriter) run(ctx context.Context) error {
	var syncedAt time.Time
	for memberCount := 0; w.runner.network.Sleep(ctx, superviseInterval*time.Duration(1+memberCount/receiptsPerInterval)); {
		mustSync := time.Since(syncedAt) >= receiptSyncInterval
		if memberCount = w.writeReceipts(mustSync); mustSync {
			syncedAt = time.Now()
		}
	}
	return nil
}

func (w *receiptWriter) writeReceipts(mustSync bool) (receiptCount int) {
	var receipts []engine.PeerReceipt
	w.runner.inspect(func(e *engine.Engine, _ time.Duration) { receipts = e.ListReceipts() })
	records := make([]wal.ReceiptRecord, len(receipts))
	for index, listed := range receipts {
		binary.BigEndian.PutUint64(records[index][:], uint64(listed.Sender))
		copy(records[index][receiptOffset:], listed.Receipt[:])
	}
	err := w.storage.Log.WriteReceipts(records, mustSync)
	if err != nil && !w.hasFailed {
		w.logger.Warn("cannot store the receipts of peers' votes", "error", err)
	}
	w.hasFailed = err != nil
	return len(records)
}
