package node

import (
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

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
	return traffic
}

func readMetric(metric prometheus.Metric) *dto.Metric {
	var value dto.Metric
	_ = metric.Write(&value) // Counters and histograms never fail.
	return &value
}
