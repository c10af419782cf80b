package report

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"rowena.example/snownet/internal/operator/plan"
)

// maxPointCount bounds a line. A longer one keeps the lowest and the highest point of each group of
// neighbors, so that a spike or a stall stays visible.
const maxPointCount = 2000

// chartData is the input of page/charts.js.
type chartData struct {
	EndSeconds float64 `json:"endSeconds"`
	Phases     []Phase `json:"phases"`
	Events     []Event `json:"events"`
	Charts     []chart `json:"charts"`
}

type chart struct {
	Title string `json:"title"`
	// Unit is "ms", "bytes", "cores" or empty.
	Unit string `json:"unit"`
	// IsWide charts take a whole row, and name the phases.
	IsWide    bool   `json:"isWide"`
	IsStepped bool   `json:"isStepped"`
	Lines     []line `json:"lines"`
}

type line struct {
	Label  string  `json:"label"`
	Points []point `json:"points"`
}

// point has a nil Value where nothing was measured, or where a percentile is pending.
type point struct {
	Seconds float64  `json:"x"`
	Value   *float64 `json:"y"`
}

func newLine(label string, points []point) line {
	if len(points) <= maxPointCount {
		return line{label, points}
	}
	getRank := func(candidate point) float64 { return *cmp.Or(candidate.Value, new(math.Inf(1))) }
	compareValues := func(a, b point) int { return cmp.Compare(getRank(a), getRank(b)) }
	var kept []point
	for group := range slices.Chunk(points, 2*len(points)/maxPointCount+1) {
		extremes := []point{slices.MinFunc(group, compareValues), slices.MaxFunc(group, compareValues)}
		slices.SortFunc(extremes, func(a, b point) int { return cmp.Compare(a.Seconds, b.Seconds) })
		kept = append(kept, slices.Compact(extremes)...)
	}
	return line{label, kept}
}

func (r *Run) buildLatencyLine(label string, metric Metric) line {
	var points []point
	for _, second := range r.Replay.Series {
		if value, isMeasured := metric.Measure(Phase{LatencyMs: second.LatencyMs}); isMeasured {
			points = append(points, point{float64(second.Second) + 0.5, getFinite(value)})
		}
	}
	return newLine(label, points)
}

// buildPendingLine shows an outage, in which no percentile has a value. Each second with a pending
// transfer gets the time for which that transfer had waited when the run ended.
func (r *Run) buildPendingLine() line {
	var points []point
	for _, second := range r.Replay.Series {
		middle := point{Seconds: float64(second.Second) + 0.5}
		if second.Pending > 0 {
			middle.Value = new(1000 * max(0, r.Total.EndSeconds-middle.Seconds))
		}
		points = append(points, middle)
	}
	return newLine("pending", points)
}

// buildThroughputLines omits the last second of the schedule and all later ones, which are partial.
func (r *Run) buildThroughputLines() []line {
	var accepted, sent []point
	series := r.Replay.Series[:max(0, len(r.Replay.Series)-1)]
	for _, second := range series {
		acceptedCount := 0.0
		if second.Second >= 0 && second.Second < int64(len(r.AcceptedBySecond)) {
			acceptedCount = float64(r.AcceptedBySecond[second.Second])
		}
		middle := float64(second.Second) + 0.5
		accepted, sent = append(accepted, point{middle, &acceptedCount}), append(sent, point{middle, new(float64(second.Submitted))})
	}
	return []line{newLine("accepted", accepted), newLine("sent", sent)}
}

func (r *Run) buildSampleLine(label string, getValue func(Sample) *float64) line {
	var points []point
	for _, sample := range r.Samples {
		points = append(points, point{sample.Seconds, getValue(sample)})
	}
	return newLine(label, points)
}

// buildSpreadLines returns the lines of the median, the highest and the lowest node.
func (r *Run) buildSpreadLines(labelPrefix string, getSpread func(Sample) *Spread) []line {
	buildLine := func(label string, getValue func(Spread) float64) line {
		return r.buildSampleLine(labelPrefix+label, func(sample Sample) *float64 {
			if spread := getSpread(sample); spread != nil {
				return new(getValue(*spread))
			}
			return nil
		})
	}
	return []line{
		buildLine("median", func(spread Spread) float64 { return spread.Median }),
		buildLine("highest", func(spread Spread) float64 { return spread.Max }),
		buildLine("lowest", func(spread Spread) float64 { return spread.Min }),
	}
}

// buildCountLines returns a line for each key that occurs in some sample: first those in order.
func (r *Run) buildCountLines(order []string, getCounts func(Sample) map[string]int) (lines []line) {
	occurring := map[string]int{}
	for _, sample := range r.Samples {
		maps.Copy(occurring, getCounts(sample))
	}
	for _, key := range slices.Concat(order, slices.Sorted(maps.Keys(occurring))) {
		if _, occurs := occurring[key]; occurs {
			lines = append(lines, r.buildSampleLine(key, func(sample Sample) *float64 { return new(float64(getCounts(sample)[key])) }))
			delete(occurring, key)
		}
	}
	return lines
}

func getHeight(sample Sample) *Spread { return sample.Height }
func getCPU(sample Sample) *Spread    { return sample.CPUCores }
func getMemory(sample Sample) *Spread { return sample.MemoryBytes }
func getDisk(sample Sample) *Spread   { return sample.DiskBytes }

func (r *Run) buildCharts() chartData {
	data := chartData{EndSeconds: r.Total.EndSeconds, Phases: r.Phases, Events: r.Events[:min(len(r.Events), maxListedEventCount)]}
	if r.Replay == nil {
		return data
	}
	roster := r.buildSampleLine("roster size", func(sample Sample) *float64 {
		if sample.RosterSize == 0 {
			return nil
		}
		return new(float64(sample.RosterSize))
	})
	data.Charts = []chart{
		{Title: "Latency of conflict-free transfers, by scheduled second", Unit: "ms", IsWide: true,
			Lines: []line{r.buildLatencyLine("p50", P50), r.buildLatencyLine("p99", P99), r.buildLatencyLine("max", MaxLatency), r.buildPendingLine()}},
		{Title: "Transfers a second", Lines: r.buildThroughputLines()},
		{Title: "Accepted height of the nodes that answer", Lines: r.buildSpreadLines("", getHeight)},
		{Title: "Nodes by health", IsStepped: true, Lines: r.buildCountLines(plan.HealthValues, func(sample Sample) map[string]int { return sample.HealthCounts })},
		{Title: "Nodes by release", IsStepped: true, Lines: r.buildCountLines([]string{r.Setup.Release}, func(sample Sample) map[string]int { return sample.ReleaseCounts })},
		{Title: "Validators in the roster", IsStepped: true, Lines: []line{roster}},
		{Title: "CPU of a node, in cores", Unit: "cores", Lines: r.buildSpreadLines("", getCPU)},
		{Title: "Memory of a node", Unit: "bytes", Lines: r.buildSpreadLines("", getMemory)},
		{Title: "Disk of a node", Unit: "bytes", Lines: r.buildSpreadLines("", getDisk)},
	}
	return data
}

// buildCharts overlays the two runs, with the phases of B.
func (c *Comparison) buildCharts() chartData {
	a, b := c.runA, c.runB
	data := chartData{EndSeconds: max(a.Total.EndSeconds, b.Total.EndSeconds), Phases: b.Phases}
	if a.Replay == nil || b.Replay == nil {
		return data
	}
	overlayMedians := func(getSpread func(Sample) *Spread) []line {
		return []line{a.buildSpreadLines("A ", getSpread)[0], b.buildSpreadLines("B ", getSpread)[0]}
	}
	data.Charts = []chart{
		{Title: "p50 latency", Unit: "ms", IsWide: true, Lines: []line{a.buildLatencyLine("A", P50), b.buildLatencyLine("B", P50)}},
		{Title: "p99 latency", Unit: "ms", Lines: []line{a.buildLatencyLine("A", P99), b.buildLatencyLine("B", P99)}},
		{Title: "Accepted height", Lines: overlayMedians(getHeight)},
		{Title: "CPU of a node, in cores", Unit: "cores", Lines: overlayMedians(getCPU)},
		{Title: "Memory of a node", Unit: "bytes", Lines: overlayMedians(getMemory)},
	}
	return data
}
