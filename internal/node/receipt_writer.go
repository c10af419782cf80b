package node

import (
	"context"
	"log/slog"
	"time"

	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storedstate"
)

const (
	// The pause between writes is superviseInterval, and as much again for every receiptsPerInterval members.
	receiptsPerInterval = 100
	receiptSyncInterval = 5 * time.Second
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

func (w *receiptWriter) readReceipts() []engine.PeerReceipt {
	receipts, err := storedstate.ReadReceipts(w.storage)
	if err != nil {
		w.logger.Warn("cannot read the receipts of peers' votes", "error", err)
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
	err := storedstate.WriteReceipts(w.storage, receipts, mustSync)
	if err != nil && !w.hasFailed {
		w.logger.Warn("cannot store the receipts of peers' votes", "error", err)
	}
	w.hasFailed = err != nil
	return len(receipts)
}
