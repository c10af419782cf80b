package mempool

import "time"

// heapItem is an Entry with its sort key.
type heapItem struct {
	*Entry
	majorKey uint64
	minorKey time.Duration
}

func (a heapItem) precedes(b heapItem) bool {
	return a.majorKey < b.majorKey || a.majorKey == b.majorKey && a.minorKey < b.minorKey
}

// entryHeap is a binary min-heap. container/heap would allocate for each push and each pop.
type entryHeap []heapItem

func (h *entryHeap) push(item heapItem) {
	*h = append(*h, item)
	items, index := *h, len(*h)-1
	for ; index > 0 && item.precedes(items[(index-1)/2]); index = (index - 1) / 2 {
		items[index] = items[(index-1)/2]
	}
	items[index] = item
}

func (h *entryHeap) pop() *Entry {
	items, last := *h, len(*h)-1
	first, moved, index := items[0].Entry, items[last], 0
	for child := 1; child < last; child = 2*index + 1 {
		if child+1 < last && items[child+1].precedes(items[child]) {
			child++
		}
		if !items[child].precedes(moved) {
			break
		}
		items[index], index = items[child], child
	}
	items[index] = moved
	items[last], *h = heapItem{}, items[:last]
	return first
}
