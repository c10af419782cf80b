package replay

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowTableAgreesWithAMap(t *testing.T) {
	var table rowTable
	expected, random := map[uint64]*trackedRow{}, rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		jobID := random.Uint64N(5 * rowsPerPage)
		if require.Same(t, expected[jobID], table.findRow(jobID)); expected[jobID] == nil {
			expected[jobID] = &trackedRow{jobID: jobID}
			table.addRow(expected[jobID])
		} else {
			delete(expected, jobID)
			table.removeRow(jobID)
		}
		require.Len(t, expected, table.count)
	}
	var jobIDs []uint64
	for _, row := range table.listRows() {
		jobIDs = append(jobIDs, row.jobID)
		table.removeRow(row.jobID)
	}
	require.Equal(t, slices.Sorted(maps.Keys(expected)), jobIDs)
	require.Empty(t, table.pages)
}
