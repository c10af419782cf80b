package replay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The two sides of a conflict are planned together, so a file that ends between them is provably incomplete.
func TestGeneratedLoadRecordsTheRowsPlannedSoFar(t *testing.T) {
	t.Parallel()
	_, rows := startFakeNetwork(t, 2, 100, 1_000_000).runLoad(t.Context(), Options{Rate: 100, Duration: 300 * time.Millisecond, DoubleSpend: 0.1})
	require.EqualValues(t, len(rows), rows[len(rows)-1].ScheduledRowCount)
	for index, row := range rows[:len(rows)-1] {
		require.Greater(t, row.ScheduledRowCount, uint64(index))
		if row.Group != 0 && row.Group == rows[index+1].Group {
			require.Greater(t, row.ScheduledRowCount, uint64(index+1))
		}
	}
}
