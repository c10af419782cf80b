package ledger

import "slices"

// pageLength makes a page of accounts 4 KiB.
const pageLength = 256

// pagedArray is a fixed-length array whose clones share each page until one of them writes to it.
// A snapshot's copying is thus spread over the following blocks, instead of delaying one.
type pagedArray[T any] struct {
	length  int
	pages   []*[pageLength]T
	isOwned []bool
}

// newPagedArray returns length zero values, which share one page.
func newPagedArray[T any](length int) pagedArray[T] {
	pages := slices.Repeat([]*[pageLength]T{{}}, (length+pageLength-1)/pageLength)
	return pagedArray[T]{length: length, pages: pages, isOwned: make([]bool, len(pages))}
}

func (a *pagedArray[T]) getValue(index int) T { return a.pages[index/pageLength][index%pageLength] }

// getWritable returns a pointer that is valid until the next clone.
func (a *pagedArray[T]) getWritable(index int) *T {
	pageIndex := index / pageLength
	if !a.isOwned[pageIndex] {
		page := *a.pages[pageIndex]
		a.pages[pageIndex], a.isOwned[pageIndex] = &page, true
	}
	return &a.pages[pageIndex][index%pageLength]
}

// clone may run concurrently with getValue, but not with another clone.
func (a *pagedArray[T]) clone() pagedArray[T] {
	clear(a.isOwned)
	return pagedArray[T]{length: a.length, pages: slices.Clone(a.pages), isOwned: make([]bool, len(a.pages))}
}
