package history

import (
	"errors"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
)

// maxGapPartBytes bounds one result of ReadGapPart.
const maxGapPartBytes = 32 << 20

// ReadGapPart returns the highest blocks of gap, which another history lacks, for FillGapPart. The
// result is empty if h has no intact block at gap.Last.
func (h *History) ReadGapPart(gap interval.Range) ([]byte, error) {
	encoded, err := h.ReadEncoded(nil, gap.Last, gap.First, maxGapPartBytes)
	if _, isDamaged := errors.AsType[*storage.DamageError](err); isDamaged || errors.Is(err, storage.ErrNotStored) {
		return nil, nil
	}
	return encoded, err
}

// FindIntactHeight returns the greatest height up to maxHeight whose block is intact, or 0. It salvages the damaged segments on the way.
func (h *History) FindIntactHeight(maxHeight uint64) (height uint64, err error) {
	for ; ; maxHeight = height - 1 {
		height = 0
		for _, stored := range h.ListRanges() {
			if stored.First <= maxHeight {
				height = min(stored.Last, maxHeight)
			}
		}
		if height == 0 {
			return 0, nil
		}
		_, err = h.ReadBlock(height)
		if _, isDamaged := errors.AsType[*storage.DamageError](err); !isDamaged {
			return height, err
		}
		if err := h.Sync(); err != nil {
			return 0, err
		}
	}
}

// FillGapPart stores a result of ReadGapPart, and returns ListBackfillRanges. It ignores blocks that are no
// ancestors of the stored block above them, such as those that a recovery has dropped.
func (h *History) FillGapPart(encoded []byte) (gaps []interval.Range, err error) {
	blocks, err := DecodeBlocks(encoded)
	if err != nil || len(blocks) == 0 {
		return h.ListBackfillRanges(), err
	}
	child, _, err := h.ReadHeader(blocks[0].Height + 1)
	if err == nil && child.Parent == blocks[0].ID {
		if err = h.withdrawConfirmations(blocks); err == nil {
			err = h.BackfillFrom(child.Parent, blocks)
		}
	}
	return h.ListBackfillRanges(), err
}

// CopyIntoGaps fills the gaps of one history down to minHeight from another, as far as that has their blocks.
// readPart calls ReadGapPart on the source, and fillPart calls FillGapPart on the target.
func CopyIntoGaps(minHeight uint64, readPart func(interval.Range) ([]byte, error), fillPart func([]byte) ([]interval.Range, error)) error {
	gaps, err := fillPart(nil)
	for maxHeight := interval.All.Last; err == nil && len(gaps) > 0 && gaps[0].Last >= minHeight; {
		gap := interval.Range{First: max(gaps[0].First, minHeight), Last: gaps[0].Last}
		if gaps = gaps[1:]; gap.Last > maxHeight {
			continue
		}
		maxHeight = gap.Last - 1
		var encoded []byte
		if encoded, err = readPart(gap); len(encoded) > 0 {
			gaps, err = fillPart(encoded)
		}
	}
	return err
}
