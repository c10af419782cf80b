package sim

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"rowena.example/snownet/internal/protocol/engine"
)

// Percentiles summarize a set of values.
type Percentiles struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Latencies are the times from the sending of some transfers to their answers.
type Latencies struct {
	Sent int `json:"sent"`
	// Pending transfers never got an answer, and are left out of the percentiles.
	Pending        int         `json:"pending"`
	ConflictFreeMs Percentiles `json:"conflict_free_ms"`
	// ConflictGroupMs runs until both sides of a double-spend have their answer.
	ConflictGroupMs Percentiles `json:"conflict_group_ms"`
}

// Interval describes a span of the measurement. Its Latencies are of the transfers sent in it.
type Interval struct {
	Latencies
	// AnswerRate and BlockRate count the answers given and the blocks accepted, for each second.
	AnswerRate float64 `json:"answers_per_second"`
	BlockRate  float64 `json:"blocks_per_second"`
	// Proposed counts the proposed blocks, so its excess over the accepted ones is the abandoned ones.
	Proposed int `json:"proposed_blocks"`
	// CPUPercent is over the machines.
	CPUPercent Percentiles `json:"cpu_percent"`
}

// Recovery describes the time after a fault's end.
type Recovery struct {
	// Latencies are of the transfers sent after the end.
	Latencies
	// BacklogMs runs from the end to the last answer to an earlier transfer.
	BacklogMs float64 `json:"backlog_ms"`
}

// NamedValue is one row of a report.
type NamedValue[T any] struct {
	Name  string `json:"name"`
	Value T      `json:"value"`
}

// LoadReport is the result of RunLoad.
type LoadReport struct {
	Interval
	Recovery *Recovery  `json:"recovery,omitempty"`
	Timeline []Interval `json:"timeline"`
	// Stages are the engines' own measurements, in milliseconds.
	Stages []NamedValue[Percentiles] `json:"stages_ms"`
	// CPUByKind splits the mean machine's CPU percentage by the kind of work.
	CPUByKind []NamedValue[float64] `json:"cpu_percent_by_kind"`
	// Rates are means for one validator and one second.
	Rates []NamedValue[float64] `json:"rates"`
	// Counters has the growth of the clients' counters, and of each field of engine.Counters over all validators.
	Counters []NamedValue[float64] `json:"counters"`
	// Violation is the checker's first finding, if any.
	Violation string `json:"violation,omitempty"`
}

func computePercentiles(values []float64) Percentiles {
	if len(values) == 0 {
		return Percentiles{}
	}
	slices.Sort(values)
	last := len(values) - 1
	return Percentiles{values[last/2], values[last*99/100], values[last]}
}

// summarizeDurations returns percentiles in whole milliseconds.
func summarizeDurations(durations []time.Duration) Percentiles {
	values := make([]float64, len(durations))
	for index, duration := range durations {
		values[index] = float64(duration.Milliseconds())
	}
	return computePercentiles(values)
}

func summarizeRequests(requests []*request) Latencies {
	conflictFree, conflictGroups, pendingCount := listLatencies(requests)
	return Latencies{len(requests), pendingCount, summarizeDurations(conflictFree), summarizeDurations(conflictGroups)}
}

// sample is the state of every counter at one time.
type sample struct {
	at                           time.Duration
	acceptedCount, proposedCount int
	usages                       []usage
	counters                     []NamedValue[float64]
}

func (c *Cluster) takeSample() sample {
	s := sample{at: c.now, acceptedCount: len(c.checker.accepted), proposedCount: len(c.checker.blocks)}
	for _, m := range c.machines {
		s.usages = append(s.usages, m.usage)
	}
	var sums []NamedValue[float64]
	for _, n := range c.nodes {
		counters := n.status.Counters
		if n.isRunning() {
			counters = n.engine.GetStatus(n.readClock()).Counters
		}
		for index, counter := range listCounters("", reflect.ValueOf(counters)) {
			if index == len(sums) {
				sums = append(sums, NamedValue[float64]{Name: counter.Name})
			}
			sums[index].Value += counter.Value
		}
	}
	s.counters = append(sums, NamedValue[float64]{"ClientsThrottled", float64(c.clients.throttledCount)},
		NamedValue[float64]{"ClientFailovers", float64(c.clients.failoverCount)})
	return s
}

// listCounters returns the unsigned integers in value and its nested structs, named by their fields.
func listCounters(name string, value reflect.Value) (counters []NamedValue[float64]) {
	if value.CanUint() {
		return []NamedValue[float64]{{name, float64(value.Uint())}}
	}
	if value.Kind() == reflect.Struct {
		for field, fieldValue := range value.Fields() {
			counters = append(counters, listCounters(name+field.Name, fieldValue)...)
		}
	}
	return counters
}

// listUsagesSince returns what each machine of first has done until s.
func (s *sample) listUsagesSince(first *sample) []usage {
	usages := slices.Clone(s.usages[:len(first.usages)])
	for index := range usages {
		usages[index].addUsage(&first.usages[index], -1)
	}
	return usages
}

func (c *Cluster) summarizeInterval(first, last *sample) Interval {
	elapsed, answerCount := last.at-first.at, 0
	for _, r := range c.clients.listRequests(0, last.at) {
		if answeredAt := r.sentAt + r.latency; r.isAnswered && answeredAt >= first.at && answeredAt < last.at {
			answerCount++
		}
	}
	var busyPercents []float64
	for _, used := range last.listUsagesSince(first) {
		busyPercents = append(busyPercents, used.getBusyPercent(elapsed))
	}
	return Interval{
		Latencies: summarizeRequests(c.clients.listRequests(first.at, last.at)), AnswerRate: float64(answerCount) / elapsed.Seconds(),
		BlockRate: float64(last.acceptedCount-first.acceptedCount) / elapsed.Seconds(), Proposed: last.proposedCount - first.proposedCount,
		CPUPercent: computePercentiles(busyPercents),
	}
}

// summarizeStages also ends the collection of stage times.
func (c *Cluster) summarizeStages() (stages []NamedValue[Percentiles]) {
	merged := map[engine.Stage][]time.Duration{}
	for _, s := range c.machineShards {
		for stage, durations := range s.stageTimes {
			merged[stage] = append(merged[stage], durations...)
		}
		s.stageTimes = nil
	}
	for _, stage := range slices.Sorted(maps.Keys(merged)) {
		stages = append(stages, NamedValue[Percentiles]{string(stage), summarizeDurations(merged[stage])})
	}
	return stages
}

func (c *Cluster) summarizeRecovery(endedAt time.Duration, samples []sample) *Recovery {
	measuredUntil := samples[len(samples)-1].at
	if endedAt >= measuredUntil {
		return nil
	}
	recovery := &Recovery{Latencies: summarizeRequests(c.clients.listRequests(endedAt, measuredUntil))}
	for _, r := range c.clients.listRequests(0, endedAt) {
		answeredAt := c.now
		if r.isAnswered {
			answeredAt = r.sentAt + r.latency
		}
		recovery.BacklogMs = max(recovery.BacklogMs, float64((answeredAt - endedAt).Milliseconds()))
	}
	return recovery
}

func (c *Cluster) buildReport(samples []sample) *LoadReport {
	first, last := &samples[0], &samples[len(samples)-1]
	report := &LoadReport{Interval: c.summarizeInterval(first, last), Counters: slices.Clone(last.counters)}
	for index := range samples[1:] {
		report.Timeline = append(report.Timeline, c.summarizeInterval(&samples[index], &samples[index+1]))
	}
	for index, counter := range first.counters {
		report.Counters[index].Value -= counter.Value
	}
	var total usage
	for _, used := range last.listUsagesSince(first) {
		total.addUsage(&used, 1)
	}
	seconds := (last.at - first.at).Seconds()
	addCPU := func(name string, busyTime time.Duration) {
		report.CPUByKind = append(report.CPUByKind, NamedValue[float64]{name, 100 * busyTime.Seconds() / seconds / float64(len(first.usages))})
	}
	for kind, cost := range unitCosts {
		addCPU(cost.name, total.busyTimes[kind])
	}
	addCPU("idle polling", total.pollTime)
	for _, counted := range []NamedValue[uint64]{
		{"datagrams sent", total.unitCounts[sendDatagramCost]}, {"datagrams dropped", total.droppedDatagramCount},
		{"messages sent", total.sentMessageCount}, {"KB sent", total.sentByteCount / 1000}, {"syncs", total.unitCounts[syncCost]},
		{"wake-ups", total.unitCounts[wakeUpCost]}, {"signatures", total.unitCounts[signatureCost]},
	} {
		report.Rates = append(report.Rates, NamedValue[float64]{counted.Name, float64(counted.Value) / seconds / float64(len(c.nodes))})
	}
	if c.checker.violation != nil {
		report.Violation = c.checker.violation.Error()
	}
	return report
}
