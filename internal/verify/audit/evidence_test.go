package audit

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// These tests give the audit evidence that proves nothing, and require that it does not pass.

func setLatency(row *results.Row, latency time.Duration) {
	row.Latency, row.AnsweredUnixMilli = latency, row.SentUnixMilli+latency.Milliseconds()
}

func TestLaterRestartsDoNotExcuseLateRows(t *testing.T) {
	newSlowNetwork := func() *fakeNetwork {
		n := newHealthyNetwork(t)
		for index := range n.rows {
			setLatency(&n.rows[index], time.Minute)
		}
		return n
	}
	n := newSlowNetwork()
	for _, node := range n.nodes[3:] {
		node.startedAtUnixMs, node.firstServedAtUnixMs = n.baseUnixMs+100_000, n.baseUnixMs+101_000
	}
	report := n.runAudit()
	checkIncomplete(t, report, latency, "4 transfers were late or pending while it is unknown")
	require.Equal(t, LatencyCoverage{UnexplainedCount: 4}, report.Coverage.Latency)

	n = newSlowNetwork()
	n.addEvents([]timedEvent{{100_000, events.Start, "n3 n4"}})
	checkIncomplete(t, n.runAudit(), latency, "4 transfers were late or pending while it is unknown")

	n = newSlowNetwork()
	n.addEvents([]timedEvent{{100_000, events.Kill, "n3 n4"}, {101_000, events.Start, "n3 n4"}})
	checkVerdict(t, n.runAudit(), latency, finding.Fail, "took 60000 ms")
}

// TestOnlyKnownFaultsExempt sends one transfer at 100 s that takes 2.5 s, in a network of five nodes.
func TestOnlyKnownFaultsExempt(t *testing.T) {
	const all = "n0 n1 n2 n3 n4"
	for name, test := range map[string]struct {
		events          []timedEvent
		firstServedAtMs int64
		expected        finding.Verdict
	}{
		"40% paused":              {events: []timedEvent{{99_000, events.Pause, "n3 n4"}}, expected: finding.Pass},
		"40% paused, and evicted": {events: []timedEvent{{10_000, events.Pause, "n3 n4"}}, expected: finding.Unchecked},
		"60% paused, no eviction": {events: []timedEvent{{10_000, events.Pause, "n2 n3 n4"}}, expected: finding.Pass},
		"just started":            {events: []timedEvent{{50_000, events.Kill, all}, {99_000, events.Start, all}}, expected: finding.Pass},
		"started, time unknown":   {events: []timedEvent{{50_000, events.Kill, all}, {90_000, events.Start, all}}, expected: finding.Unchecked},
		"started, seen ready":     {events: []timedEvent{{50_000, events.Kill, all}, {90_000, events.Start, all}, {101_000, events.Ready, all}}, expected: finding.Pass},
		"started, served later":   {events: []timedEvent{{50_000, events.Kill, all}, {90_000, events.Start, all}}, firstServedAtMs: 101_000, expected: finding.Pass},
		"started, served at once": {events: []timedEvent{{50_000, events.Kill, all}, {90_000, events.Start, all}}, firstServedAtMs: 91_000, expected: finding.Fail},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetworkWithLateTransfer(t, 100_000)
			n.addEvents(test.events)
			if test.firstServedAtMs != 0 {
				for _, node := range n.nodes {
					node.startedAtUnixMs, node.firstServedAtUnixMs = n.baseUnixMs+90_000, n.baseUnixMs+test.firstServedAtMs
				}
			}
			report := n.runAudit()
			require.Equal(t, test.expected, report.Verdict, report.Format())
		})
	}
}

func TestNoGraceAfterAFault(t *testing.T) {
	for offsetMs, expected := range map[int64]finding.Verdict{-1: finding.Pass, 0: finding.Fail} {
		n := newNetworkWithLateTransfer(t, 100_000+offsetMs)
		n.addEvents([]timedEvent{{90_000, events.Pause, "n3 n4"}, {100_000, events.Resume, "n3 n4"}})
		report := n.runAudit()
		require.Equal(t, expected, report.Verdict, report.Format())
	}
}

func TestTimelyRowsAreNeverExempt(t *testing.T) {
	n := newHealthyNetwork(t)
	n.addEvents([]timedEvent{{500, events.Pause, "n3 n4"}})
	require.Equal(t, LatencyCoverage{CheckedCount: 1, SlowestMs: 100, ConflictCount: 3, SlowestConflictMs: 100}, n.runAudit().Coverage.Latency)
}

func TestShortFaultDoesNotExcuseLongWait(t *testing.T) {
	n := newNetworkWithLateTransfer(t, 100_000)
	n.addEvents([]timedEvent{{99_000, events.Pause, "n3 n4"}, {105_000, events.Resume, "n3 n4"}})
	setLatency(&n.rows[0], 39*time.Second)
	require.Equal(t, finding.Pass, n.runAudit().Verdict)
	setLatency(&n.rows[0], 41*time.Second)
	checkIncomplete(t, n.runAudit(), latency, "still had no answer over 30 s after")
}

func TestConflictGroupsMustBeAnswered(t *testing.T) {
	n := newHealthyNetwork(t)
	setLatency(&n.rows[2], 2001*time.Millisecond)
	checkIncomplete(t, n.runAudit(), latency, "1 conflicting or repeated transfers had no answer within 2s")
	setLatency(&n.rows[2], 31*time.Second)
	checkVerdict(t, n.runAudit(), latency, finding.Fail, "row 2 (20 from account 1 to account 3, nonce 0) is a conflict")
	n.addEvents([]timedEvent{{1500, events.Pause, "n3 n4"}, {30_000, events.Resume, "n3 n4"}})
	checkVerdict(t, n.runAudit(), latency, finding.Pass, "1 others were late")
}

func TestPendingRowsWithoutEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*fakeNetwork, *results.Row)
		expected string
	}{
		"never sent":  {func(_ *fakeNetwork, row *results.Row) { row.SentUnixMilli = 0 }, "did not send them"},
		"not awaited": {func(_ *fakeNetwork, row *results.Row) { row.SentUnixMilli = time.Now().Add(time.Hour).UnixMilli() }, "did not wait for 2s"},
		"no times": {func(n *fakeNetwork, _ *results.Row) {
			for index := range n.rows {
				n.rows[index].SentUnixMilli, n.rows[index].AnsweredUnixMilli = 0, 0
			}
			n.addEvents([]timedEvent{{1500, events.Pause, "n3 n4"}})
		}, "without sent_unix_ms"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newHealthyNetwork(t)
			row := n.addRow(4000, newTransfer(3, 0, 1, 0, ""), 0, results.KindFree)
			row.Status, row.AnsweredUnixMilli = results.Pending, 0
			test.change(n, row)
			checkIncomplete(t, n.runAudit(), latency, test.expected)
		})
	}
}

func TestExpiredNonceWithoutConflictFails(t *testing.T) {
	n := newHealthyNetwork(t)
	n.appendBlock(n.nodes, newTransfer(3, 0, 1, 9, ""))
	n.addRow(4000, newTransfer(3, 0, 1, 5, client.ReasonNonceExpired), 4, results.KindFree)
	checkVerdict(t, n.runAudit(), latency, finding.Fail, "has no conflict, and n0 rejected it")
}

func TestFileWithoutOutcomes(t *testing.T) {
	n := newHealthyNetwork(t)
	for index := range n.rows {
		n.rows[index].Status, n.rows[index].Height = results.Pruned, 0
	}
	n.appendBlock(n.nodes)
	for _, node := range n.nodes {
		node.historyFrom = 4
	}
	checkIncomplete(t, n.runAudit(), durability, "4 answers are pruned")

	n.addEvents([]timedEvent{{500, events.Pause, "n2 n3 n4"}})
	for index := range n.rows {
		n.rows[index].Status = results.Pending
	}
	checkIncomplete(t, n.runAudit(), durability, "none of the 4 rows")

	path := filepath.Join(t.TempDir(), "header.csv")
	require.NoError(t, os.WriteFile(path, []byte("row,status,height,latency_ms,id,from,to,amount,nonce,reason,node\n"), 0o600))
	checkIncomplete(t, runAuditor(t, n.newAuditor(Options{ResultsFile: path})), durability, "has no rows")
}

func TestPartitionWithoutHeights(t *testing.T) {
	for name, test := range map[string]struct{ cutHeights, healHeights map[string]uint64 }{
		"neither": {}, "only the cut": {cutHeights: map[string]uint64{"n4": 1}}, "only the heal": {healHeights: map[string]uint64{"n4": 1}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newHealthyNetwork(t)
			n.addEvent(100_000, events.Event{Action: events.Partition, Nodes: []string{"n3", "n4"}, Cut: 1, Heights: test.cutHeights})
			n.addEvent(110_000, events.Event{Action: events.Heal, Nodes: []string{"n3", "n4"}, Heights: test.healHeights})
			checkIncomplete(t, n.runAudit(), partitioning, "its heights are unknown")
		})
	}
}

func TestUnreadableAccountTables(t *testing.T) {
	n := newHealthyNetwork(t)
	for _, node := range n.nodes {
		node.editPage = func(client.AccountPage) any {
			return client.Error{StatusCode: http.StatusInternalServerError, Code: client.CodeInternal}
		}
	}
	checkIncomplete(t, n.runAudit(), agreement, "5 serving nodes did not list their accounts")
}

func TestLostBlocks(t *testing.T) {
	n := newHealthyNetwork(t)
	n.rows, n.nodes[0].isArchive, n.nodes[0].lostHeight = nil, true, 2
	require.Equal(t, finding.Pass, n.runAudit().Verdict, "the other nodes store height 2")

	for _, node := range n.nodes[1:] {
		node.historyFrom = 3
	}
	report := n.runAudit()
	checkVerdict(t, report, durability, finding.Fail, "heights 2 to 2 are lost")
	checkVerdict(t, report, agreement, finding.Pass, "5 of 5 nodes")

	n.nodes[0].lostHeight, n.nodes[0].historyFrom = 0, 2
	checkVerdict(t, n.runAudit(), durability, finding.Fail, "heights 1 to 1 are lost")

	n.nodes[0].isDown = true
	checkIncomplete(t, n.runAudit(), durability, "start the archive node n0")
}

func TestFindingSaysWhenAndWhere(t *testing.T) {
	n := newNetworkWithLateTransfer(t, 100_000)
	found := n.runAudit().Promises[latency].Findings
	require.Len(t, found, 1)
	require.Equal(t, "latency_limit", found[0].Check)
	require.Equal(t, finding.Location{Time: time.UnixMilli(n.baseUnixMs + 100_000).UTC(), Node: "n0", Height: 1, Row: new(uint64(0))}, found[0].Location)
}

func TestRowsBeforeTheEventLogAreUnexplained(t *testing.T) {
	n := newNetworkWithLateTransfer(t, -10_000)
	checkIncomplete(t, n.runAudit(), latency, "while it is unknown")
	n.events = nil
	checkIncomplete(t, n.runAudit(), latency, "while it is unknown")
}
