// Package benchmark finds the highest rate of generated load that a network sustains within a limit on the p99.
package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock"
)

// The defaults of the benchmark command.
const (
	DefaultMaxP99        = time.Second
	DefaultStartRate     = 4000
	DefaultProbeDuration = 5 * time.Second
)

// The values of Probe.Bottleneck that are no stage of the network.
const (
	BottleneckGenerator = "load generator"
	BottleneckLatency   = "latency"
)

const (
	drainTimeout = time.Minute
	// recoveryDelay follows a failed probe, so that its overload does not count against the next.
	recoveryDelay = 3 * time.Second
)

// Options configure Run.
type Options struct {
	// Load is the first probe. Its Rate, Duration and MaxP99 must be set.
	Load replay.Options
	// RunReplay and ListStatuses reach the network.
	RunReplay      func(context.Context, replay.Options) (*replay.Summary, error)
	ListStatuses   func(context.Context) ([]inventory.NodeStatus, error)
	ReportProgress func(format string, arguments ...any)
}

// Validate checks the options without contacting the network.
func (o Options) Validate() error {
	if !(o.Load.Rate >= MinRate && o.Load.Rate <= replay.MaxRate) {
		return fmt.Errorf("--start-rate %g must be %d to %d", o.Load.Rate, MinRate, replay.MaxRate)
	} else if o.Load.Duration < time.Second || o.Load.Duration > time.Hour {
		return fmt.Errorf("--probe-duration %s must be 1s to 1h", o.Load.Duration)
	}
	return o.Load.Validate()
}

// Probe is one replay at a constant rate.
type Probe struct {
	Rate float64 `json:"rate"`
	// IsConfirmation says that it lasted confirmationFactor times as long.
	IsConfirmation    bool           `json:"is_confirmation"`
	Passed            bool           `json:"passed"`
	AcceptedPerSecond float64        `json:"accepted_per_second"`
	LatencyMs         replay.Latency `json:"latency_ms"`
	ConflictLatencyMs replay.Latency `json:"conflict_latency_ms"`
	// Bottleneck is empty if it passed.
	Bottleneck       string `json:"bottleneck,omitempty"`
	BusiestHost      Usage  `json:"busiest_host,omitzero"`
	BusiestValidator Usage  `json:"busiest_validator,omitzero"`
	Seed             uint64 `json:"seed"`
}

// Result is the outcome of a search.
type Result struct {
	// MaxRate is 0 if no rate was confirmed.
	MaxRate   float64        `json:"max_rate"`
	LatencyMs replay.Latency `json:"latency_ms"`
	// Bottleneck is that of the lowest rate that failed and did not pass later.
	Bottleneck string  `json:"bottleneck"`
	Probes     []Probe `json:"probes"`
	limiting   Probe
}

// Run searches until a rate is confirmed. With an error, the Result has the probes so far.
func Run(ctx context.Context, options Options) (result Result, err error) {
	result.Probes = []Probe{}
	for {
		rate, isConfirmation, isDone := chooseNextProbe(result.Probes, options.Load.Rate)
		if isDone && result.MaxRate == 0 {
			return result, fmt.Errorf("not even %d transfers/s keep --max-p99 %s", MinRate, options.Load.MaxP99)
		} else if isDone {
			return result, nil
		}
		probe, err := runProbe(ctx, options, Probe{Rate: rate, IsConfirmation: isConfirmation, Seed: replay.DrawSeed()})
		if err != nil {
			return result, fmt.Errorf("at %g transfers/s: %w", rate, err)
		}
		options.ReportProgress("%g/s: %s; %s", rate, cmp.Or(probe.describeFailure(), "passed"), probe.LatencyMs)
		if result.addProbe(probe); !probe.Passed {
			clock.Sleep(ctx, recoveryDelay)
		}
	}
}

func runProbe(ctx context.Context, options Options, probe Probe) (Probe, error) {
	load := options.Load
	load.Rate, load.Seed, load.DrainTimeout = probe.Rate, probe.Seed, drainTimeout
	if probe.IsConfirmation {
		load.Duration *= confirmationFactor
	}
	before, err := options.ListStatuses(ctx)
	if err != nil {
		return probe, err
	}
	summary, err := options.RunReplay(ctx, load)
	if err != nil {
		return probe, err
	}
	probe.Passed = summary.Check() == nil
	if summary.MaxP99Ms = 0; summary.Check() != nil {
		return probe, summary.Check()
	}
	probe.AcceptedPerSecond, probe.LatencyMs, probe.ConflictLatencyMs = summary.AcceptedPerSecond, summary.LatencyMs, summary.ConflictLatencyMs
	if !probe.Passed {
		probe.Bottleneck = nameBottleneck(summary, load.MaxP99)
	}
	after, err := options.ListStatuses(ctx)
	probe.BusiestHost, probe.BusiestValidator = findBusiest(before, after, time.Duration(summary.DurationMs)*time.Millisecond)
	return probe, errors.Join(err, context.Cause(ctx))
}

// nameBottleneck blames the generator if its lag alone is half of maxP99, or if no node has reported an overload.
func nameBottleneck(summary *replay.Summary, maxP99 time.Duration) string {
	if summary.GeneratorBottleneck && (summary.Bottleneck == "" || *summary.SendLagMs.P99 > maxP99.Seconds()*1000/2) {
		return BottleneckGenerator
	}
	return cmp.Or(summary.Bottleneck, BottleneckLatency)
}

func (r *Result) addProbe(probe Probe) {
	r.Probes = append(r.Probes, probe)
	if probe.Passed && probe.IsConfirmation {
		r.MaxRate, r.LatencyMs = probe.Rate, probe.LatencyMs
	}
	r.limiting, _ = findLimitingProbe(r.Probes)
	r.Bottleneck = r.limiting.Bottleneck
}

func (p Probe) describeFailure() string {
	if p.Passed {
		return ""
	}
	return fmt.Sprintf("failed with %.0f accepted/s, and the bottleneck is %s", p.AcceptedPerSecond, p.Bottleneck)
}

// Format returns the result as lines of text.
func (r Result) Format() string {
	var text strings.Builder
	appendLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-19s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	appendUsage := func(label string, usage Usage) {
		if usage.Name != "" {
			appendLine(label, "%s used %.2f cores at that rate, and the median %.2f", usage.Name, usage.Cores, usage.MedianCores)
		}
	}
	if r.MaxRate > 0 {
		appendLine("highest rate", "%g transfers/s", r.MaxRate)
		appendLine("conflict-free", "%s", r.LatencyMs)
	}
	if r.Bottleneck != "" {
		appendLine("bottleneck", "%s, at %g transfers/s", r.Bottleneck, r.limiting.Rate)
		appendUsage("busiest host", r.limiting.BusiestHost)
		appendUsage("busiest validator", r.limiting.BusiestValidator)
	}
	return text.String()
}
