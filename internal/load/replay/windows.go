package replay

import (
	"time"

	"rowena.example/snownet/internal/load/results"
)

// Window is the half-open interval from Begin to End, counted from time zero.
type Window struct{ Begin, End time.Duration }

func (w Window) containsOffset(offset time.Duration) bool { return offset >= w.Begin && offset < w.End }

// WindowSummary describes one Window of a results file.
type WindowSummary struct {
	// LatencyMs covers the conflict-free transfers that were scheduled in the window.
	LatencyMs Latency
	// AcceptedCount counts the acceptances that arrived in the window.
	AcceptedCount uint64
}

// SummarizeWindows reads a results file once. It returns a summary for each window, and the number
// of acceptances that arrived in each second from timeZero. Windows may overlap.
func SummarizeWindows(resultsPath string, timeZero time.Time, windows []Window) (summaries []WindowSummary, acceptedBySecond []uint64, err error) {
	summaries = make([]WindowSummary, len(windows))
	histograms := make([]latencyHistogram, len(windows))
	for index := range histograms {
		histograms[index] = newLatencyHistogram()
	}
	getOffset := func(unixMs int64) time.Duration { return time.Duration(unixMs-timeZero.UnixMilli()) * time.Millisecond }
	err = results.ScanFile(resultsPath, func(row results.Row) error {
		isPending := row.Status == results.Pending
		isAccepted := row.Status == results.Accepted && row.Kind != results.KindRetry
		answeredAt := max(0, getOffset(row.AnsweredUnixMilli))
		scheduledAt := max(0, answeredAt-row.Latency)
		if isPending {
			scheduledAt = max(0, getOffset(row.SentUnixMilli))
		}
		if isAccepted {
			second := int(answeredAt / time.Second)
			acceptedBySecond = append(acceptedBySecond, make([]uint64, max(0, second+1-len(acceptedBySecond)))...)
			acceptedBySecond[second]++
		}
		for index, window := range windows {
			if row.Kind == results.KindFree && window.containsOffset(scheduledAt) {
				histograms[index].record(row.Latency, isPending)
			}
			if isAccepted && window.containsOffset(answeredAt) {
				summaries[index].AcceptedCount++
			}
		}
		return nil
	})
	for index := range summaries {
		summaries[index].LatencyMs = histograms[index].summarize()
	}
	return summaries, acceptedBySecond, err
}
