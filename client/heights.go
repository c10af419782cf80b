package client

import (
	"slices"
	"time"
)

// heightHistory remembers the median accepted height of a Pool's nodes for a short time. Unlike the
// maximum, the median never marks more than half of the nodes as behind.
type heightHistory struct {
	// samples holds the changes of the median, oldest first: at most one for each check within the delay.
	samples []heightSample
	// delayedMedian is the median as of the delay before the last call of recordHeights.
	delayedMedian uint64
}

type heightSample struct {
	time   time.Time
	height uint64
}

// recordHeights adds the lower median of heights, which it reorders, and updates delayedMedian.
func (h *heightHistory) recordHeights(heights []uint64, now time.Time, delay time.Duration) {
	if len(heights) > 0 {
		slices.Sort(heights)
		median := heights[(len(heights)-1)/2]
		if len(h.samples) == 0 || median != h.samples[len(h.samples)-1].height {
			h.samples = append(h.samples, heightSample{now, median})
		}
	}
	for len(h.samples) > 0 && now.Sub(h.samples[0].time) >= delay {
		h.delayedMedian, h.samples = h.samples[0].height, h.samples[1:]
	}
}
