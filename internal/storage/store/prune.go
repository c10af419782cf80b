package store

import (
	"errors"
	"io/fs"
)

// AllHeights contains every height that a chain can reach. Its Last can be incremented without an overflow.
var AllHeights = Range{0, 1 << 62}

// ListExpiredRanges returns the stored heights beyond the retention limit, in ascending order.
func (h *History) ListExpiredRanges() []Range {
	var ranges []Range
	for _, expired := range h.listExpiredSegments() {
		ranges = append(ranges, expired.getRange())
	}
	return MergeRanges(ranges)
}

// Prune removes the expired segments whose heights are all in archived or copied. Until the next call,
// maintenance also prunes the segments within archived as they expire. copied holds for this call only.
func (h *History) Prune(archived, copied []Range) error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	h.prunableRanges = MergeRanges(archived)
	err := h.pruneSegments(MergeRanges(archived, copied))
	if errors.Is(err, ErrSyncFailed) {
		h.syncFailed.Store(&err)
	}
	return err
}

// listExpiredSegments returns the oldest segments, without which the writable ones could fill up within
// the retention limit, but none above getPruneLimit.
func (h *History) listExpiredSegments() []*segment {
	if h.isArchive.Load() {
		return nil
	}
	segments, pruneLimit := h.listSegments(), h.getPruneLimit()
	excessBytes := h.getHeadroom() - h.retentionBytes
	for _, segment := range segments {
		excessBytes += segment.getSize()
	}
	expiredCount := 0
	for ; excessBytes > 0 && expiredCount < len(segments)-1 && segments[expiredCount].getRange().Last <= pruneLimit; expiredCount++ {
		excessBytes -= segments[expiredCount].getSize()
	}
	return segments[:expiredCount]
}

// pruneSegments removes the expired segments within prunable. The caller holds maintenanceMutex.
func (h *History) pruneSegments(prunable []Range) error {
	for _, expired := range h.listExpiredSegments() {
		if len(SubtractRanges([]Range{expired.getRange()}, prunable)) > 0 || h.isArchive.Load() {
			continue
		}
		if err := h.files.Remove(expired.getPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		h.prunedHeight.Store(max(h.prunedHeight.Load(), expired.getRange().Last))
		if err := errors.Join(h.replaceSegment(expired), h.files.SyncDirectory(h.directory)); err != nil {
			return err
		}
	}
	return nil
}
