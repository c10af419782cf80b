package chain

import (
	"encoding/binary"
	"slices"

	"rowena.example/snownet/internal/chain/wire"
)

const (
	// VerdictSize is the encoded size of a Verdict.
	VerdictSize = 8 + len(Verdict{}.Tag)
	// MaxBatchVerdicts is the most verdicts on one Batch or Part.
	MaxBatchVerdicts = 16
	// maxPartBytes bounds the parts of one block without their skipped transfers.
	maxPartBytes = 256 << 10
	minPartSize  = 4 + 1 + 4
)

// Verdict states that a validator on Machine has verified every signature of one batch. Package verdict computes
// Tag. No rule of the chain reads a verdict, so a wrong or missing one never makes a block invalid.
type Verdict struct {
	Machine uint64
	Tag     [16]byte
}

// Batch is transfers that travel together from a collector into a block, so that Verdicts stay true of them.
type Batch struct {
	Transfers []Transfer
	Verdicts  []Verdict
}

// Part describes the next Count transfers of a block, which with Skipped were one Batch.
type Part struct {
	Count int
	// Skipped are the batch's transfers that the block does not execute, and SkippedIndexes their rising indexes
	// in the batch. They are only an input of the verdicts.
	Skipped        []Transfer
	SkippedIndexes []int
	Verdicts       []Verdict
}

// PartList collects the parts of a new block. Its zero value is empty.
type PartList struct {
	parts []Part
	// plainCount transfers without verdicts follow parts.
	plainCount, byteCount int
}

// Add records that the block's next transfers are those of batch, except the ones at the rising skippedIndexes.
func (l *PartList) Add(batch Batch, skippedIndexes []int) {
	part := Part{Count: len(batch.Transfers) - len(skippedIndexes), Verdicts: batch.Verdicts}
	size := 2*minPartSize + len(batch.Verdicts)*VerdictSize
	if len(batch.Verdicts) == 0 || part.Count == 0 || l.byteCount+size > maxPartBytes {
		l.plainCount += part.Count
		return
	}
	for _, index := range skippedIndexes {
		part.Skipped, part.SkippedIndexes = append(part.Skipped, batch.Transfers[index]), append(part.SkippedIndexes, index)
	}
	if l.plainCount > 0 {
		l.parts = append(l.parts, Part{Count: l.plainCount})
	}
	l.parts, l.plainCount, l.byteCount = append(l.parts, part), 0, l.byteCount+size
}

// List returns the parts for NewBlock, or nil if no batch has verdicts.
func (l *PartList) List() []Part { return l.parts }

// AppendVerdicts appends count(1) and, for each of at most MaxBatchVerdicts verdicts, machine(8) tag(16).
func AppendVerdicts(buffer []byte, verdicts []Verdict) []byte {
	verdicts = verdicts[:min(len(verdicts), MaxBatchVerdicts)]
	buffer = append(buffer, byte(len(verdicts)))
	for _, verdict := range verdicts {
		buffer = append(binary.BigEndian.AppendUint64(buffer, verdict.Machine), verdict.Tag[:]...)
	}
	return buffer
}

// ReadVerdicts reads what AppendVerdicts wrote.
func ReadVerdicts(reader *wire.Reader) []Verdict {
	count := int(reader.ReadUint8())
	if count > MaxBatchVerdicts {
		reader.Fail("%d verdicts exceed the limit of %d", count, MaxBatchVerdicts)
		return nil
	}
	verdicts := slices.Grow([]Verdict(nil), count)[:count]
	for i := range verdicts {
		verdicts[i].Machine = reader.ReadUint64()
		copy(verdicts[i].Tag[:], reader.ReadBytes(len(verdicts[i].Tag)))
	}
	return verdicts
}

// AppendParts appends a four-byte count and, for each part, its count(4), its verdicts, its skipped transfers, and
// index(2) for each of those.
func AppendParts(buffer []byte, parts []Part) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(parts)))
	for i := range parts {
		buffer = AppendVerdicts(binary.BigEndian.AppendUint32(buffer, uint32(parts[i].Count)), parts[i].Verdicts)
		buffer = AppendTransfers(buffer, parts[i].Skipped)
		for _, index := range parts[i].SkippedIndexes {
			buffer = binary.BigEndian.AppendUint16(buffer, uint16(index))
		}
	}
	return buffer
}

func getMaxPartsSize(parts []Part) (size int) {
	for i := range parts {
		size += minPartSize + len(parts[i].Verdicts)*VerdictSize + len(parts[i].Skipped)*(MaxTransferSize+2)
	}
	return 4 + size
}

// ReadParts reads what AppendParts wrote for a block of transferCount transfers.
func ReadParts(reader *wire.Reader, transferCount int) []Part {
	count := reader.ReadCount(minPartSize)
	if count > transferCount {
		reader.Fail("%d parts exceed the block's %d transfers", count, transferCount)
		return nil
	}
	parts := slices.Grow([]Part(nil), count)[:count]
	for i := range parts {
		part := &parts[i]
		if part.Count = int(reader.ReadUint32()); part.Count == 0 || part.Count > transferCount {
			reader.Fail("part %d has %d transfers, expected 1 to %d", i, part.Count, transferCount)
			return nil
		}
		transferCount -= part.Count
		part.Verdicts = ReadVerdicts(reader)
		if skipped := ReadTransfers(reader); len(skipped) > 0 {
			part.Skipped, part.SkippedIndexes = skipped, make([]int, len(skipped))
		}
		for position := range part.SkippedIndexes {
			index := int(reader.ReadUint16())
			if position > 0 && index <= part.SkippedIndexes[position-1] || index > part.Count+position {
				reader.Fail("part %d skips index %d, which is out of order or beyond its batch", i, index)
			}
			part.SkippedIndexes[position] = index
		}
	}
	return parts
}
