package replay

import (
	"math"
	"sort"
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
	err = results.ScanFile(resultsPath, func(row results.Row) error {
		isPending := row.Status == results.Pending
		isAccepted := row.Status == results.Accepted && row.Kind != results.KindRetry
		scheduledAt, answeredAt := getRowOffsets(row, timeZero)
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

// FindLoadedWindows reports, for each window, whether a conflict-free transfer was scheduled in it.
// The windows must be in order of time, and must not overlap.
func FindLoadedWindows(resultsPath string, timeZero time.Time, windows []Window) ([]bool, error) {
	isLoaded := make([]bool, len(windows))
	return isLoaded, results.ScanFile(resultsPath, func(row results.Row) error {
		scheduledAt, _ := getRowOffsets(row, timeZero)
		index := sort.Search(len(windows), func(index int) bool { return windows[index].End > scheduledAt })
		if row.Kind == results.KindFree && index < len(windows) && windows[index].containsOffset(scheduledAt) {
			isLoaded[index] = true
		}
		return nil
	})
}

// FindSlowestTransfer returns the slowest conflict-free transfer that was scheduled in window, or the first that is
// pending, whose latency is the highest possible one. Without any, it returns the beginning of window.
func FindSlowestTransfer(resultsPath string, timeZero time.Time, window Window) (scheduledAt, latency time.Duration, err error) {
	scheduledAt = window.Begin
	err = results.ScanFile(resultsPath, func(row results.Row) error {
		rowScheduledAt, _ := getRowOffsets(row, timeZero)
		if row.Status == results.Pending {
			row.Latency = math.MaxInt64
		}
		if row.Kind == results.KindFree && window.containsOffset(rowScheduledAt) && (row.Latency > latency || row.Latency == latency && rowScheduledAt < scheduledAt) {
			scheduledAt, latency = rowScheduledAt, row.Latency
		}
		return nil
	})
	return scheduledAt, latency, err
}

func getRowOffsets(row results.Row, timeZero time.Time) (scheduledAt, answeredAt time.Duration) {
	getOffset := func(unixMs int64) time.Duration {
		return max(0, time.Duration(unixMs-timeZero.UnixMilli())*time.Millisecond)
	}
	if answeredAt = getOffset(row.AnsweredUnixMilli); row.Status == results.Pending {
		return getOffset(row.SentUnixMilli), answeredAt
	}
	return max(0, answeredAt-row.Latency), answeredAt
}
