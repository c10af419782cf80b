package chain

import (
	"encoding/binary"

	"rowena.example/snownet/internal/chain/wire"
)

// MaxRecordedSpans makes a RecordSpans change fit in one datagram.
const MaxRecordedSpans = 32

// SpanRecord supplies the hashes of consecutive spans of Format0 blocks, which the state did not accumulate.
type SpanRecord struct {
	// BaseID is the last Format0 block of the chain from which the hashes were derived.
	BaseID Hash
	// FirstHeight is the first height of the lowest span.
	FirstHeight uint64
	// Hashes has 1 to MaxRecordedSpans elements, the lowest span first.
	Hashes []Hash
}

// appendEncoded appends baseID(32) firstHeight(8) count(4) hash(32)...
func (r *SpanRecord) appendEncoded(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, r.BaseID[:]...), r.FirstHeight)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(r.Hashes)))
	for _, hash := range r.Hashes {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

func readSpanRecord(reader *wire.Reader) *SpanRecord {
	record := &SpanRecord{BaseID: reader.ReadHash(), FirstHeight: reader.ReadUint64()}
	for range reader.ReadCount(len(Hash{})) {
		record.Hashes = append(record.Hashes, reader.ReadHash())
	}
	if count := len(record.Hashes); count == 0 || count > MaxRecordedSpans {
		reader.Fail("a span record has %d hashes, expected 1 to %d", count, MaxRecordedSpans)
	}
	return record
}
