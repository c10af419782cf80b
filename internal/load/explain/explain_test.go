package explain

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

func newEvent(unixMs int64, action events.Action, nodes ...string) events.Event {
	return events.Event{BeginUnixMs: unixMs, EndUnixMs: unixMs, Action: action, Nodes: nodes, Cut: 1}
}

func TestCauseIsTheFaultThatExplainsTheLongestStage(t *testing.T) {
	all := []string{"n0", "n1", "n2", "n3", "n4", "n5"}
	// The transfer is sent at 10,000 and answered at 11,000.
	gap := []Block{{Proposer: "n1", TimeUnixMs: 9950}, {Proposer: "n2", TimeUnixMs: 10_900}}
	steady := []Block{{Proposer: "n1", TimeUnixMs: 9950}, {Proposer: "n1", TimeUnixMs: 10_800}, {Proposer: "n1", TimeUnixMs: 10_900}}
	for name, test := range map[string]struct {
		faults    events.Timeline
		blocks    []Block
		firstNode string
		lateness  time.Duration
		expected  string
	}{
		"paused proposer":  {faults: events.Timeline{newEvent(9990, events.Pause, "n1")}, blocks: gap, expected: "proposer n1 [pause]"},
		"cut-off proposer": {faults: events.Timeline{newEvent(10_010, events.Partition, "n1")}, blocks: gap, expected: "proposer n1 [partition]"},
		"paused bystander": {faults: events.Timeline{newEvent(5000, events.Pause, "n4")}, blocks: gap, expected: "unknown  [pause]"},
		"fault that ended": {faults: events.Timeline{newEvent(5000, events.Pause, "n1"), newEvent(6000, events.Resume, "n1")}, blocks: gap, expected: "unknown  []"},
		"resumed proposer": {faults: events.Timeline{newEvent(5000, events.Pause, "n2"), newEvent(9900, events.Resume, "n2")}, blocks: gap, expected: "proposer n2 [pause resume]"},
		"later fault":      {faults: events.Timeline{newEvent(11_001, events.Pause, "n1")}, blocks: gap, expected: "unknown  []"},
		"killed entry":     {faults: events.Timeline{newEvent(10_005, events.Kill, "n4")}, blocks: steady, firstNode: "n4", expected: "entry_node n4 [kill]"},
		"late client":      {faults: events.Timeline{newEvent(9990, events.Pause, "n1")}, blocks: gap, lateness: 5 * time.Second, expected: "client  [pause]"},
		"lost quorum": {
			faults: events.Timeline{newEvent(9000, events.Partition, "n1", "n3", "n4"), newEvent(10_700, events.Heal, "n1", "n3", "n4")},
			blocks: gap, expected: "no_quorum  [partition heal]",
		},
	} {
		explainer := &Explainer{
			ledger:   &ledgerclient.Client{Genesis: &chain.Genesis{Parameters: chain.DefaultParameters()}},
			timeline: append(events.Timeline{newEvent(1, events.Create, all...), newEvent(2, events.Ready, all...)}, test.faults...),
		}
		row := results.Row{Status: results.Accepted, SentUnixMilli: 10_000, AnsweredUnixMilli: 11_000, Latency: time.Second + test.lateness, Node: "n0"}
		if row.FirstNode = test.firstNode; row.FirstNode != "" {
			row.ResentUnixMilli = 10_750
		}
		explanation := explainer.buildExplanation(row, test.blocks)
		var actions []events.Action
		for _, event := range explanation.Events {
			actions = append(actions, event.Action)
		}
		require.Equal(t, test.expected, fmt.Sprintf("%s %s %s", explanation.Cause.Kind, explanation.Cause.Node, actions), name)
	}
}

func TestOrdinaryBlockIntervalIsNotBlamedOnAProposer(t *testing.T) {
	blocks := []Block{{Proposer: "n1", TimeUnixMs: 1000}, {Proposer: "n1", TimeUnixMs: 1100}}
	faults := faultSet{byNode: map[string]string{"n1": "stopped until just before"}}
	require.Equal(t, CauseUnknown, findCause(&Explanation{}, blocks, faults).Kind)
}

func TestStagesAddUpToTheLatencyWithAnyClocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawTime := func(label string) int64 { return rapid.Int64Range(0, 3000).Draw(t, label) }
		row := results.Row{
			SentUnixMilli: drawTime("sent"), ResentUnixMilli: drawTime("resent"), AnsweredUnixMilli: 1 + drawTime("answered"),
			Latency: time.Duration(drawTime("latency")) * time.Millisecond, Node: "n0",
		}
		totalMs := 0.0
		for _, stage := range listStages(row, &Block{TimeUnixMs: drawTime("proposed")}) {
			require.GreaterOrEqual(t, stage.DurationMs, 0.0)
			totalMs += stage.DurationMs
		}
		require.InDelta(t, convertToMs(row.Latency), totalMs, 1e-6)
	})
}
