package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"rowena.example/snownet/internal/verify/finding"
)

const (
	// DefaultThreshold is the share by which a latency must grow to be a regression.
	// journal/rehearsals.md has the noise that it is chosen against.
	DefaultThreshold = 0.2
	// resourceThresholdFactor widens the threshold for CPU and memory, which depend more on what
	// else the machine runs.
	resourceThresholdFactor = 2.5
	// minSecondCount is the number of per-second values below which a phase is not judged.
	minSecondCount = 5
	// A phase with fewer than longPhaseSecondCount values may see the proposers of only one site,
	// which moves its p50 by up to 22%. shortPhaseThresholdFactor widens its threshold.
	longPhaseSecondCount      = 20
	shortPhaseThresholdFactor = 1.5
	// minSlowSecondCount keeps one or two stalls of the machine from counting as a worse tail.
	minSlowSecondCount = 3
)

// Judgment is the conclusion on one row of a Comparison. It is empty for a change within the noise.
type Judgment string

// The judgments on B, relative to A.
const (
	Regression  Judgment = "regression"
	Improvement Judgment = "improvement"
	// Inconclusive is a large rise with too little evidence that it lasts. A note says why.
	Inconclusive Judgment = "inconclusive"
)

// Comparison sets a candidate run B beside a baseline run A.
type Comparison struct {
	// Verdict is Unchecked if there are Differences, else Fail if there are Regressions, else
	// Unchecked if a row is Inconclusive, else Pass.
	Verdict   finding.Verdict `json:"verdict"`
	Threshold float64         `json:"threshold"`
	// Regressions describes the checks that fail only in B, and the rows that are a Regression.
	Regressions []string `json:"regressions"`
	// Differences says why the two runs did not measure the same thing.
	Differences []string        `json:"differences"`
	Notes       []string        `json:"notes,omitempty"`
	Rows        []ComparisonRow `json:"rows"`

	runA, runB *Run
}

// ComparisonRow is one metric of one phase in both runs.
type ComparisonRow struct {
	Phase  string `json:"phase"`
	Metric string `json:"metric"`
	// ValueA and ValueB are nil for a latency that falls on a pending transfer.
	ValueA  *float64 `json:"a"`
	ValueB  *float64 `json:"b"`
	TextA   string   `json:"-"`
	TextB   string   `json:"-"`
	Finding Judgment `json:"finding,omitempty"`
}

// comparisonRule says when a metric counts as worse. A rule without listValues only displays it.
type comparisonRule struct {
	metric Metric
	// minIncrease is the smallest change that matters, in the metric's unit.
	minIncrease     float64
	thresholdFactor float64
	// listValues returns the metric for each second of a phase, unsorted.
	listValues func(*Run, Phase) []float64
	// isPersistent tells a lasting difference from noise, given the sorted values of both runs.
	isPersistent func(better, worse []float64, isMuchWorse func(better, worse float64) bool) bool
	// listControlValues, if set, returns the per-second values of a quantity that depends on the machine's
	// speed like the metric, but not on the release.
	listControlValues func(*Run, Phase) []float64
}

var comparisonRules = []comparisonRule{
	{P50, 10, 1, listLatencies(P50), isDistributionShifted, nil},
	{P99, 50, 1, listLatencies(P99), isTailLonger, nil},
	{metric: MaxLatency},
	{metric: ConflictP99},
	{metric: Throughput},
	{CPU, 0.05, resourceThresholdFactor, listMedians(getCPU), isDistributionShifted, listMedians(getRunnerCPU)},
	{Memory, 32 << 20, resourceThresholdFactor, listMedians(getMemory), isDistributionShifted, nil},
}

// isDistributionShifted holds if the median second is much worse, and the interquartile ranges are disjoint.
func isDistributionShifted(better, worse []float64, isMuchWorse func(better, worse float64) bool) bool {
	return isMuchWorse(better[len(better)/2], worse[len(worse)/2]) && worse[len(worse)/4] > better[len(better)*3/4]
}

// isTailLonger holds if several seconds are much worse than the other run's worst second.
func isTailLonger(better, worse []float64, isMuchWorse func(better, worse float64) bool) bool {
	return isMuchWorse(better[len(better)-1], worse[len(worse)-minSlowSecondCount])
}

func listLatencies(metric Metric) func(*Run, Phase) []float64 {
	return func(run *Run, phase Phase) (values []float64) {
		for _, second := range run.Replay.Series {
			if value, isMeasured := metric.Measure(Phase{LatencyMs: second.LatencyMs}); isMeasured && phase.containsSeconds(float64(second.Second)+0.5) {
				values = append(values, value)
			}
		}
		return values
	}
}

func listMedians(getSpread func(Sample) *Spread) func(*Run, Phase) []float64 {
	return func(run *Run, phase Phase) (values []float64) {
		for _, sample := range run.Samples {
			if spread := getSpread(sample); spread != nil && phase.containsSeconds(sample.Seconds) {
				values = append(values, spread.Median)
			}
		}
		return values
	}
}

func getRunnerCPU(sample Sample) *Spread {
	if sample.RunnerCPUCores == 0 {
		return nil
	}
	return NewSpread([]float64{sample.RunnerCPUCores})
}

// measureControl returns the median of the rule's control in a phase, or 0 if there is none.
func (r comparisonRule) measureControl(run *Run, phase Phase) float64 {
	if r.listControlValues == nil {
		return 0
	}
	return cmp.Or(NewSpread(r.listControlValues(run, phase)), &Spread{}).Median
}

// Compare judges runB against runA, phase by phase. Phases are matched by name.
func Compare(runA, runB *Run, threshold float64) *Comparison {
	c := &Comparison{Threshold: threshold, Regressions: []string{}, Differences: listDifferences(runA, runB), runA: runA, runB: runB}
	c.compareChecks()
	isJudged := runA.Replay != nil && runB.Replay != nil && c.comparePhases()
	if !isJudged && len(c.Regressions) == 0 {
		c.Differences = append(c.Differences, fmt.Sprintf("each run needs at least %d s of load", minSecondCount))
	}
	// A run's verdict hides its missing evidence if it also fails a check.
	lacksEvidence := slices.ContainsFunc(slices.Concat(runA.Checks, runB.Checks), func(check Check) bool { return check.IsEvidenceMissing && check.Verdict != finding.Fail })
	if lacksEvidence && len(c.Differences)+len(c.Regressions) == 0 {
		c.Differences = append(c.Differences, "a failed run also lacks evidence for some of its checks")
	}
	switch {
	case len(c.Differences) > 0:
		c.Verdict = finding.Unchecked
	case len(c.Regressions) > 0:
		c.Verdict = finding.Fail
	case slices.ContainsFunc(c.Rows, func(row ComparisonRow) bool { return row.Finding == Inconclusive }):
		c.Verdict = finding.Unchecked
	default:
		c.Verdict = finding.Pass
	}
	return c
}

func (c *Comparison) compareChecks() {
	for _, problem := range c.runB.SummarizeProblems() {
		index := slices.IndexFunc(c.runA.Checks, func(other Check) bool { return other.Name == problem.Name })
		switch {
		case problem.Verdict != finding.Fail:
		case index >= 0 && c.runA.Checks[index].Verdict == finding.Fail:
			c.Notes = append(c.Notes, fmt.Sprintf("%q fails in both runs", problem.Name))
		case index < 0 && (problem.Group == LimitGroup || problem.Group == StepGroup) || c.runB.IsInterrupted:
			c.Notes = append(c.Notes, fmt.Sprintf("%q fails in B, under other conditions than A had", problem.Name))
		default:
			c.Regressions = append(c.Regressions, fmt.Sprintf("%q fails only in B: %s", problem.Name, c.runB.FormatFinding(problem.Check, problem.First)))
		}
	}
	if a, b := c.runA.Setup, c.runB.Setup; a.Platform != b.Platform || a.CoreCount != b.CoreCount {
		c.Notes = append(c.Notes, fmt.Sprintf("A ran on %s with %d cores, and B on %s with %d", a.Platform, a.CoreCount, b.Platform, b.CoreCount))
	}
}

// comparePhases appends the rows, and reports whether any phase was long enough to be judged.
func (c *Comparison) comparePhases() (isAnyJudged bool) {
	unmatched := slices.Clone(c.runB.Phases)
	for _, phaseA := range c.runA.Phases {
		index := slices.IndexFunc(unmatched, func(phase Phase) bool { return phase.Name == phaseA.Name })
		if index < 0 {
			c.Notes = append(c.Notes, fmt.Sprintf("only A has the phase %q", phaseA.Name))
			continue
		}
		isAnyJudged = c.comparePhase(phaseA, unmatched[index]) || isAnyJudged
		unmatched = slices.Delete(unmatched, index, index+1)
	}
	for _, phase := range unmatched {
		c.Notes = append(c.Notes, fmt.Sprintf("only B has the phase %q", phase.Name))
	}
	return c.comparePhase(c.runA.Total, c.runB.Total) || isAnyJudged
}

func (c *Comparison) comparePhase(phaseA, phaseB Phase) (isJudged bool) {
	for _, rule := range comparisonRules {
		valueA, isMeasuredA := rule.metric.Measure(phaseA)
		valueB, isMeasuredB := rule.metric.Measure(phaseB)
		if !isMeasuredA || !isMeasuredB {
			continue
		}
		row := ComparisonRow{
			Phase: phaseA.Name, Metric: rule.metric.Name, ValueA: getFinite(valueA), ValueB: getFinite(valueB),
			TextA: rule.metric.FormatValue(valueA), TextB: rule.metric.FormatValue(valueB),
		}
		var explanation string
		if rule.listValues != nil {
			secondsA, secondsB := rule.listValues(c.runA, phaseA), rule.listValues(c.runB, phaseB)
			controlA, controlB := rule.measureControl(c.runA, phaseA), rule.measureControl(c.runB, phaseB)
			if controlA == 0 || controlB == 0 {
				controlA, controlB = 1, 1
			}
			row.Finding, explanation = rule.judgeChange(valueA, valueB, secondsA, secondsB, controlB/controlA, c.Threshold)
			isJudged = isJudged || min(len(secondsA), len(secondsB)) >= minSecondCount
		}
		switch rise := fmt.Sprintf("%s in %q rose from %s to %s", row.Metric, row.Phase, row.TextA, row.TextB); row.Finding {
		case Regression:
			c.Regressions = append(c.Regressions, rise)
		case Inconclusive:
			c.Notes = append(c.Notes, fmt.Sprintf("%s, but %s; rehearse B again to tell it from a busy machine", rise, explanation))
		}
		c.Rows = append(c.Rows, row)
	}
	return isJudged
}

// judgeChange takes as controlRatio the factor by which the rule's control rose from A to B.
func (r comparisonRule) judgeChange(valueA, valueB float64, secondsA, secondsB []float64, controlRatio, threshold float64) (judgment Judgment, explanation string) {
	slices.Sort(secondsA)
	slices.Sort(secondsB)
	if min(len(secondsA), len(secondsB)) < longPhaseSecondCount {
		threshold *= shortPhaseThresholdFactor
	}
	isMuchWorse := func(better, worse float64) bool {
		return worse > better+max(r.minIncrease, better*threshold*r.thresholdFactor)
	}
	isLong := min(len(secondsA), len(secondsB)) >= minSecondCount
	switch {
	case isMuchWorse(valueA, valueB) && !isLong:
		return Inconclusive, fmt.Sprintf("the phase has under %d s of measurements", minSecondCount)
	case isMuchWorse(valueA, valueB) && !isMuchWorse(valueA*controlRatio, valueB):
		return Inconclusive, fmt.Sprintf("the CPU time of `snownet run` itself rose by %.0f%%", 100*(controlRatio-1))
	case isMuchWorse(valueA, valueB) && r.isPersistent(secondsA, secondsB, isMuchWorse):
		return Regression, ""
	case isMuchWorse(valueA, valueB):
		worstA := secondsA[len(secondsA)-1]
		worse := slices.DeleteFunc(slices.Clone(secondsB), func(value float64) bool { return !isMuchWorse(worstA, value) })
		return Inconclusive, fmt.Sprintf("only %d of B's %d seconds are much worse than A's worst, which has %s", len(worse), len(secondsB), r.metric.FormatValue(worstA))
	case isMuchWorse(valueB, valueA) && isMuchWorse(valueB/controlRatio, valueA) && isLong && r.isPersistent(secondsB, secondsA, isMuchWorse):
		return Improvement, ""
	}
	return "", ""
}

func getFinite(value float64) *float64 {
	if math.IsInf(value, 0) {
		return nil
	}
	return &value
}

// FormatChange returns B relative to A in percent, or nothing if that is undefined.
func (r ComparisonRow) FormatChange() string {
	if r.ValueA == nil || r.ValueB == nil || *r.ValueA == 0 {
		return ""
	}
	return fmt.Sprintf("%+d%%", int64(math.Round(100*(*r.ValueB / *r.ValueA - 1))))
}

// GetConclusion returns the verdict as a sentence.
func (c *Comparison) GetConclusion() string {
	switch {
	case c.Verdict == finding.Fail:
		return "B is worse than A"
	case len(c.Differences) > 0:
		return "the runs are not comparable"
	case c.Verdict == finding.Unchecked:
		return "B has a large rise, and the runs cannot tell whether it is a regression"
	}
	return "B shows no regression against A"
}
