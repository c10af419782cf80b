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

// InterruptCheck is the finding.Finding.Check of an interrupt.
const InterruptCheck = "interrupt"

// IsInterrupt reports whether the check has failed only because the run was interrupted.
func (c Check) IsInterrupt() bool {
	return len(c.Findings) > 0 && c.Findings[0].Check == InterruptCheck
}

// IsOnlyInterrupted reports whether the run was interrupted before any other check had failed. It then says nothing about a release.
func (r *Run) IsOnlyInterrupted() bool {
	return r.IsInterrupted && !slices.ContainsFunc(r.Checks, func(check Check) bool { return check.Verdict == finding.Fail && !check.IsInterrupt() })
}

// GetHeadline returns the check's Name, reworded if it has failed or lacks evidence.
func (c Check) GetHeadline() string {
	switch {
	case c.Verdict == finding.Fail:
		return cmp.Or(c.Failure, "Violated: "+c.Name)
	case c.IsEvidenceMissing:
		return "Not checked: " + c.Name
	}
	return c.Name
}

// HasSubchecks reports whether the check's findings come from several checks, whose names tell them apart.
func (c Check) HasSubchecks() bool { return c.Group == PromiseGroup || c.Group == ConformanceGroup }

// FindPhase returns the name of the phase at seconds, or "". Of several, it is the one that began last.
func (r *Run) FindPhase(seconds float64) string {
	for _, phase := range slices.Backward(r.Phases) {
		if phase.containsSeconds(seconds) {
			return phase.Name
		}
	}
	return ""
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
	if name := cmp.Or(found.Phase, r.FindPhase(seconds)); name != "" {
		return fmt.Sprintf(`at %.1f s, in "%s"`, seconds, shortenName(name))
	}
	return fmt.Sprintf("at %.1f s", seconds)
}

// FormatFinding returns the time, the message and the log of one of check's findings, whichever are known.
func (r *Run) FormatFinding(check Check, found finding.Finding) string {
	text := found.Message
	if when := r.FormatTime(found); when != "" && check.HasSubchecks() {
		text = fmt.Sprintf("%s, %s: %s", when, found.Check, text)
	} else if when != "" {
		text = when + ": " + text
	}
	if found.Log != "" {
		text += " (see " + found.Log + ")"
	}
	return text
}

// FindFirstSecond returns the bounds of the first second of phase in which metric, measured over that second alone,
// isExceeded. Without such a second it returns the bounds of phase.
func (r *Run) FindFirstSecond(phase Phase, metric Metric, isExceeded func(value float64) bool) (beginSeconds, endSeconds float64) {
	var seconds []Phase
	for _, second := range cmp.Or(r.Replay, &replay.Summary{}).Series {
		if begin := float64(second.Second); begin+1 > phase.BeginSeconds && begin < phase.EndSeconds {
			seconds = append(seconds, Phase{BeginSeconds: max(begin, phase.BeginSeconds), LatencyMs: second.LatencyMs})
		}
	}
	for index, sample := range r.Samples {
		if phase.containsSeconds(sample.Seconds) {
			second := Phase{BeginSeconds: sample.Seconds, EndSeconds: math.Inf(1)}
			second.SummarizeResources(r.Samples[index : index+1])
			second.EndSeconds = 0 // It has no throughput.
			seconds = append(seconds, second)
		}
	}
	for index, count := range r.AcceptedBySecond {
		// The first second lacks the answers that are still under way.
		if begin := float64(index); index > 0 && begin >= phase.BeginSeconds && begin+1 <= phase.EndSeconds {
			seconds = append(seconds, Phase{BeginSeconds: begin, EndSeconds: begin + 1, AcceptedPerSecond: float64(count)})
		}
	}
	for _, second := range seconds {
		if value, isMeasured := metric.Measure(second); isMeasured && isExceeded(value) {
			return second.BeginSeconds, min(math.Floor(second.BeginSeconds)+1, phase.EndSeconds)
		}
	}
	return phase.BeginSeconds, phase.EndSeconds
}

// maxNameLength keeps a phase's name from pushing the figures of its row out of view.
const maxNameLength = 40

func shortenName(name string) string {
	if characters := []rune(name); len(characters) > maxNameLength {
		return strings.TrimSpace(string(characters[:maxNameLength-1])) + "…"
	}
	return name
}
