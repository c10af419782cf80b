package replay

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/results"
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

// The file of a running load is what SIGKILL leaves. At this rate, a row is answered before the next is planned.
func TestFileOfASlowLoadIsIncompleteUntilTheRunEnds(t *testing.T) {
	t.Parallel()
	network, path := startFakeNetwork(t, 1, 100, 1_000_000), filepath.Join(t.TempDir(), "results.csv")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error, 1)
	network.runUntilCleanup(func(context.Context) {
		_, err := Run(ctx, network, Options{Rate: 0.7, Duration: time.Hour, ResultsPath: path})
		ended <- err
	})
	var rowCount, scheduledRowCount uint64
	readCounts := func() error {
		rowCount = 0
		return results.ScanFile(path, func(row results.Row) error {
			rowCount, scheduledRowCount = rowCount+1, row.ScheduledRowCount
			return nil
		})
	}
	require.Eventually(t, func() bool { return readCounts() == nil && rowCount > 0 }, time.Minute, 10*time.Millisecond)
	require.Less(t, rowCount, scheduledRowCount)
	cancel()
	require.NoError(t, <-ended)
	require.NoError(t, readCounts())
	require.Equal(t, scheduledRowCount, rowCount)
}
