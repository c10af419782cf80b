package sim

import (
	"time"

	"rowena.example/snownet/internal/protocol/engine"
)

// These equal the constants of the node's receiptWriter.
const (
	receiptsPerInterval = 100
	receiptSyncInterval = 5 * time.Second
)

// receiptFile has two results of Engine.ListReceipts: written survives a kill, and synced also a power loss.
type receiptFile struct{ written, synced []engine.PeerReceipt }

// receiptWriter is a process's schedule for its receiptFile.
type receiptWriter struct {
	// intervalCount counts the calls of supervise since the last write. The call at the start is not counted.
	intervalCount int
	syncedAt      time.Duration
}

// writeDueReceipts runs every superviseInterval. A frozen disk takes no write.
func (n *node) writeDueReceipts() {
	writer, file, now := &n.receiptWriter, &n.disk.receipts, n.machine.getTime()
	if writer.intervalCount++; writer.intervalCount <= len(file.written)/receiptsPerInterval || now < n.diskFrozenUntil {
		return
	}
	writer.intervalCount, file.written = 0, n.engine.ListReceipts()
	if now-writer.syncedAt >= receiptSyncInterval {
		writer.syncedAt, file.synced = now, file.written
	}
}

// revertUnsynced is a power loss, which leaves each entry old if drawIsReverted says so, and otherwise new.
func (f *receiptFile) revertUnsynced(drawIsReverted func() bool) {
	surviving := make([]engine.PeerReceipt, max(len(f.written), len(f.synced)))
	copy(surviving, f.synced)
	for index, receipt := range f.written {
		if !drawIsReverted() {
			surviving[index] = receipt
		}
	}
	*f = receiptFile{surviving, surviving}
}

// stop ends the engine as the driver does, which syncs the receipts.
func (n *node) stop() {
	receipts := n.engine.ListReceipts()
	n.disk.receipts = receiptFile{receipts, receipts}
	n.kill()
}
