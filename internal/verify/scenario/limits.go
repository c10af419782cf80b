package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

// Limit bounds one metric of the whole run or of one phase.
type Limit struct {
	// Key is a key of limitRules.
	Key string
	// Bound is in the metric's unit.
	Bound float64
}

// limitScope says what a mapping of limits applies to.
type limitScope int

const (
	wholeRun limitScope = iota
	onePhase
)

// limitRule describes one key of a mapping of limits.
type limitRule struct {
	metric     report.Metric
	newDecoder func(bound *float64) decoder
	isMinimum  bool
	isLatency  bool
	// isTail is set for a latency that the few transfers in flight at a fault can decide.
	isTail         bool
	isWholeRunOnly bool
	// isPeak is set for a metric that can only grow while its phase continues.
	isPeak bool
}

var limitRules = map[string]limitRule{
	"p50":            {metric: report.P50, newDecoder: decodeMilliseconds, isLatency: true},
	"p99":            {metric: report.P99, newDecoder: decodeMilliseconds, isLatency: true, isTail: true},
	"max":            {metric: report.MaxLatency, newDecoder: decodeMilliseconds, isLatency: true, isTail: true, isPeak: true},
	"conflict_p99":   {metric: report.ConflictP99, newDecoder: decodeMilliseconds, isLatency: true, isWholeRunOnly: true},
	"min_throughput": {metric: report.Throughput, newDecoder: decodePositiveNumber, isMinimum: true},
	"cpu":            {metric: report.CPU, newDecoder: decodePositiveNumber},
	"memory":         {metric: report.Memory, newDecoder: decodeBytes, isPeak: true},
	"disk":           {metric: report.Disk, newDecoder: decodeBytes, isPeak: true},
}

func decodeMilliseconds(bound *float64) decoder {
	return decodeAndStore(decodeDuration, func(duration time.Duration) { *bound = float64(duration) / float64(time.Millisecond) })
}

func decodeBytes(bound *float64) decoder {
	return decodeAndStore(decodeSize, func(size int64) { *bound = float64(size) })
}

func decodeLimits(target *[]Limit, scope limitScope) decoder {
	known := fields{}
	for key, rule := range limitRules {
		if scope == wholeRun || !rule.isWholeRunOnly {
			known[key] = decodeAndStore(rule.newDecoder, func(bound float64) { *target = append(*target, Limit{key, bound}) })
		}
	}
	return decodeFields(known, nil)
}

// newLimitCheck returns the check of limit, without a verdict.
func newLimitCheck(limit Limit, phaseName string) report.Check {
	rule, relation := limitRules[limit.Key], "at most"
	if rule.isMinimum {
		relation = "at least"
	}
	return report.Check{Group: report.LimitGroup, Name: fmt.Sprintf("%s: %s %s %s", phaseName, rule.metric.Name, relation, rule.metric.FormatValue(limit.Bound))}
}

// listSkippedLimits returns the checks of limits whose phase never began.
func listSkippedLimits(limits []Limit, phaseName string) (checks []report.Check) {
	for _, limit := range limits {
		check := newLimitCheck(limit, phaseName)
		check.Detail = "skipped"
		checks = append(checks, check)
	}
	return checks
}

func (l Limit) isMetBy(value float64) bool {
	if limitRules[l.Key].isMinimum {
		return value >= l.Bound
	}
	return value <= l.Bound
}

// checkLimits returns one check for each limit. A metric without a measurement is unchecked. So is a
// latency within its limit if the phase includes unloadedSteps, whose effect on it is unknown. If the phase
// isIncomplete, only a peak above its limit has a verdict, since the rest of the phase could have changed any other.
func (r *rehearsal) checkLimits(limits []Limit, phase report.Phase, isIncomplete bool, run *report.Run, unloadedSteps ...string) (checks []report.Check) {
	for _, limit := range limits {
		metric, check := limitRules[limit.Key].metric, newLimitCheck(limit, phase.Name)
		value, isMeasured := metric.Measure(phase)
		switch check.Detail = "measured " + metric.FormatValue(value); {
		case isIncomplete && (!isMeasured || !limitRules[limit.Key].isPeak || limit.isMetBy(value) || math.IsInf(value, 1)):
			check.Detail = "the phase ended early"
		case !isMeasured:
			check.Detail, check.IsEvidenceMissing = "no measurement falls in this phase", true
		case limit.isMetBy(value) && limitRules[limit.Key].isLatency && len(unloadedSteps) > 0:
			check.Detail += fmt.Sprintf(", but the load does not cover the step %q: use a trace or a schedule with rows until that step ends", unloadedSteps[0])
			check.IsEvidenceMissing = true
		case limit.isMetBy(value):
			check.Verdict = finding.Pass
		default:
			check.Verdict, check.Findings = finding.Fail, []finding.Finding{r.newLimitFinding(limit, phase, run, check.Detail)}
			check.Failure = fmt.Sprintf(`The %s of "%s" is %s %s`, metric.Name, phase.Name, map[bool]string{false: "above", true: "below"}[limitRules[limit.Key].isMinimum], metric.FormatValue(limit.Bound))
		}
		checks = append(checks, check)
	}
	return checks
}

// newLimitFinding says when phase first broke limit. For the whole run, it also names the worst phase.
func (r *rehearsal) newLimitFinding(limit Limit, phase report.Phase, run *report.Run, message string) finding.Finding {
	rule := limitRules[limit.Key]
	seconds, endSeconds := run.FindFirstSecond(phase, rule.metric, func(value float64) bool { return !limit.isMetBy(value) })
	if rule.isTail {
		seconds = r.findDelayBegin(seconds, endSeconds)
	}
	if phase != run.Total {
		return finding.New(limit.Key, finding.Fail, finding.Location{Time: run.ConvertSeconds(min(seconds, phase.EndSeconds)), Phase: phase.Name}, "%s", message)
	}
	measured := slices.DeleteFunc(slices.Clone(run.Phases), func(phase report.Phase) bool {
		_, isMeasured := rule.metric.Measure(phase)
		return !isMeasured
	})
	if rule.isTail && run.WorstPhase != "" {
		message += fmt.Sprintf(`; the worst phase is "%s"`, run.WorstPhase)
	} else if len(measured) > 1 {
		worst := slices.MaxFunc(measured, func(x, y report.Phase) int {
			xValue, _ := rule.metric.Measure(x)
			yValue, _ := rule.metric.Measure(y)
			if rule.isMinimum {
				return cmp.Compare(yValue, xValue)
			}
			return cmp.Compare(xValue, yValue)
		})
		message += fmt.Sprintf(`; the worst phase is "%s", with %s`, worst.Name, rule.metric.FormatPhase(worst))
	}
	return finding.New(limit.Key, finding.Fail, finding.Location{Time: run.ConvertSeconds(seconds)}, "%s", message)
}
