package replay

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"rowena.example/snownet/internal/load/results"
)

func TestWindowsTakeLatencyByScheduleAndThroughputByAnswer(t *testing.T) {
	path := filepath.Join(t.TempDir(), "results.csv")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	writer := results.NewWriter(file)
	for _, row := range []results.Row{
		{Status: results.Accepted, Height: 1, Kind: results.KindFree, Latency: 2500 * time.Millisecond, SentUnixMilli: 11_200, AnsweredUnixMilli: 12_600},
		{Status: results.Accepted, Height: 1, Kind: results.KindNonceConflict, Latency: 100 * time.Millisecond, SentUnixMilli: 10_100, AnsweredUnixMilli: 10_200},
		{Status: results.Pending, Kind: results.KindFree, SentUnixMilli: 11_000},
	} {
		err = errors.Join(err, writer.Write(row))
	}
	err = errors.Join(err, writer.Flush(), file.Close())
	summaries, acceptedBySecond, summarizeErr := SummarizeWindows(path, time.UnixMilli(10_000), []Window{{0, time.Second}, {time.Second, 3 * time.Second}})
	if err := errors.Join(err, summarizeErr); err != nil {
		t.Fatal(err)
	}
	if first := summaries[0]; first.LatencyMs.Count != 1 || *first.LatencyMs.Max != 2500 || first.AcceptedCount != 1 {
		t.Errorf("first window: %s and %d accepted, expected the late transfer's latency and the conflict's acceptance", first.LatencyMs, first.AcceptedCount)
	}
	if second := summaries[1]; second.LatencyMs.Count != 1 || second.LatencyMs.P50 != nil || second.AcceptedCount != 1 {
		t.Errorf("second window: %s and %d accepted, expected the pending transfer and the late acceptance", second.LatencyMs, second.AcceptedCount)
	}
	if !slices.Equal(acceptedBySecond, []uint64{1, 0, 1}) {
		t.Errorf("accepted by second %v, expected 1, 0, 1", acceptedBySecond)
	}
}
