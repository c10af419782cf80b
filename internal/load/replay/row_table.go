package replay

import (
	"maps"
	"slices"
)

const rowsPerPage = 64

// rowTable holds rows by job ID. Its zero value is empty. The rows in flight have nearly consecutive IDs, so
// pages of them stay in the processor's cache, where a map of single rows misses it for each.
type rowTable struct {
	pages map[uint64]*rowPage
	count int
}

type rowPage struct {
	rows  [rowsPerPage]*trackedRow
	count int
}

// addRow needs a row that t lacks.
func (t *rowTable) addRow(row *trackedRow) {
	page := t.pages[row.jobID/rowsPerPage]
	if page == nil {
		if page = new(rowPage); t.pages == nil {
			t.pages = map[uint64]*rowPage{}
		}
		t.pages[row.jobID/rowsPerPage] = page
	}
	page.rows[row.jobID%rowsPerPage], page.count, t.count = row, page.count+1, t.count+1
}

// findRow returns nil if t lacks jobID.
func (t *rowTable) findRow(jobID uint64) *trackedRow {
	if page := t.pages[jobID/rowsPerPage]; page != nil {
		return page.rows[jobID%rowsPerPage]
	}
	return nil
}

// removeRow needs a jobID that t has.
func (t *rowTable) removeRow(jobID uint64) {
	page := t.pages[jobID/rowsPerPage]
	if page.rows[jobID%rowsPerPage], page.count, t.count = nil, page.count-1, t.count-1; page.count == 0 {
		delete(t.pages, jobID/rowsPerPage)
	}
}

// listRows returns the rows in schedule order.
func (t *rowTable) listRows() []*trackedRow {
	rows := make([]*trackedRow, 0, t.count)
	for _, pageIndex := range slices.Sorted(maps.Keys(t.pages)) {
		for _, row := range &t.pages[pageIndex].rows {
			if row != nil {
				rows = append(rows, row)
			}
		}
	}
	return rows
}
