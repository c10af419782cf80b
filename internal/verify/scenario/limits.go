package scenario

import (
	"fmt"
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
	metric         report.Metric
	newDecoder     func(bound *float64) decoder
	isMinimum      bool
	isWholeRunOnly bool
}

var limitRules = map[string]limitRule{
	"p50":            {metric: report.P50, newDecoder: decodeMilliseconds},
	"p99":            {metric: report.P99, newDecoder: decodeMilliseconds},
	"max":            {metric: report.MaxLatency, newDecoder: decodeMilliseconds},
	"conflict_p99":   {metric: report.ConflictP99, newDecoder: decodeMilliseconds, isWholeRunOnly: true},
	"min_throughput": {metric: report.Throughput, newDecoder: decodePositiveNumber, isMinimum: true},
	"cpu":            {metric: report.CPU, newDecoder: decodePositiveNumber},
	"memory":         {metric: report.Memory, newDecoder: decodeBytes},
	"disk":           {metric: report.Disk, newDecoder: decodeBytes},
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

// checkLimits returns one check for each limit. A metric without a measurement is unchecked.
func checkLimits(limits []Limit, phase report.Phase) (checks []report.Check) {
	for _, limit := range limits {
		rule := limitRules[limit.Key]
		value, isMeasured := rule.metric.Measure(phase)
		relation, holds := "at most", value <= limit.Bound
		if rule.isMinimum {
			relation, holds = "at least", value >= limit.Bound
		}
		check := report.Check{
			Group: report.LimitGroup, Verdict: finding.Pass, Detail: "measured " + rule.metric.FormatValue(value),
			Name: fmt.Sprintf("%s: %s %s %s", phase.Name, rule.metric.Name, relation, rule.metric.FormatValue(limit.Bound)),
		}
		if !isMeasured {
			check.Verdict, check.Detail, check.IsEvidenceMissing = finding.Unchecked, "no measurement falls in this phase", true
		} else if !holds {
			check.Verdict = finding.Fail
		}
		checks = append(checks, check)
	}
	return checks
}
