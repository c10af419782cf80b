package sim

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
)

// disk is what survives a crash: the validator's key, its log and its newest snapshot.
type disk struct {
	id chain.ValidatorID
	// records[:syncedCount] are durable.
	records     []chain.Record
	syncedCount int
	// acceptedHeight is the greatest height of a durable AcceptRecord or snapshot.
	acceptedHeight uint64
	// isUnverified is the stored result of Engine.IsDiskUnverified.
	isUnverified bool
	receipts     receiptFile

	snapshot *execution.State
}

func (d *disk) clone() *disk {
	copied := *d
	copied.records = slices.Clone(d.records[:d.syncedCount])
	copied.receipts.written = d.receipts.synced
	return &copied
}

// truncate returns a copy of the disk whose log ends after recordCount records.
func (d *disk) truncate(recordCount int) *disk {
	truncated := &disk{id: d.id, records: slices.Clone(d.records[:recordCount]), snapshot: d.snapshot}
	if d.snapshot != nil {
		truncated.acceptedHeight = d.snapshot.Height
	}
	truncated.syncRecords(recordCount)
	return truncated
}

// syncRecords makes the next count records durable, and returns them.
func (d *disk) syncRecords(count int) []chain.Record {
	synced := d.records[d.syncedCount:][:count]
	d.syncedCount += count
	for _, record := range synced {
		if record.Kind == chain.AcceptRecord {
			d.acceptedHeight = max(d.acceptedHeight, record.Height)
		}
	}
	return synced
}

// storeSnapshot keeps snapshot and prunes the start of the log that it covers, but never the last record.
func (d *disk) storeSnapshot(snapshot *execution.State) {
	if d.snapshot != nil && d.snapshot.Height >= snapshot.Height {
		return
	}
	d.snapshot, d.acceptedHeight = snapshot, max(d.acceptedHeight, snapshot.Height)
	for d.syncedCount > 1 && d.records[0].Height <= snapshot.Height {
		d.records, d.syncedCount = d.records[1:], d.syncedCount-1
	}
}
