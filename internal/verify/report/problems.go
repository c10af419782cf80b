package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/verify/finding"
)

// ListProblems returns the checks that failed or lack evidence.
func (r *Run) ListProblems() []Check {
	return slices.DeleteFunc(slices.Clone(r.Checks), func(check Check) bool { return check.Verdict != finding.Fail && !check.IsEvidenceMissing })
}

// Problem is the summary of a check that failed or lacks evidence.
type Problem struct {
	Check
	// First is its earliest finding with the check's verdict, or else has its Detail as the message.
	First finding.Finding
}

// SummarizeProblems returns the failures in order of time, and then the missing evidence. The first
// is the likeliest cause of the others.
func (r *Run) SummarizeProblems() (problems []Problem) {
	for _, check := range r.ListProblems() {
		first := finding.Finding{Message: check.Detail}
		for _, found := range check.Findings {
			if found.Verdict == check.Verdict && (first.Time.IsZero() || found.Time.Before(first.Time)) {
				first = found
			}
		}
		problems = append(problems, Problem{check, first})
	}
	slices.SortStableFunc(problems, func(x, y Problem) int {
		return cmp.Or(cmp.Compare(y.Verdict, x.Verdict), x.First.Time.Compare(y.First.Time))
	})
	return problems
}

// ConvertSeconds returns the time at an offset from the start of the load.
func (r *Run) ConvertSeconds(seconds float64) time.Time {
	return r.TimeZero.Add(time.Duration(seconds * float64(time.Second)))
}

// FormatTime says when something was found, such as `at 12.3 s, in "upgrade"`, or returns "" if that is unknown.
func (r *Run) FormatTime(found finding.Finding) string {
	seconds := found.Time.Sub(r.TimeZero).Seconds()
	switch {
	case found.Time.IsZero():
		return ""
	case r.TimeZero.IsZero() || seconds < 0:
		return "at " + found.Time.Format("15:04:05 MST") + ", before the load"
	}
	for _, phase := range slices.Backward(r.Phases) {
		// A step fails at its end, when the next phase begins.
		if phase.containsSeconds(max(0, seconds-0.002)) {
			return fmt.Sprintf(`at %.1f s, in "%s"`, seconds, shortenName(phase.Name))
		}
	}
	return fmt.Sprintf("at %.1f s", seconds)
}

// FormatFinding returns the time, the name of the check, the message and the log, whichever are known.
func (r *Run) FormatFinding(found finding.Finding) string {
	text := found.Message
	if when := r.FormatTime(found); when != "" {
		text = fmt.Sprintf("%s, %s: %s", when, found.Check, text)
	}
	if found.Log != "" {
		text += " (see " + found.Log + ")"
	}
	return text
}

// FindFirstSecond returns the first second of phase in which metric, measured over that second alone,
// isExceeded. Without such a second it returns the beginning of phase.
func (r *Run) FindFirstSecond(phase Phase, metric Metric, isExceeded func(value float64) bool) float64 {
	var seconds []Phase
	for _, second := range cmp.Or(r.Replay, &replay.Summary{}).Series {
		seconds = append(seconds, Phase{BeginSeconds: float64(second.Second), LatencyMs: second.LatencyMs})
	}
	for index, sample := range r.Samples {
		second := Phase{BeginSeconds: sample.Seconds, EndSeconds: math.Inf(1)}
		second.SummarizeResources(r.Samples[index : index+1])
		second.EndSeconds = 0 // It has no throughput.
		seconds = append(seconds, second)
	}
	for _, second := range seconds {
		if value, isMeasured := metric.Measure(second); isMeasured && isExceeded(value) && second.BeginSeconds+1 > phase.BeginSeconds && second.BeginSeconds < phase.EndSeconds {
			return max(second.BeginSeconds, phase.BeginSeconds)
		}
	}
	return phase.BeginSeconds
}

// maxNameLength keeps a phase's name from pushing the figures of its row out of view.
const maxNameLength = 40

func shortenName(name string) string {
	if characters := []rune(name); len(characters) > maxNameLength {
		return strings.TrimSpace(string(characters[:maxNameLength-1])) + "…"
	}
	return name
}
