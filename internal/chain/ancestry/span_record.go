package ancestry

import (
	"slices"

	"rowena.example/snownet/internal/chain"
)

// RecordSpans returns a with those hashes of record that it lacks, or a itself if that changes nothing.
// It never replaces a hash, and ignores those of another base, or that name no base span.
func (a *Accumulator) RecordSpans(record *chain.SpanRecord) *Accumulator {
	if record.BaseID != a.base.BlockID || record.FirstHeight == 0 || record.FirstHeight > a.base.Height || (record.FirstHeight-1)%a.spanLength != 0 {
		return a
	}
	result, firstIndex := a, int((record.FirstHeight-1)/a.spanLength)
	for offset, hash := range record.Hashes[:min(len(record.Hashes), len(a.baseHashes)-firstIndex)] {
		if hash.IsZero() || !a.baseHashes[firstIndex+offset].IsZero() {
			continue
		}
		if result == a {
			result = new(*a)
			result.baseHashes = slices.Clone(a.baseHashes)
		}
		result.baseHashes[firstIndex+offset] = hash
	}
	return result
}

// ListUnrecordedSpans returns the base spans that have no hash, in ascending order.
func (a *Accumulator) ListUnrecordedSpans() (spans []Span) {
	for index, hash := range a.baseHashes {
		if hash.IsZero() {
			spans = append(spans, a.GetSpan(uint64(index)*a.spanLength+1))
		}
	}
	return spans
}
