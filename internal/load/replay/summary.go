package replay

import (
	"errors"
	"fmt"
	"strings"

	"rowena.example/snownet/internal/load/results"
)

// Counts counts rows by their status. Submitted is the sum of the others.
type Counts struct {
	Submitted uint64 `json:"submitted"`
	Accepted  uint64 `json:"accepted"`
	Rejected  uint64 `json:"rejected"`
	Pending   uint64 `json:"pending"`
	Pruned    uint64 `json:"pruned"`
}

func (c *Counts) countStatus(status results.Status) {
	switch status {
	case results.Accepted:
		c.Accepted++
	case results.Rejected:
		c.Rejected++
	case results.Pruned:
		c.Pruned++
	default:
		c.Pending++
	}
}

func (c *Counts) getEndedCount() uint64 { return c.Accepted + c.Rejected + c.Pending + c.Pruned }

// Latency holds percentiles in milliseconds. One that falls on a pending transfer is nil. If Count
// is 0, they are 0.
type Latency struct {
	P50   *float64 `json:"p50"`
	P99   *float64 `json:"p99"`
	Max   *float64 `json:"max"`
	Count int64    `json:"count"`
}

func (l Latency) String() string {
	if l.Count == 0 {
		return "none"
	}
	return fmt.Sprintf("p50 %s, p99 %s, max %s (count %d)", formatPercentile(l.P50), formatPercentile(l.P99), formatPercentile(l.Max), l.Count)
}

func formatPercentile(milliseconds *float64) string {
	if milliseconds == nil {
		return "pending"
	}
	return fmt.Sprintf("%.0f ms", *milliseconds)
}

// Second describes the rows that were scheduled in one second.
type Second struct {
	// Second counts from time zero.
	Second int64 `json:"second"`
	Counts
	// LatencyMs covers the conflict-free rows.
	LatencyMs Latency `json:"latency_ms"`
}

// Summary is the result of a run.
type Summary struct {
	Counts
	// AlreadyDecided counts the rows that were decided before the run, and Retries those that
	// repeat an earlier row. Both are in Counts, but in no latency and not in AcceptedPerSecond.
	AlreadyDecided    uint64  `json:"already_decided"`
	Retries           uint64  `json:"retries"`
	AcceptedPerSecond float64 `json:"accepted_per_second"`
	// LatencyMs covers conflict-free transfers. ConflictLatencyMs covers conflict groups, each
	// until its last member is answered.
	LatencyMs         Latency `json:"latency_ms"`
	ConflictLatencyMs Latency `json:"conflict_latency_ms"`

	// Unfunded counts a trace's rows that were rejected for insufficient funds. They are not in
	// LatencyMs. Reordered counts the rejections for funds that the trace's own order would not have had.
	Unfunded  uint64 `json:"unfunded"`
	Reordered uint64 `json:"reordered"`
	// LostNonces counts a trace's payments that were not made because another client used their nonce.
	LostNonces uint64 `json:"lost_nonces,omitempty"`
	// equalWinnerCount counts those of LostNonces whose winner differs only in its reference.
	equalWinnerCount uint64
	// replacedKeyCount counts those of Pending that were refused with client.CodeKeyReplaced.
	replacedKeyCount uint64
	// unexpectedCount counts the rows of an ordered replay that were funded or unfunded against the trace's order.
	unexpectedCount uint64
	// Unverified counts the payments of a resumed run that are pruned, so that another client may have used their nonce.
	Unverified uint64 `json:"unverified,omitempty"`
	// HeldMs covers the rows whose scheduled time Options.Ordered moved.
	HeldMs Latency `json:"held_ms"`

	// SendLagMs is the time from a row's scheduled time to its submission. It is part of the latency.
	SendLagMs Latency `json:"send_lag_ms"`
	// GeneratorBottleneck is set if the sender, and not the network, made transfers late.
	GeneratorBottleneck bool `json:"generator_bottleneck"`
	// OverloadedSeconds counts the seconds in which a sampled node named a bottleneck, and Bottleneck is the most frequent one.
	OverloadedSeconds int    `json:"overloaded_seconds"`
	Bottleneck        string `json:"bottleneck,omitempty"`
	// Throttled counts refusals with HTTP 429, Failovers the times that a node's transfers were
	// moved to others, and Resent every send of a transfer after its first.
	Throttled uint64 `json:"throttled"`
	Failovers uint64 `json:"failovers"`
	Resent    uint64 `json:"resent"`

	Rechecks RecheckCounts `json:"rechecks,omitzero"`

	// Interfered counts the answers that differ from a generated load's plan because of another client.
	Interfered uint64 `json:"interfered,omitempty"`
	// Violations describes the first few of ViolationCount wrong answers.
	ViolationCount uint64   `json:"violation_count"`
	Violations     []string `json:"violations,omitempty"`
	Warnings       []string `json:"warnings,omitempty"`
	// Interruption is why the run was cut short, if it was.
	Interruption string  `json:"interruption,omitempty"`
	MaxP99Ms     float64 `json:"max_p99_ms,omitempty"`

	// ManifestPath is empty for a generated load.
	ManifestPath string `json:"manifest,omitempty"`
	Seed         uint64 `json:"seed"`
	StartUnixMs  int64  `json:"start_unix_ms"`
	// DurationMs runs from time zero to the last answer, or to the end of the schedule if that is later.
	DurationMs int64 `json:"duration_ms"`
	// Generators lists where Options.FromSites sent the load from, as SITE/HOST.
	Generators []string `json:"generators,omitempty"`
	// Series is in order of time, and omits the seconds without rows.
	Series []Second `json:"series"`
}

// Check returns an error that names every reason for which the run failed.
func (s *Summary) Check() error {
	var failures []error
	if s.ViolationCount > 0 {
		failures = append(failures, fmt.Errorf("%d answers are wrong; the first is %s", s.ViolationCount, s.Violations[0]))
	}
	if s.replacedKeyCount > 0 {
		failures = append(failures, fmt.Errorf("%d transfers were not paid, because their senders' keys were replaced during the run; --results lists them as pending with the reason key_replaced", s.replacedKeyCount))
	}
	if s.Pending > s.replacedKeyCount {
		failures = append(failures, fmt.Errorf("%d of %d transfers are still pending; see `snownet status`, or raise --drain-timeout", s.Pending-s.replacedKeyCount, s.Submitted))
	}
	if s.LostNonces > 0 {
		failures = append(failures, fmt.Errorf("%d payments of the trace were not made, because another command or client used their nonces or let them expire; --results lists them with the reason nonce_conflict or nonce_expired", s.LostNonces))
	}
	if s.equalWinnerCount > 0 {
		failures = append(failures, fmt.Errorf("%d of them lost to a transfer with the same receiver and amount; if another replay of these rows sent it, replaying them pays twice", s.equalWinnerCount))
	}
	if s.unexpectedCount > 0 {
		failures = append(failures, fmt.Errorf("%d rows did not get the outcome of the trace's order despite --ordered, since other transfers changed their senders' balances; `snownet reconcile` lists them", s.unexpectedCount))
	}
	checkLimit := func(name string, latency Latency) {
		if s.MaxP99Ms > 0 && (latency.P99 == nil || *latency.P99 > s.MaxP99Ms) {
			failures = append(failures, fmt.Errorf("the p99 of %s is %s, above --max-p99 %g ms", name, formatPercentile(latency.P99), s.MaxP99Ms))
		}
	}
	checkLimit("conflict-free transfers", s.LatencyMs)
	checkLimit("conflict groups", s.ConflictLatencyMs)
	if s.Interruption != "" {
		failures = append(failures, fmt.Errorf("the run was interrupted: %s", s.Interruption))
	}
	if s.ManifestPath != "" && (s.Pending > 0 || s.Interruption != "") {
		failures = append(failures, fmt.Errorf("to finish it without paying a row twice, run `snownet replay --resume %s`", s.ManifestPath))
	}
	return errors.Join(failures...)
}

// Format returns the summary as lines of text.
func (s *Summary) Format() string {
	var text strings.Builder
	appendLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-17s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	appendLine("transfers", "%d submitted, %d accepted, %d rejected, %d pending", s.Submitted, s.Accepted, s.Rejected, s.Pending)
	if s.AlreadyDecided+s.Retries > 0 {
		appendLine("not new", "%d already decided (%d pruned), %d retries", s.AlreadyDecided, s.Pruned, s.Retries)
	}
	appendLine("throughput", "%.1f accepted/s over %.1f s", s.AcceptedPerSecond, float64(s.DurationMs)/1000)
	appendLine("conflict-free", "%s", s.LatencyMs)
	appendLine("conflict groups", "%s", s.ConflictLatencyMs)
	if s.Unfunded > 0 {
		appendLine("without funds", "%d rejected, %d of them only because of the order of execution", s.Unfunded, s.Reordered)
	}
	if s.HeldMs.Count > 0 {
		appendLine("held for order", "%s", s.HeldMs)
	}
	appendLine("client", "%d failovers, %d resent, %d throttled (429), send lag p99 %s, seed %d",
		s.Failovers, s.Resent, s.Throttled, formatPercentile(s.SendLagMs.P99), s.Seed)
	if counts := s.Rechecks; counts != (RecheckCounts{}) {
		appendLine("second answers", "%d equal, %d different, %d missing", counts.Equal, counts.Different, counts.Unanswered)
	}
	if s.ManifestPath != "" {
		appendLine("manifest", "%s", s.ManifestPath)
	}
	if len(s.Generators) > 0 {
		appendLine("sent from", "%s", strings.Join(s.Generators, ", "))
	}
	for _, warning := range s.Warnings {
		appendLine("warning", "%s", warning)
	}
	for _, violation := range s.Violations {
		appendLine("VIOLATION", "%s", violation)
	}
	return text.String()
}
