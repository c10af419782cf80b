package replay

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/results"
)

const (
	// unmeasured is a latency that does not exist, because the decision preceded the run.
	unmeasured time.Duration = -1
	// maxHistogramLatency clamps the percentiles, but not the maximum.
	maxHistogramLatency = 30 * 24 * time.Hour
	// maxListedViolations bounds the messages. All violations are counted.
	maxListedViolations = 10
)

// latencyHistogram holds latencies to three significant digits, in constant memory.
type latencyHistogram struct {
	microseconds *hdrhistogram.Histogram
	maximum      time.Duration
	pendingCount int64
}

func newLatencyHistogram() latencyHistogram {
	return latencyHistogram{microseconds: hdrhistogram.New(1, maxHistogramLatency.Microseconds(), 3)}
}

func (h *latencyHistogram) record(latency time.Duration, isPending bool) {
	if isPending {
		h.pendingCount++
		return
	}
	h.maximum = max(h.maximum, latency)
	_ = h.microseconds.RecordValue(min(max(latency, 0), maxHistogramLatency).Microseconds()) // The value is in range.
}

func (h *latencyHistogram) summarize() Latency {
	count := h.microseconds.TotalCount()
	return summarizeLatency(count, h.pendingCount, func(rank int64) time.Duration {
		if rank == count {
			return h.maximum
		}
		return min(h.maximum, time.Duration(h.microseconds.ValueAtQuantile(100*float64(rank)/float64(count)))*time.Microsecond)
	})
}

// summarizeLatency takes nearest-rank percentiles, with pending transfers ranked last. findLatency
// returns the answered latency at a rank from 1 to answeredCount.
func summarizeLatency(answeredCount, pendingCount int64, findLatency func(rank int64) time.Duration) Latency {
	count := answeredCount + pendingCount
	findPercentile := func(percent int64) *float64 {
		switch rank := (count*percent + 99) / 100; {
		case count == 0:
			return new(0.0)
		case rank > answeredCount:
			return nil
		default:
			return new(float64(findLatency(rank).Microseconds()) / 1000)
		}
	}
	return Latency{Count: count, P50: findPercentile(50), P99: findPercentile(99), Max: findPercentile(100)}
}

// openSecond is a second of the schedule that has rows in flight.
type openSecond struct {
	Second
	latencies        []time.Duration
	pendingFreeCount int64
}

// statistics accumulates a Summary.
type statistics struct {
	summary                                       Summary
	freeLatencies, conflictLatencies, lags, holds latencyHistogram
	// newlyAcceptedCount leaves out retries and earlier decisions.
	newlyAcceptedCount      uint64
	lastDueAt, lastAnswerAt time.Duration
	openSeconds             map[int64]*openSecond
}

func newStatistics() *statistics {
	return &statistics{
		freeLatencies: newLatencyHistogram(), conflictLatencies: newLatencyHistogram(), lags: newLatencyHistogram(),
		holds: newLatencyHistogram(), openSeconds: map[int64]*openSecond{},
	}
}

func (s *statistics) recordPlanned(dueAt time.Duration) {
	previous, current := int64(s.lastDueAt/time.Second), int64(dueAt/time.Second)
	s.lastDueAt = dueAt
	if s.openSeconds[current] == nil {
		s.openSeconds[current] = &openSecond{Second: Second{Second: current}}
		s.closeSecondIfEnded(previous)
	}
	s.openSeconds[current].Submitted++
	s.summary.Submitted++
}

func (s *statistics) recordSendLag(lag time.Duration) { s.lags.record(lag, false) }

func (s *statistics) recordViolation(row *trackedRow, format string, arguments ...any) {
	if s.summary.ViolationCount++; len(s.summary.Violations) < maxListedViolations {
		s.summary.Violations = append(s.summary.Violations, fmt.Sprintf("row %d: %s", row.Index, fmt.Sprintf(format, arguments...)))
	}
}

// recordRow counts a row that has ended. wasDecided means that its decision preceded the run.
func (s *statistics) recordRow(row *trackedRow, wasDecided bool) {
	second := s.openSeconds[int64(row.dueAt/time.Second)]
	second.countStatus(row.Status)
	s.summary.countStatus(row.Status)
	isPending := row.Status == results.Pending
	switch {
	case wasDecided:
		s.summary.AlreadyDecided++
	case row.Kind == results.KindRetry:
		s.summary.Retries++
	case row.Kind == results.KindFree:
		s.freeLatencies.record(row.Latency, isPending)
		if isPending {
			second.pendingFreeCount++
		} else {
			second.latencies = append(second.latencies, row.Latency)
		}
	case row.Group == 0 && row.Kind != results.KindOverdraft:
		s.conflictLatencies.record(row.Latency, isPending)
	}
	if isFromTrace := row.Expected.Outcome != ""; isFromTrace && row.Reason == client.ReasonInsufficientFunds {
		s.summary.Unfunded++
	}
	if row.Expected.Outcome == results.ExpectAccepted && row.Reason == client.ReasonInsufficientFunds && !wasDecided {
		s.summary.Reordered++
	}
	if row.Held > 0 {
		s.holds.record(row.Held, false)
	}
	if row.Status == results.Accepted && !wasDecided && row.Kind != results.KindRetry {
		s.newlyAcceptedCount++
	}
	s.closeSecondIfEnded(second.Second.Second)
}

// closeSecondIfEnded moves a second to the series once all its rows are planned and have ended.
func (s *statistics) closeSecondIfEnded(index int64) {
	second := s.openSeconds[index]
	if second == nil || index == int64(s.lastDueAt/time.Second) || second.getEndedCount() < second.Submitted {
		return
	}
	s.closeSecond(second)
}

func (s *statistics) closeSecond(second *openSecond) {
	slices.Sort(second.latencies)
	second.LatencyMs = summarizeLatency(int64(len(second.latencies)), second.pendingFreeCount,
		func(rank int64) time.Duration { return second.latencies[rank-1] })
	s.summary.Series = append(s.summary.Series, second.Second)
	delete(s.openSeconds, second.Second.Second)
}

// buildSummary completes the summary after every row has ended.
func (s *statistics) buildSummary(scheduleDuration time.Duration) *Summary {
	for _, second := range s.openSeconds {
		s.closeSecond(second)
	}
	summary := s.summary
	slices.SortFunc(summary.Series, func(a, b Second) int { return cmp.Compare(a.Second, b.Second) })
	summary.LatencyMs, summary.ConflictLatencyMs = s.freeLatencies.summarize(), s.conflictLatencies.summarize()
	summary.SendLagMs, summary.HeldMs = s.lags.summarize(), s.holds.summarize()
	if elapsed := max(scheduleDuration, s.lastAnswerAt); elapsed > 0 {
		summary.DurationMs = elapsed.Milliseconds()
		summary.AcceptedPerSecond = math.Round(10*float64(s.newlyAcceptedCount)/elapsed.Seconds()) / 10
	}
	return &summary
}
