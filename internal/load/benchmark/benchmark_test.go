package benchmark

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/operator/inventory"
)

// newQueueModel returns Options for a network that decides capacity transfers a second after 200 ms, and queues the rest.
func newQueueModel(capacity float64, alterSummary func(*replay.Summary)) Options {
	var proposerSeconds float64
	return Options{
		Load:           replay.Options{Rate: DefaultStartRate, Duration: DefaultProbeDuration, MaxP99: DefaultMaxP99},
		ReportProgress: func(string, ...any) {},
		RunReplay: func(_ context.Context, load replay.Options) (*replay.Summary, error) {
			latency := replay.Latency{P99: new(200 + max(0, load.Rate/capacity-1)*float64(load.Duration.Milliseconds())), Count: 1}
			summary := &replay.Summary{LatencyMs: latency, ConflictLatencyMs: latency, MaxP99Ms: float64(load.MaxP99.Milliseconds()), DurationMs: load.Duration.Milliseconds()}
			if proposerSeconds += load.Duration.Seconds() / 2; load.Rate > capacity {
				summary.Bottleneck = "block size"
			}
			alterSummary(summary)
			return summary, nil
		},
		ListStatuses: func(context.Context) ([]inventory.NodeStatus, error) {
			return []inventory.NodeStatus{
				{Node: inventory.Node{Name: "n0", Host: "first"}, Detail: &client.Status{}},
				{Node: inventory.Node{Name: "n1", Host: "second"}, Detail: &client.Status{CPUSeconds: proposerSeconds}},
			}, nil
		},
	}
}

func TestSearchFindsTheRateThatLastsThroughTheConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for capacity := 130.0; capacity < 900_000; capacity *= 1.37 {
			result, err := Run(t.Context(), newQueueModel(capacity, func(*replay.Summary) {}))
			require.NoError(t, err)
			sustainedRate := capacity * (1 + 0.8/15) // The queue may take 0.8 s after 15 s.
			require.LessOrEqual(t, result.MaxRate, sustainedRate)
			require.Greater(t, result.MaxRate, sustainedRate/1.06)
			require.Less(t, len(result.Probes), 20)
			require.Equal(t, "block size", result.Bottleneck)
			require.Equal(t, Usage{Name: "second", Cores: 0.5}, result.limiting.BusiestHost)
			require.Contains(t, result.Format(), "n1 used 0.50 cores")
		}
	})
}

func TestSearchRepeatsAFailureThatLaterProbesContradict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isFirst := true
		result, err := Run(t.Context(), newQueueModel(10*DefaultStartRate, func(summary *replay.Summary) {
			if isFirst {
				summary.LatencyMs.P99, isFirst = new(2000.0), false
			}
		}))
		require.NoError(t, err)
		require.False(t, result.Probes[0].Passed)
		require.InEpsilon(t, 10*DefaultStartRate, result.MaxRate, 0.06)
		require.Equal(t, "block size", result.Bottleneck)
	})
}

func TestSearchEndsAtItsLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, err := Run(t.Context(), newQueueModel(1e9, func(*replay.Summary) {}))
		require.NoError(t, err)
		require.EqualValues(t, replay.MaxRate, result.MaxRate)

		options := newQueueModel(1e9, func(*replay.Summary) {})
		options.Load.MaxP99 = 100 * time.Millisecond
		result, err = Run(t.Context(), options)
		require.ErrorContains(t, err, "not even 100 transfers/s")
		require.Zero(t, result.MaxRate)
		require.Equal(t, BottleneckLatency, result.Bottleneck)
	})
}

func TestLateGeneratorIsTheBottleneck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, err := Run(t.Context(), newQueueModel(5000, func(summary *replay.Summary) {
			summary.GeneratorBottleneck, summary.SendLagMs = true, summary.LatencyMs
		}))
		require.NoError(t, err)
		require.Equal(t, BottleneckGenerator, result.Bottleneck)
	})
}

func TestWrongAnswerEndsTheSearch(t *testing.T) {
	result, err := Run(t.Context(), newQueueModel(5000, func(summary *replay.Summary) {
		summary.ViolationCount, summary.Violations = 1, []string{"two winners"}
	}))
	require.ErrorContains(t, err, "two winners")
	require.Zero(t, result.MaxRate)
}
