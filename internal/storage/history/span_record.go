package history

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
)

// DeriveSpanRecord returns the hashes of the highest run of unrecorded base spans whose IDs the parent links
// from the base prove, or nil if there is none.
//
// A recorded hash is final, so a span with a missing or withheld block is left to a node that has them all,
// unless it overlaps adopted. The operator vouches for the stored blocks at those heights.
func (h *History) DeriveSpanRecord(adopted []interval.Range) *chain.SpanRecord {
	accumulator, proven := h.accumulator.Load(), h.ListRanges()
	record := &chain.SpanRecord{BaseID: accumulator.GetBase().BlockID}
	for _, span := range slices.Backward(accumulator.ListUnrecordedSpans()) {
		if len(record.Hashes) == chain.MaxRecordedSpans || len(record.Hashes) > 0 && span.Last+1 != record.FirstHeight {
			break
		}
		var ids ancestry.IDList
		if len(interval.Intersect(adopted, []interval.Range{{First: span.First, Last: span.Last}})) > 0 {
			ids = h.ListStoredIDs(span)
		} else if len(interval.Subtract([]interval.Range{{First: span.First, Last: span.Last}}, proven)) > 0 {
			continue
		} else if ids = h.ListProvenIDs(span); slices.Contains(ids, chain.Hash{}) {
			continue
		}
		// The list is stored first, since pruning or a backfill may make it impossible to derive again.
		if span.Hash = ids.ComputeHash(); h.HasIDList(span) || h.StoreIDList(span, ids) == nil {
			record.FirstHeight, record.Hashes = span.First, slices.Insert(record.Hashes, 0, span.Hash)
		}
	}
	if len(record.Hashes) == 0 {
		return nil
	}
	return record
}

// ListUnrecordedRanges returns the stored heights, proven or not, whose base span has no hash, in ascending order.
func (h *History) ListUnrecordedRanges() []interval.Range {
	var spans []interval.Range
	if accumulator := h.accumulator.Load(); accumulator != nil {
		for _, span := range accumulator.ListUnrecordedSpans() {
			spans = append(spans, interval.Range{First: span.First, Last: span.Last})
		}
	}
	return interval.Intersect(interval.Merge(spans), h.listStoredRanges())
}
