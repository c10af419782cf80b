package dashboard

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
)

func pollAtSecond(t *testing.T, p *poller, second int64) (document overview) {
	t.Helper()
	require.NoError(t, json.Unmarshal(p.pollNetwork(t.Context(), time.Unix(second, 0)).encodedOverview, &document))
	return document
}

// newTrafficStatus returns a status whose latency buckets end at 100 ms, 200 ms and infinity.
func newTrafficStatus(health string, acceptedCount, rejectedCount uint64, latencyCounts ...uint64) *client.Status {
	return &client.Status{Health: health, Traffic: client.Traffic{
		AcceptedTransfers: acceptedCount, RejectedAnswers: rejectedCount, LatencyBoundsMs: []float64{100, 200}, LatencyCounts: latencyCounts,
	}}
}

func TestSamplesDescribeTheWholeNetwork(t *testing.T) {
	const serving, stalled = client.HealthServing, client.HealthStalled
	restarted := newTrafficStatus(serving, 1, 1, 1, 0, 0)
	restarted.StartedAtUnixMs = 1
	for name, test := range map[string]struct {
		current  []*client.Status
		expected string
	}{
		"sums answers, and counts each block once": {
			[]*client.Status{newTrafficStatus(serving, 210, 14, 60, 10, 10), newTrafficStatus(serving, 210, 12, 10, 60, 10)},
			`"accepted_per_second":100,"rejected_per_second":3,"p50_ms":100,"p99_ms":198}`,
		},
		"ignores the rate of a node that catches up": {
			[]*client.Status{newTrafficStatus(serving, 30, 10, 10, 10, 10), newTrafficStatus(client.HealthCatchingUp, 9000, 10, 10, 10, 10)},
			`"accepted_per_second":10,"rejected_per_second":0,"p50_ms":null,"p99_ms":null}`,
		},
		"a stall has rate 0": {
			[]*client.Status{newTrafficStatus(stalled, 10, 10, 10, 10, 10), nil},
			`"accepted_per_second":0,"rejected_per_second":0,"p50_ms":null,"p99_ms":null}`,
		},
		"marks a p99 above the highest bound": {
			[]*client.Status{newTrafficStatus(serving, 10, 10, 100, 10, 20)},
			`"p50_ms":55.6,"p99_ms":200,"is_p99_capped":true}`,
		},
		"restarted, silent and older nodes give no values": {
			[]*client.Status{restarted, nil, {Health: serving}},
			`"accepted_per_second":null,"rejected_per_second":null,"p50_ms":null,"p99_ms":null}`,
		},
	} {
		source := newFakeSource(len(test.current), 1)
		p := &poller{source: source}
		for index := range test.current {
			source.report.Nodes[index].Detail = newTrafficStatus(serving, 10, 10, 10, 10, 10)
		}
		pollAtSecond(t, p, 100)
		for index, status := range test.current {
			if source.report.Nodes[index].Detail = status; status == nil {
				source.report.Nodes[index].Health = inventory.HealthUnreachable
			}
		}
		encoded, err := json.Marshal(pollAtSecond(t, p, 102).Samples[1])
		if err != nil || !strings.HasSuffix(string(encoded), test.expected) {
			t.Errorf("%s: got %s (%v), expected %s", name, encoded, err, test.expected)
		}
	}
}

func TestQuantileIsInTheBucketOfTheExactValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		latencies := rapid.SliceOfN(rapid.IntRange(1, 400), 1, 200).Draw(t, "latencies")
		percentile := rapid.IntRange(1, 3).Draw(t, "quartile") * 25
		h := histogram{boundsMs: []float64{100, 200, 300, 400}, counts: make([]uint64, 5), totalCount: uint64(len(latencies))}
		for _, latency := range latencies {
			h.counts[(latency-1)/100]++
		}
		slices.Sort(latencies)
		lowerMs := float64((latencies[(len(latencies)*percentile+99)/100-1] - 1) / 100 * 100)
		if value, isCapped := h.estimateQuantile(float64(percentile) / 100); isCapped || *value < lowerMs || *value > lowerMs+100 {
			t.Fatalf("p%d is %v, expected %v to %v", percentile, *value, lowerMs, lowerMs+100)
		}
	})
}

func TestHistoryIsBoundedAndEndsWithItsNetwork(t *testing.T) {
	source := newFakeSource(1, 1)
	source.events = make([]events.Event, 2*maxEvents)
	p := &poller{source: source}
	for second := range int64(maxSamples + 10) {
		source.report.Nodes[0].Detail = &client.Status{Traffic: client.Traffic{LastConflictID: fmt.Sprint(second)}}
		require.NoError(t, p.updateOverview(t.Context(), time.Unix(second, 0)))
	}
	document := pollAtSecond(t, p, 1000)
	if len(document.Samples) != maxSamples || len(document.Events) != maxEvents || !slices.Equal(document.ConflictIDs, []string{"906", "907", "908", "909"}) {
		t.Errorf("got %d samples, %d events and conflicts %v", len(document.Samples), len(document.Events), document.ConflictIDs)
	}

	source.err = errors.New("no network")
	if document = pollAtSecond(t, p, 1001); document.Error != "no network" || document.PolledAtUnixMs != 1_000_000 || len(document.Nodes) != 1 {
		t.Errorf("got error %q at %d with %d nodes, expected the previous poll and the error", document.Error, document.PolledAtUnixMs, len(document.Nodes))
	}

	source.err, source.genesis, source.report.Nodes[0].Detail = nil, &chain.Genesis{Hash: chain.Hash{2}}, &client.Status{}
	if document = pollAtSecond(t, p, 1002); document.Error != "" || len(document.Samples) != 1 || len(document.ConflictIDs) != 0 {
		t.Errorf("got error %q, %d samples and conflicts %v, expected a new history", document.Error, len(document.Samples), document.ConflictIDs)
	}
}

func TestDrainedNodesAreOmitted(t *testing.T) {
	source := newFakeSource(3, 1)
	source.report.Nodes[0].State = inventory.Drained
	source.report.Outliers = []inventory.OutlierGroup{{Reason: "drained", Nodes: []string{"n0"}}, {Reason: "paused", Nodes: []string{"n1"}}}
	document := pollAtSecond(t, &poller{source: source}, 1)
	if len(document.Nodes) != 2 || len(document.Outliers) != 1 || document.Outliers[0].Reason != "paused" {
		t.Errorf("got nodes %v and outliers %v, expected none for n0", document.Nodes, document.Outliers)
	}
}

func TestLateAnswersCountOnlyAfterAStallOfTheNetwork(t *testing.T) {
	for stalledCount, expectedP99Ms := range map[int]float64{1: 99, 3: 200} {
		source := newFakeSource(3, 1)
		p := &poller{source: source, interval: time.Second}
		var document overview
		// The stalled nodes serve from second 1 on, and give their late answers in second 2.
		for second := range uint64(3) {
			for index := range source.report.Nodes {
				node := &source.report.Nodes[index]
				node.Health, node.Detail = client.HealthServing, newTrafficStatus(client.HealthServing, 0, 0, 100*second, 0, 0)
				if index < stalledCount && second == 0 {
					node.Health, node.Detail.Health = client.HealthStalled, client.HealthStalled
				} else if index < stalledCount && second == 2 {
					node.Detail.Traffic.LatencyCounts[2] = 50
				}
			}
			document = pollAtSecond(t, p, 100+int64(second))
		}
		require.Equal(t, expectedP99Ms, *document.Samples[2].P99Ms, "%d stalled nodes", stalledCount)
	}
}
