package node

import (
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

// maxSlowAnswerCount is about the number of records among a million random latencies.
const maxSlowAnswerCount = 16

// slowestAnswers keeps each answer that no later one has exceeded, so it gives the maximum since any count of answers.
type slowestAnswers struct {
	mutex       sync.Mutex
	answers     []client.SlowAnswer
	answerCount uint64
}

func (s *slowestAnswers) addStages(stages []engine.StageTime) {
	var added client.SlowAnswer
	for _, measurement := range stages {
		if measurement.Stage == engine.StageTotal {
			added.AnswerCount, added.LatencyMs = added.AnswerCount+1, max(added.LatencyMs, float64(measurement.Duration.Milliseconds()))
		}
	}
	if added.AnswerCount == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answerCount += added.AnswerCount
	added.AnswerCount = s.answerCount
	s.answers = append(slices.DeleteFunc(s.answers, func(answer client.SlowAnswer) bool { return answer.LatencyMs <= added.LatencyMs }), added)
	if len(s.answers) > maxSlowAnswerCount { // The two oldest become one, which still bounds both.
		s.answers[1].LatencyMs = s.answers[0].LatencyMs
		s.answers = slices.Delete(s.answers, 0, 1)
	}
}

func (s *slowestAnswers) listAnswers() []client.SlowAnswer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.answers)
}

// countRejections counts the rejections among decisions, and keeps the latest loser of a conflict.
func (m *metricSet) countRejections(decisions []engine.Decision) {
	for _, decision := range decisions {
		hasLost := decision.Payment != decision.Use.Payment
		if hasLost {
			m.lastConflictLoser.Store(new(decision.Payment))
		}
		if hasLost || decision.Use.Outcome != chain.Accepted {
			m.rejectedAnswers.Inc()
		}
	}
}

// readTraffic copies the transfer metrics into the status, so that a poll of every node's status,
// which costs one request a host, also gives the network's throughput and latency.
func (m *metricSet) readTraffic(genesisHash chain.Hash) client.Traffic {
	traffic := client.Traffic{
		AcceptedTransfers: uint64(readMetric(m.transfers[chain.Accepted]).GetCounter().GetValue()),
		RejectedAnswers:   uint64(readMetric(m.rejectedAnswers).GetCounter().GetValue()),
	}
	if loser := m.lastConflictLoser.Load(); loser != nil {
		traffic.LastConflictID = loser.FormatID(genesisHash)
	}
	histogram := readMetric(m.stageSeconds.WithLabelValues(string(engine.StageTotal)).(prometheus.Metric)).GetHistogram()
	var cumulativeCount uint64
	for _, bucket := range histogram.GetBucket() {
		traffic.LatencyBoundsMs = append(traffic.LatencyBoundsMs, bucket.GetUpperBound()*1000)
		traffic.LatencyCounts = append(traffic.LatencyCounts, bucket.GetCumulativeCount()-cumulativeCount)
		cumulativeCount = bucket.GetCumulativeCount()
	}
	traffic.LatencyCounts = append(traffic.LatencyCounts, histogram.GetSampleCount()-cumulativeCount)
	traffic.SlowestAnswers = m.slowestAnswers.listAnswers()
	return traffic
}

func readMetric(metric prometheus.Metric) *dto.Metric {
	var value dto.Metric
	_ = metric.Write(&value) // Counters and histograms never fail.
	return &value
}
