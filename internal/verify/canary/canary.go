// Package canary compares what two releases consume, from recordings of one network.
//
// Each round of the experiment is a crossover. In its first period, half of the validators run each release, and
// in the second the halves have exchanged their releases. So a validator is compared with itself, which
// cancels its site, machine and archive role, and both releases share each moment, which cancels the load
// and the machines' noise. The roles that move, such as the proposer's, are fitted and removed.
//
// One validator in one round is one observation, however many seconds it was sampled for. The caller may
// stop after any round: the intervals are widened for each look that it might take. journal/release-gate.md
// has the trials.
package canary

import (
	"cmp"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/operator/profiling"
	"rowena.example/snownet/internal/platform/diagnostics"
	"rowena.example/snownet/internal/verify/finding"
)

// MinNodeCount gives each half the two validators that a variance needs.
const MinNodeCount = 4

// A side is the index of a release in a pair.
const (
	baselineSide = iota
	candidateSide
)

// The keys of the metrics that have a limit by default.
const (
	CPUKey        = "cpu"
	HeapGrowthKey = "heap_growth"
)

// Unit is that of a metric's values.
type Unit string

// The units.
const (
	Microseconds Unit = "µs"
	Bytes        Unit = "B"
)

// Comparison is the result of Compare.
type Comparison struct {
	// Step is the name of the scenario's step.
	Step       string `json:"step"`
	Baseline   string `json:"baseline"`
	Candidate  string `json:"candidate"`
	RoundCount int    `json:"round_count"`
	// NodeCount validators were measured on both releases, in the round with the fewest. Omissions says why each other one was not.
	NodeCount int      `json:"node_count"`
	Omissions []string `json:"omissions,omitempty"`
	Metrics   []Metric `json:"metrics"`
	// Profiles has the paths of the saved profiles, relative to the output directory.
	Profiles []string `json:"profiles,omitempty"`
}

// Metric compares one cost of the mean validator. Its intervals are nil without enough evidence.
type Metric struct {
	Key       string    `json:"key"`
	Name      string    `json:"name"`
	Unit      Unit      `json:"unit"`
	Baseline  *Interval `json:"baseline"`
	Candidate *Interval `json:"candidate"`
	// Change and Limit are fractions of the baseline if IsRelative, and otherwise in Unit.
	IsRelative bool      `json:"relative"`
	Change     *Interval `json:"change"`
	Limit      *float64  `json:"limit,omitempty"`
	// Verdict is Fail if all of Change is above Limit, Pass if none of it is, and otherwise Unchecked.
	Verdict finding.Verdict `json:"verdict"`
	// Functions account for an increase, the largest first.
	Functions []Function `json:"functions,omitempty"`
}

// metricRule defines a metric.
type metricRule struct {
	key, name string
	unit      Unit
	// readCost and readWork return the counters whose increases the metric divides. They are nil for the heap.
	readCost, readWork func(diagnostics.Usage) float64
	// attribute, unless nil, divides the metric among the functions of one recording.
	attribute func(profiling.Recording) (map[string]float64, error)
}

func readTransfers(usage diagnostics.Usage) float64 { return float64(usage.AcceptedTransfers) }

var metricRules = []metricRule{
	{CPUKey, "CPU per transfer", Microseconds, func(u diagnostics.Usage) float64 { return 1e6 * u.CPUSeconds }, readTransfers, attributeCPU},
	{HeapGrowthKey, "live heap growth per transfer", Bytes, nil, nil, attributeHeapGrowth},
	{"allocated", "bytes allocated per transfer", Bytes, func(u diagnostics.Usage) float64 { return float64(u.AllocatedBytes) }, readTransfers, attributeAllocations},
	{"sent", "bytes sent per transfer", Bytes, func(u diagnostics.Usage) float64 { return float64(u.SentBytes) }, readTransfers, nil},
	{"written", "bytes written per transfer", Bytes, func(u diagnostics.Usage) float64 { return float64(u.WrittenBytes) }, readTransfers, nil},
	{
		"verification", "verification time per signature", Microseconds, func(u diagnostics.Usage) float64 { return 1e6 * u.VerificationSeconds },
		func(u diagnostics.Usage) float64 { return float64(u.VerifiedSignatures) }, nil,
	},
}

// ListRelativeKeys returns the keys of the metrics whose limit is a fraction of the baseline.
func ListRelativeKeys() (keys []string) {
	for _, rule := range metricRules {
		if rule.readCost != nil {
			keys = append(keys, rule.key)
		}
	}
	return keys
}

// Round has, for each period, the recordings of the same validators in the same order.
type Round [2][]profiling.Recording

// Experiment is the input of Compare.
type Experiment struct {
	Baseline, Candidate string
	// Rounds are those so far, of at most MaxRoundCount.
	Rounds        []Round
	MaxRoundCount int
	// Limits has the largest permitted Metric.Change, by key.
	Limits map[string]float64
}

// validator has one validator's recording on each side, from one round.
type validator struct {
	recordings [2]profiling.Recording
	// candidatePeriod is the period in which it ran the candidate. Round r has the periods 2r and 2r+1.
	candidatePeriod int
}

func (v validator) getPeriod(side int) int { return v.candidatePeriod ^ side ^ candidateSide }

// sample is the usable part of an Experiment.
type sample struct {
	validators  []validator
	periodCount int
	// errorRate is the probability that one interval misses the true value.
	errorRate float64
}

// IsConclusive reports whether the candidate exceeds some limit, or meets all.
func (c *Comparison) IsConclusive() bool {
	return slices.ContainsFunc(c.Metrics, func(metric Metric) bool { return metric.Verdict == finding.Fail }) ||
		!slices.ContainsFunc(c.Metrics, func(metric Metric) bool { return metric.Limit != nil && metric.Verdict != finding.Pass })
}

// Compare estimates each metric for both releases, and judges its change. The error is that of a malformed profile.
func Compare(experiment Experiment) (*Comparison, error) {
	comparison := &Comparison{Baseline: experiment.Baseline, Candidate: experiment.Candidate, RoundCount: len(experiment.Rounds)}
	usable := sample{periodCount: 2 * len(experiment.Rounds), errorRate: (1 - Confidence) / float64(experiment.MaxRoundCount)}
	for index := range experiment.Rounds {
		validators, omissions := experiment.pairRecordings(index)
		if index == 0 || len(validators) < comparison.NodeCount {
			comparison.NodeCount = len(validators)
		}
		usable.validators, comparison.Omissions = append(usable.validators, validators...), append(comparison.Omissions, omissions...)
	}
	if 4*len(comparison.Omissions) > len(usable.validators) { // Those that remain may be the ones that a defect spares.
		usable.validators = nil
	}
	for _, rule := range metricRules {
		metric := rule.measure(usable)
		if limit, exists := experiment.Limits[rule.key]; exists {
			metric.Limit, metric.Verdict = &limit, metric.Change.judge(limit)
		}
		if rule.attribute != nil && metric.Change != nil && metric.Change.Lower > 0 && metric.Verdict != finding.Pass {
			var err error
			if metric.Functions, err = rule.findFunctions(usable, metric.Candidate.Estimate-metric.Baseline.Estimate); err != nil {
				return nil, err
			}
		}
		comparison.Metrics = append(comparison.Metrics, metric)
	}
	return comparison, nil
}

// pairRecordings returns the validators that have a usable recording of each release in one round.
func (e Experiment) pairRecordings(roundIndex int) (validators []validator, omissions []string) {
	for index, first := range e.Rounds[roundIndex][0] {
		paired := validator{[2]profiling.Recording{first, e.Rounds[roundIndex][1][index]}, 2*roundIndex + 1}
		if first.Release == e.Candidate {
			slices.Reverse(paired.recordings[:])
			paired.candidatePeriod--
		}
		switch baseline, candidate := paired.recordings[baselineSide], paired.recordings[candidateSide]; {
		case baseline.Failure != "" || candidate.Failure != "":
			omissions = append(omissions, fmt.Sprintf("%s: %s", first.Node, cmp.Or(baseline.Failure, candidate.Failure)))
		case baseline.Release != e.Baseline || candidate.Release != e.Candidate:
			omissions = append(omissions, fmt.Sprintf("%s ran the releases %s and %s", first.Node, baseline.Release, candidate.Release))
		case countTransfers(baseline) <= 0 || countTransfers(candidate) <= 0:
			omissions = append(omissions, first.Node+" accepted no transfer in one period")
		default:
			validators = append(validators, paired)
		}
	}
	return validators, omissions
}

// countTransfers returns the accepted transfers between the first and the last usage of recording.
func countTransfers(recording profiling.Recording) float64 {
	if len(recording.Usage) == 0 {
		return 0
	}
	return readTransfers(recording.Usage[len(recording.Usage)-1]) - readTransfers(recording.Usage[0])
}

func (r metricRule) measure(usable sample) Metric {
	metric := Metric{Key: r.key, Name: r.name, Unit: r.unit, IsRelative: r.readCost != nil}
	var values [][2]float64
	if metric.IsRelative {
		values = r.fitRates(usable)
		metric.Change = usable.estimateRatio(values)
	} else {
		for _, paired := range usable.validators {
			values = append(values, [2]float64{fitHeapGrowth(paired.recordings[baselineSide].Usage), fitHeapGrowth(paired.recordings[candidateSide].Usage)})
		}
		metric.Change = usable.estimateDifference(values)
	}
	metric.Baseline, metric.Candidate = usable.estimateMean(values, baselineSide), usable.estimateMean(values, candidateSide)
	for _, mean := range []*Interval{metric.Baseline, metric.Candidate} {
		if mean != nil && metric.IsRelative { // Only the heap can shrink.
			mean.Lower = max(0, mean.Lower)
		}
	}
	return metric
}
