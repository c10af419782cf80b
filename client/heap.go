package client

import "time"

// heapArity children share one cache line.
const heapArity = 4

// submissionHeap is a min-heap. A submission is in at most one. Unlike container/heap, it compares
// keys without reading the submissions, which are not in the cache when a backlog has hundreds of thousands.
type submissionHeap []heapItem

type heapItem struct {
	key   time.Duration
	entry *submission
}

// insert moves entry from its current heap, if any, to h.
func (h *submissionHeap) insert(entry *submission, key time.Duration) {
	entry.leaveHeap()
	entry.heap, *h = h, append(*h, heapItem{})
	h.fillVacancy(len(*h)-1, heapItem{key, entry})
}

// peekUpTo returns the first entry if its key is at most limit, and otherwise nil.
func (h submissionHeap) peekUpTo(limit time.Duration) *submission {
	if len(h) == 0 || h[0].key > limit {
		return nil
	}
	return h[0].entry
}

func (s *submission) leaveHeap() {
	if s.heap == nil {
		return
	}
	h, lastIndex := s.heap, len(*s.heap)-1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h, s.heap = heapItem{}, (*h)[:lastIndex], nil
	if s.heapIndex < lastIndex {
		h.fillVacancy(s.heapIndex, last)
	}
}

// fillVacancy moves the vacancy at index up or down until item belongs there, and stores item.
func (h submissionHeap) fillVacancy(index int, item heapItem) {
	for parent := (index - 1) / heapArity; index > 0 && item.key < h[parent].key; parent = (index - 1) / heapArity {
		h.storeItem(index, h[parent])
		index = parent
	}
	for first := heapArity*index + 1; first < len(h); first = heapArity*index + 1 {
		least := first
		for child := first + 1; child < min(first+heapArity, len(h)); child++ {
			if h[child].key < h[least].key {
				least = child
			}
		}
		if h[least].key >= item.key {
			break
		}
		h.storeItem(index, h[least])
		index = least
	}
	h.storeItem(index, item)
}

func (h submissionHeap) storeItem(index int, item heapItem) {
	h[index], item.entry.heapIndex = item, index
}
