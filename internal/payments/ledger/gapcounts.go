package ledger

import (
	"maps"
	"slices"

	"github.com/tidwall/btree"
)

// gapCounts holds the number of gaps of each account that has any.
type gapCounts struct {
	counts map[uint32]uint32
	// large lists the accounts with at least largeGapCount gaps.
	large []uint32
	// ranked holds count<<32 | account for each of counts. It is nil until version 1 expires a gap at its total cap.
	ranked *btree.Set[uint64]
}

func (c *gapCounts) clone() gapCounts {
	clone := gapCounts{counts: maps.Clone(c.counts), large: slices.Clone(c.large)}
	if c.ranked != nil {
		clone.ranked = c.ranked.Copy()
	}
	return clone
}

func (c *gapCounts) getCount(account uint32) int { return int(c.counts[account]) }

func (c *gapCounts) setCount(account uint32, count int) {
	if index := slices.Index(c.large, account); index < 0 && count >= largeGapCount {
		c.large = append(c.large, account)
	} else if index >= 0 && count < largeGapCount {
		c.large = slices.Delete(c.large, index, index+1)
	}
	if c.ranked != nil {
		c.ranked.Delete(uint64(c.counts[account])<<32 | uint64(account))
		c.ranked.Insert(uint64(count)<<32 | uint64(account))
	}
	if count == 0 {
		delete(c.counts, account)
	} else {
		c.counts[account] = uint32(count)
	}
}

// findLargestAccount returns the account with the most gaps; among equals, the highest index. Some account must have a gap.
func (c *gapCounts) findLargestAccount() uint32 {
	if c.ranked == nil {
		c.ranked = new(btree.Set[uint64])
		for account, count := range c.counts {
			c.ranked.Insert(uint64(count)<<32 | uint64(account))
		}
	}
	largest, _ := c.ranked.Max()
	return uint32(largest)
}
