package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
)

// TestBacklogInNonceOrder stalls five nodes from 10 to 20 s and from 160 to 200 s. Each case lists
// the seconds at which transfers were sent and answered. Another promptCount are sent at 161 s and answered at 205 s.
func TestBacklogInNonceOrder(t *testing.T) {
	const noAnswer = 0
	for name, test := range map[string]struct {
		transfers        [][2]int64
		promptCount      int
		unexplainedCount uint64
	}{
		"behind older ones":          {transfers: [][2]int64{{160, 260}, {198, 262}, {199, 264}}, promptCount: 2},
		"after an earlier fault":     {transfers: [][2]int64{{11, 21}, {160, 260}, {198, 262}, {199, 264}}, promptCount: 2},
		"after a silence":            {transfers: [][2]int64{{160, 260}, {198, 262}, {199, 264}}, unexplainedCount: 2},
		"after too few answers":      {transfers: [][2]int64{{160, 260}, {198, 262}, {199, 264}}, promptCount: 1, unexplainedCount: 1},
		"long after older ones":      {transfers: [][2]int64{{160, 260}, {198, 263}}, promptCount: 2, unexplainedCount: 1},
		"without older ones":         {transfers: [][2]int64{{199, 260}}, promptCount: 2, unexplainedCount: 1},
		"behind a newer one":         {transfers: [][2]int64{{160, 205}, {198, 260}, {199, 260}}, promptCount: 2, unexplainedCount: 1},
		"beyond the oldest's limit":  {transfers: [][2]int64{{160, 269}, {199, 271}}, promptCount: 2, unexplainedCount: 1},
		"behind an earlier fault's":  {transfers: [][2]int64{{11, 260}, {199, 260}}, promptCount: 2, unexplainedCount: 2},
		"pending behind an old one":  {transfers: [][2]int64{{160, 260}, {199, noAnswer}}, promptCount: 2, unexplainedCount: 1},
		"answered behind a lost one": {transfers: [][2]int64{{160, noAnswer}, {199, 260}}, promptCount: 2, unexplainedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNetwork(t, 5)
			n.addEvents([]timedEvent{
				{10_000, events.Pause, "n2 n3 n4"}, {20_000, events.Resume, "n2 n3 n4"},
				{160_000, events.Pause, "n2 n3 n4"}, {200_000, events.Resume, "n2 n3 n4"},
			})
			transfers := slices.Concat(slices.Repeat([][2]int64{{161, 205}}, test.promptCount), test.transfers)
			for index, seconds := range transfers {
				transfer := newTransfer(uint32(index%3), 3, 1, uint64(index/3), "")
				if seconds[1] == noAnswer {
					row := n.addRow(1000*seconds[0], transfer, 0, results.KindFree)
					row.Status, row.AnsweredUnixMilli, row.AbandonedUnixMilli = results.Pending, 0, n.baseUnixMs+260_000
					continue
				}
				n.appendBlock(n.nodes, transfer)
				row := n.addRow(1000*seconds[0], transfer, uint64(len(n.nodes[0].blocks)), results.KindFree)
				setLatency(row, time.Duration(seconds[1]-seconds[0])*time.Second)
			}
			report := n.runAudit()
			expected := LatencyCoverage{ExemptCount: uint64(len(transfers)) - test.unexplainedCount, UnexplainedCount: test.unexplainedCount}
			require.Equal(t, expected, report.Coverage.Latency, report.Format())
		})
	}
}
