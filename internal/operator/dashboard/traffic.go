package dashboard

import (
	"math"
	"slices"
	"time"

	"rowena.example/snownet/client"
)

// sample describes the interval between two polls. A nil value was not measurable, and is a gap in
// its chart.
type sample struct {
	UnixMs            int64    `json:"unix_ms"`
	AcceptedPerSecond *float64 `json:"accepted_per_second"`
	RejectedPerSecond *float64 `json:"rejected_per_second"`
	P50Ms             *float64 `json:"p50_ms"`
	P99Ms             *float64 `json:"p99_ms"`
	// IsP99Capped means that the p99 is above the histogram's highest bound, which P99Ms then holds.
	IsP99Capped bool `json:"is_p99_capped,omitempty"`
	IsP50Capped bool `json:"is_p50_capped,omitempty"`
}

// statusChange is two consecutive reports of one process.
type statusChange struct {
	previous, current *client.Status
	// wasIsolated means that the node has recently been out of service while most others served.
	// Its clients got their answers elsewhere, so its own late answers are nobody's latency.
	wasIsolated bool
}

// measureTraffic derives the network's rates and latencies from changes that took elapsed.
//
// Every node executes every block, so the accepted rate is the median over the nodes that served
// throughout: one that catches up is faster than the network, and one that is cut off is slower.
// Each node answers only its own clients, so rejections and latency histograms are summed.
func measureTraffic(changes []statusChange, elapsed time.Duration) (result sample) {
	var acceptedCounts []uint64
	var rejectedCount uint64
	var latencies histogram
	var reportingCount, stalledCount int
	for _, change := range changes {
		previous, current := change.previous.Traffic, change.current.Traffic
		if len(current.LatencyCounts) == 0 { // The node's release does not report traffic.
			continue
		}
		reportingCount++
		if client.IsServing(change.previous.Health) && client.IsServing(change.current.Health) {
			acceptedCounts = append(acceptedCounts, current.AcceptedTransfers-previous.AcceptedTransfers)
		} else if change.current.Health == client.HealthStalled && current.AcceptedTransfers == previous.AcceptedTransfers {
			stalledCount++
		}
		if !change.wasIsolated {
			rejectedCount += current.RejectedAnswers - previous.RejectedAnswers
			latencies.addDifference(previous, current)
		}
	}
	if reportingCount == 0 || elapsed <= 0 {
		return result
	}
	computeRate := func(count uint64) *float64 { return new(roundToTenth(float64(count) / elapsed.Seconds())) }
	result.RejectedPerSecond = computeRate(rejectedCount)
	if len(acceptedCounts) > 0 {
		slices.Sort(acceptedCounts)
		result.AcceptedPerSecond = computeRate(acceptedCounts[len(acceptedCounts)/2])
	} else if stalledCount > 0 {
		result.AcceptedPerSecond = computeRate(0)
	}
	result.P50Ms, result.IsP50Capped = latencies.estimateQuantile(0.5)
	result.P99Ms, result.IsP99Capped = latencies.estimateQuantile(0.99)
	return result
}

// histogram has the layout of client.Traffic: counts has one more element than boundsMs.
type histogram struct {
	boundsMs   []float64
	counts     []uint64
	totalCount uint64
	// maxMs bounds every latency. It is infinite if a node's release does not tell.
	maxMs float64
}

// addDifference adds the latencies observed between two readings. It ignores a node whose bounds
// differ from the first node's.
func (h *histogram) addDifference(previous, current client.Traffic) {
	bucketCount := len(current.LatencyBoundsMs) + 1
	if bucketCount < 2 || len(previous.LatencyCounts) != bucketCount || len(current.LatencyCounts) != bucketCount {
		return
	}
	if h.counts == nil {
		h.boundsMs, h.counts = current.LatencyBoundsMs, make([]uint64, bucketCount)
	} else if !slices.Equal(h.boundsMs, current.LatencyBoundsMs) {
		return
	}
	var previousCount, addedCount uint64
	for index := range h.counts {
		count := current.LatencyCounts[index] - previous.LatencyCounts[index]
		h.counts[index] += count
		previousCount, addedCount = previousCount+previous.LatencyCounts[index], addedCount+count
	}
	if h.totalCount += addedCount; addedCount == 0 {
		return
	}
	if index := slices.IndexFunc(current.SlowestAnswers, func(answer client.SlowAnswer) bool { return answer.AnswerCount > previousCount }); index >= 0 {
		h.maxMs = max(h.maxMs, current.SlowestAnswers[index].LatencyMs)
	} else {
		h.maxMs = math.Inf(1)
	}
}

// estimateQuantile interpolates linearly inside the quantile's bucket, which ends at the slowest answer. It returns
// nil for an empty histogram, and the highest bound with isCapped for the unbounded bucket.
func (h *histogram) estimateQuantile(quantile float64) (valueMs *float64, isCapped bool) {
	if h.totalCount == 0 {
		return nil, false
	}
	rank, lowerMs := quantile*float64(h.totalCount), 0.0
	for index, upperMs := range h.boundsMs {
		count := float64(h.counts[index])
		if count >= rank {
			return new(roundToTenth(lowerMs + (max(lowerMs, min(upperMs, h.maxMs))-lowerMs)*rank/count)), false
		}
		rank, lowerMs = rank-count, upperMs
	}
	return &lowerMs, true
}

func roundToTenth(value float64) float64 { return math.Round(value*10) / 10 }
