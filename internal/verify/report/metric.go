package report

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"

	"rowena.example/snownet/internal/load/replay"
)

// Metric is one figure of a Phase.
type Metric struct {
	Name string
	// Measure returns +Inf for a latency that falls on a pending transfer.
	Measure     func(Phase) (value float64, isMeasured bool)
	FormatValue func(value float64) string
}

// The metrics that limits and comparisons refer to.
var (
	P50         = Metric{"p50", func(p Phase) (float64, bool) { return getPercentile(p.LatencyMs, p.LatencyMs.P50) }, formatMilliseconds}
	P99         = Metric{"p99", func(p Phase) (float64, bool) { return getPercentile(p.LatencyMs, p.LatencyMs.P99) }, formatMilliseconds}
	MaxLatency  = Metric{"max", func(p Phase) (float64, bool) { return getPercentile(p.LatencyMs, p.LatencyMs.Max) }, formatMilliseconds}
	ConflictP99 = Metric{"conflict p99", func(p Phase) (float64, bool) { return getPercentile(p.ConflictLatencyMs, p.ConflictLatencyMs.P99) }, formatMilliseconds}
	Throughput  = Metric{"throughput", func(p Phase) (float64, bool) { return p.AcceptedPerSecond, p.EndSeconds > 0 }, formatRate}
	CPU         = Metric{"CPU", func(p Phase) (float64, bool) { return getOptional(p.CPUCores) }, formatCores}
	Memory      = Metric{"memory", func(p Phase) (float64, bool) { return getOptional(p.PeakMemoryBytes) }, formatBytes}
	Disk        = Metric{"disk", func(p Phase) (float64, bool) { return getOptional(p.PeakDiskBytes) }, formatBytes}
)

// phaseMetrics are the columns of the table of phases.
var phaseMetrics = []Metric{P50, P99, MaxLatency, Throughput, CPU, Memory, Disk}

// FormatPhase returns the metric's value in phase, or a dash.
func (m Metric) FormatPhase(phase Phase) string {
	if value, isMeasured := m.Measure(phase); isMeasured {
		return m.FormatValue(value)
	}
	return "-"
}

func getPercentile(latency replay.Latency, percentile *float64) (milliseconds float64, isMeasured bool) {
	if percentile == nil {
		return math.Inf(1), latency.Count > 0
	}
	return *percentile, latency.Count > 0
}

func getOptional(value *float64) (float64, bool) {
	if value == nil {
		return 0, false
	}
	return *value, true
}

func formatMilliseconds(milliseconds float64) string {
	if math.IsInf(milliseconds, 1) {
		return "pending"
	}
	return formatNumber(milliseconds) + " ms"
}

func formatNumber(value float64) string { return humanize.Commaf(math.Round(value)) }

func formatRate(perSecond float64) string { return formatNumber(perSecond) + "/s" }

func formatCores(cores float64) string { return fmt.Sprintf("%.2f cores", cores) }

func formatBytes(size float64) string { return humanize.IBytes(uint64(size)) }

func (p Phase) containsSeconds(seconds float64) bool {
	return seconds >= p.BeginSeconds && seconds < p.EndSeconds
}

// SummarizeResources sets the CPU, memory and disk figures from the samples that fall in the phase.
func (p *Phase) SummarizeResources(samples []Sample) {
	var cpuSum, cpuCount float64
	raisePeak := func(peak **float64, spread *Spread) {
		if spread != nil && (*peak == nil || spread.Max > **peak) {
			*peak = &spread.Max
		}
	}
	for _, sample := range samples {
		if !p.containsSeconds(sample.Seconds) {
			continue
		}
		raisePeak(&p.PeakMemoryBytes, sample.MemoryBytes)
		raisePeak(&p.PeakDiskBytes, sample.DiskBytes)
		if sample.CPUCores != nil {
			cpuSum, cpuCount = cpuSum+sample.CPUCores.Median, cpuCount+1
			p.CPUCores = new(cpuSum / cpuCount)
		}
	}
}
