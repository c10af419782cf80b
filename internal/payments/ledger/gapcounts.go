package ledger

import "math/bits"

// gapCounts holds each account's number of gaps as the leaves of a complete binary tree. Node i has
// the children 2i and 2i+1 and holds their maximum, so the root, node 1, is the largest count.
type gapCounts struct{ nodes pagedArray[uint32] }

func newGapCounts(accountCount int) gapCounts {
	return gapCounts{newPagedArray[uint32](2 << bits.Len(uint(accountCount)))}
}

func (c *gapCounts) getFirstLeaf() int { return c.nodes.length / 2 }

func (c *gapCounts) getCount(account uint32) int {
	return int(c.nodes.getValue(c.getFirstLeaf() + int(account)))
}

func (c *gapCounts) setCount(account uint32, count int) {
	maximum := uint32(count)
	for node := c.getFirstLeaf() + int(account); node > 0 && c.nodes.getValue(node) != maximum; node /= 2 {
		*c.nodes.getWritable(node) = maximum
		maximum = max(maximum, c.nodes.getValue(node^1))
	}
}

// findLargestAccount returns the account with the most gaps; among equals, the highest index.
func (c *gapCounts) findLargestAccount() uint32 {
	node := 1
	for node < c.getFirstLeaf() {
		if node = 2*node + 1; c.nodes.getValue(node) != c.nodes.getValue(1) {
			node--
		}
	}
	return uint32(node - c.getFirstLeaf())
}
