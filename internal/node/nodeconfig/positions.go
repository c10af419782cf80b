package nodeconfig

import (
	"cmp"
	"maps"
	"slices"
)

// maxEarlierPositions bounds the names that MergePositions keeps besides the added ones.
const maxEarlierPositions = 32

// Compare orders p and other by epoch, then by height.
func (p ChainPosition) Compare(other ChainPosition) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Height, other.Height))
}

// MergePositions returns the later position of each name in earlier or added, and modifies neither.
// Of the names that only earlier has, it keeps the latest maxEarlierPositions.
func MergePositions(earlier, added map[string]ChainPosition) map[string]ChainPosition {
	if len(added) == 0 {
		return earlier
	}
	merged := maps.Clone(added)
	for _, name := range slices.SortedFunc(maps.Keys(earlier), func(a, b string) int { return cmp.Or(earlier[b].Compare(earlier[a]), cmp.Compare(a, b)) }) {
		if position, isAdded := added[name]; isAdded && earlier[name].Compare(position) > 0 || !isAdded && len(merged) < len(added)+maxEarlierPositions {
			merged[name] = earlier[name]
		}
	}
	return merged
}
