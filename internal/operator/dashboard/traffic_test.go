package dashboard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestP99IsNotAboveTheSlowestAnswerOfItsInterval(t *testing.T) {
	bounds := []float64{200, 300}
	previous := client.Traffic{LatencyBoundsMs: bounds, LatencyCounts: []uint64{0, 5, 0}}
	current := client.Traffic{LatencyBoundsMs: bounds, LatencyCounts: []uint64{90, 15, 0}}
	for expected, slowest := range map[float64][]client.SlowAnswer{290: nil, 263.9: {{AnswerCount: 5, LatencyMs: 299}, {AnswerCount: 60, LatencyMs: 271}, {AnswerCount: 105, LatencyMs: 150}}} {
		var latencies histogram
		current.SlowestAnswers = slowest
		latencies.addDifference(previous, current)
		p99Ms, _ := latencies.estimateQuantile(0.99)
		require.Equal(t, expected, *p99Ms)
	}
}
