package history

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
)

// EncodeBlocks returns the input of DecodeBlocks.
func EncodeBlocks(blocks []chain.ExecutedBlock) (encoded []byte) {
	for _, block := range blocks {
		encoded = appendExecuted(encoded, block)
	}
	return encoded
}

// ReadHighestRun returns, for DecodeBlocks, the highest intact block of heights in a node's history files and those
// just below it, in descending order and up to about maxBytes. The result is empty if there is no such block.
// The caller must check the blocks' ancestry. ReadHighestRun takes no lock and writes nothing.
func ReadHighestRun(ctx context.Context, dataDirectory string, heights interval.Range, maxBytes int) (encoded []byte, err error) {
	segments, err := listSegmentFiles(dataDirectory)
	stores, storesErr := openRecordedStores(ctx, filepath.Join(dataDirectory, storage.HistoryDirectoryName))
	if storesErr == nil { // Otherwise the set is empty, and only the stubs are unreadable.
		defer stores.cancel()
	}
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(b.startHeight, a.startHeight) })
	var runHeight uint64
	for _, stored := range segments {
		if possible := stored.getMaxRange(); possible.First > heights.Last || min(possible.Last, heights.Last) < max(heights.First, runHeight+1) {
			continue
		}
		// A file that is damaged, or that its node has just sealed or pruned, holds no block for this call.
		_ = stored.useReadOnly(func() error {
			if run, height := stored.readHighestRun(&stores, heights, runHeight, maxBytes); len(run) > 0 {
				encoded, runHeight = run, height
			}
			return nil
		})
	}
	return encoded, cmp.Or(err, context.Cause(ctx))
}

// readHighestRun is ReadHighestRun for one segment, and a run that begins above minHeight. It also returns that height.
func (s *segment) readHighestRun(stores *storeSet, heights interval.Range, minHeight uint64, maxBytes int) (encoded []byte, runHeight uint64) {
	if len(s.offsets) < 2 {
		return nil, 0
	}
	stored := s.getRange()
	if first, last := max(stored.First, heights.First), min(stored.Last, heights.Last); s.isStub() {
		if first <= last && last > minHeight {
			encoded, _ = stores.readEncoded(s, s.getOrdinal(first), s.getOrdinal(last))
		}
		return encoded, last
	}
	for height := min(stored.Last, heights.Last); height >= max(stored.First, heights.First, 1) && len(encoded) < maxBytes && max(height, runHeight) > minHeight; height-- {
		if extended, err := s.appendPayload(encoded, s.getOrdinal(height)); err == nil {
			encoded, runHeight = extended, max(runHeight, height)
		} else if runHeight > 0 {
			break
		}
	}
	return encoded, runHeight
}
