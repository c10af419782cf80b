package trace

import (
	"cmp"
	"container/heap"
	"fmt"
	"time"
)

// maxReorderedRows caps rowSorter at about 200 MB, plus the names. A trace that needs more is refused by Open.
const maxReorderedRows = 2_000_000

var errTooDisordered = fmt.Errorf("more than %d rows are out of order; sort the file by time", maxReorderedRows)

// rowSorter sorts a stream in which no row's time precedes an earlier row's by more than maxDisorder.
type rowSorter struct {
	maxDisorder time.Duration
	emit        func(Row) error
	latestTime  time.Duration
	rows        rowHeap
}

func (s *rowSorter) pushRow(row Row) error {
	if s.maxDisorder == 0 {
		return s.emit(row)
	}
	if len(s.rows) == maxReorderedRows {
		return errTooDisordered
	}
	heap.Push(&s.rows, row)
	s.latestTime = max(s.latestTime, row.Time)
	return s.emitThrough(s.latestTime - s.maxDisorder)
}

func (s *rowSorter) emitThrough(limit time.Duration) error {
	for len(s.rows) > 0 && s.rows[0].Time <= limit {
		if err := s.emit(heap.Pop(&s.rows).(Row)); err != nil {
			return err
		}
	}
	return nil
}

type rowHeap []Row

func (h rowHeap) Len() int      { return len(h) }
func (h rowHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h rowHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].Time, h[j].Time), cmp.Compare(h[i].Index, h[j].Index)) < 0
}
func (h *rowHeap) Push(row any) { *h = append(*h, row.(Row)) }
func (h *rowHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
