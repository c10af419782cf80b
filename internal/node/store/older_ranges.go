package store

import (
	"cmp"
	"slices"
)

// ListOlderRanges returns the heights in the readable history files of a node, in any order, without the
// files that hold its newest skippedBytes. It takes no lock and writes nothing.
func ListOlderRanges(dataDirectory string, skippedBytes int64) (ranges []Range, err error) {
	segments, err := listSegmentFiles(dataDirectory)
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(b.startHeight, a.startHeight) })
	for _, stored := range segments {
		// A running node may have pruned the file since.
		_ = stored.useReadOnly(func() error {
			if skippedBytes <= 0 && len(stored.offsets) > 1 {
				ranges = append(ranges, stored.getRange())
			}
			size, err := stored.file.GetSize()
			skippedBytes -= size
			return err
		})
	}
	return ranges, err
}
