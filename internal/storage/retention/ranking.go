package retention

import (
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

// rankSpan is the number of consecutive heights with one ranking. It exceeds a segment at the reference
// load, since a node keeps every segment that overlaps a span of its own.
const rankSpan = 1024

func computeScore(name string, height uint64) uint64 {
	return rand.NewPCG(height/rankSpan, uint64(crc32.ChecksumIEEE([]byte(name)))).Uint64()
}

func compareRanks(nameA, nameB string, height uint64) int {
	return cmp.Or(cmp.Compare(computeScore(nameA, height), computeScore(nameB, height)), cmp.Compare(nameA, nameB))
}

// RankHolders returns nodes in the order in which they keep the block at height while no archive has
// it. The order of two names is the same on every node, and must be so in every release.
func RankHolders(nodes []chain.Validator, height uint64) []chain.Validator {
	return slices.SortedFunc(slices.Values(nodes), func(a, b chain.Validator) int { return compareRanks(a.Name, b.Name, height) })
}

// SplitSpans divides ranges into parts that have one ranking each.
func SplitSpans(ranges []interval.Range) (spans []interval.Range) {
	for _, rest := range ranges {
		for rest.First <= rest.Last {
			next := (rest.First/rankSpan + 1) * rankSpan
			spans, rest.First = append(spans, interval.Range{First: rest.First, Last: min(rest.Last, next-1)}), next
		}
	}
	return spans
}

// CopyCounter holds, at each index, the heights that have at least that many copies.
type CopyCounter [][]interval.Range

// NewCopyCounter returns a counter of up to requiredCount copies of span.
func NewCopyCounter(span interval.Range, requiredCount int) CopyCounter {
	counter := make(CopyCounter, requiredCount+1)
	counter[0] = []interval.Range{span}
	return counter
}

// AddCopy counts one holder of held.
func (c CopyCounter) AddCopy(held []interval.Range) {
	for count := len(c) - 1; count > 0; count-- {
		c[count] = interval.Merge(c[count], interval.Intersect(c[count-1], held))
	}
}

// ListUnderReplicated returns the heights with fewer copies than required.
func (c CopyCounter) ListUnderReplicated() []interval.Range {
	return interval.Subtract(c[0], c[len(c)-1])
}
