package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

func TestTrafficReportsTheMetrics(t *testing.T) {
	metrics, genesisHash := newMetricSet(func() client.Status { return client.Status{} }), chain.Hash{1}
	winner := chain.NonceUse{Payment: firstPayment, Outcome: chain.Accepted}
	metrics.countExecuted([]chain.ExecutedBlock{{Outcomes: []chain.Outcome{chain.Accepted, chain.InsufficientFunds}}})
	metrics.countRejections([]engine.Decision{
		{Payment: firstPayment, Use: winner}, {Payment: rivalPayment, Use: winner},
		{Payment: laterPayment, Use: chain.NonceUse{Payment: laterPayment, Outcome: chain.InsufficientFunds}},
	})
	for _, duration := range []time.Duration{250 * time.Millisecond, 260 * time.Millisecond, time.Hour} {
		metrics.observeStages([]engine.StageTime{{Stage: engine.StageTotal, Duration: duration}})
	}

	traffic := metrics.readTraffic(genesisHash)
	expectedCounts := make([]uint64, len(latencyBuckets)+1)
	expectedCounts[slices.Index(traffic.LatencyBoundsMs, 300)], expectedCounts[len(latencyBuckets)] = 2, 1
	if traffic.AcceptedTransfers != 1 || traffic.RejectedAnswers != 2 || traffic.LastConflictID != rivalPayment.FormatID(genesisHash) || !slices.Equal(traffic.LatencyCounts, expectedCounts) {
		t.Errorf("got %+v, expected 1 accepted, 2 rejected, the rival's ID and latency counts %v", traffic, expectedCounts)
	}
}

func TestSlowestAnswersBoundEverySuffix(t *testing.T) {
	var slowest slowestAnswers
	var latencies []float64
	for index := range 100 {
		latencyMs := 1000 - 7*index + 40*(index%3)
		slowest.addStages([]engine.StageTime{{Stage: engine.StageTotal, Duration: time.Duration(latencyMs) * time.Millisecond}})
		latencies = append(latencies, float64(latencyMs))
	}
	answers := slowest.listAnswers()
	require.Len(t, answers, maxSlowAnswerCount)
	for count := range latencies {
		index := slices.IndexFunc(answers, func(answer client.SlowAnswer) bool { return answer.AnswerCount > uint64(count) })
		require.GreaterOrEqual(t, answers[index].LatencyMs, slices.Max(latencies[count:]))
		if index > 0 {
			require.Equal(t, slices.Max(latencies[count:]), answers[index].LatencyMs)
		}
	}
}
