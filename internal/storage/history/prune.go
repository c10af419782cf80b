package history

import (
	"errors"
	"io/fs"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
)

// ListExpiredRanges returns the stored heights beyond the retention limit, in ascending order.
func (h *History) ListExpiredRanges() []interval.Range {
	var ranges []interval.Range
	for _, expired := range h.listExpiredSegments() {
		ranges = append(ranges, expired.getRange())
	}
	return interval.Merge(ranges)
}

// Prune removes the expired segments whose heights are all in archived or copied. Until the next call,
// maintenance also prunes the segments within archived as they expire. copied holds for this call only.
func (h *History) Prune(archived, copied []interval.Range) error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	h.prunableRanges = interval.Merge(archived)
	err := h.pruneSegments(interval.Merge(archived, copied))
	if errors.Is(err, storage.ErrSyncFailed) {
		h.syncFailed.Store(&err)
	}
	return err
}

// listExpiredSegments returns the oldest segments, without which the writable ones could fill up within
// the retention limit, but none above getPruneLimit, and none with a withheld block.
func (h *History) listExpiredSegments() []*segment {
	if h.isArchive.Load() {
		return nil
	}
	segments, pruneLimit := h.listSegments(), h.getPruneLimit()
	excessBytes := h.getHeadroom() - h.retentionBytes
	for _, segment := range segments {
		excessBytes += segment.getSize()
	}
	var expired []*segment
	for index := 0; excessBytes > 0 && index < len(segments)-1 && segments[index].getProvenRange().Last <= pruneLimit; index++ {
		if !segments[index].hasWithheld() {
			expired, excessBytes = append(expired, segments[index]), excessBytes-segments[index].getSize()
		}
	}
	return expired
}

// pruneSegments removes the expired segments within prunable. The caller holds maintenanceMutex.
func (h *History) pruneSegments(prunable []interval.Range) error {
	for _, expired := range h.listExpiredSegments() {
		if len(interval.Subtract([]interval.Range{expired.getRange()}, prunable)) > 0 || h.isArchive.Load() {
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
