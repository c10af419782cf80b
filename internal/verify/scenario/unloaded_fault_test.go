package scenario

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
)

// A step at 1 s is followed by two waits, until 3 s and 5 s.
func TestWaitsNeedARowOnlyWhileAFaultLasts(t *testing.T) {
	for name, test := range map[string]struct {
		actions    []events.Action
		hasRow     bool
		isUnloaded bool
	}{
		"pause":            {actions: []events.Action{events.Pause}, isUnloaded: true},
		"kill":             {actions: []events.Action{events.Kill}, isUnloaded: true},
		"partition":        {actions: []events.Action{events.Partition}, isUnloaded: true},
		"slow link":        {actions: []events.Action{events.Degrade}, isUnloaded: true},
		"pause with a row": {actions: []events.Action{events.Pause}, hasRow: true},
		"ended pause":      {actions: []events.Action{events.Pause, events.Resume}},
		"finished drain":   {actions: []events.Action{events.Drain, events.Leave}},
		"no fault":         {},
	} {
		r := rehearsal{timeZero: time.UnixMilli(0), summary: &replay.Summary{DurationMs: 10_000}, outputDirectory: t.TempDir()}
		r.Load.TracePath = "trace.csv"
		for index, action := range append([]events.Action{events.Create, events.Start, events.Ready}, test.actions...) {
			unixMs := int64(1000 + index)
			r.events = append(r.events, events.Event{Action: action, Nodes: []string{"n0"}, Cut: 1, BeginUnixMs: unixMs, EndUnixMs: unixMs})
		}
		phases := []phaseWindow{
			{Window: replay.Window{Begin: time.Second, End: 1100 * time.Millisecond}, actionKey: "command"},
			{Window: replay.Window{Begin: 1100 * time.Millisecond, End: 3 * time.Second}, name: "first"},
			{Window: replay.Window{Begin: 3 * time.Second, End: 5 * time.Second}, name: "second"},
		}
		// None of these rows is load on the fault: one is scheduled before it, one is a conflict, and one is scheduled after it.
		rows := []results.Row{
			{Kind: results.KindFree, AnsweredUnixMilli: 2000, Latency: 1500 * time.Millisecond},
			{Kind: results.KindNonceConflict, AnsweredUnixMilli: 2000},
			{Kind: results.KindFree, AnsweredUnixMilli: 6000},
		}
		if test.hasRow {
			rows = append(rows, results.Row{Kind: results.KindFree, AnsweredUnixMilli: 6000, Latency: 4 * time.Second})
		}
		var contents bytes.Buffer
		writer := results.NewWriter(&contents)
		for _, row := range rows {
			row.Status, row.Height = results.Accepted, 1
			require.NoError(t, writer.Write(row))
		}
		require.NoError(t, writer.Flush())
		require.NoError(t, os.WriteFile(r.getResultsPath(), contents.Bytes(), 0o600))
		summaries, _, err := replay.SummarizeWindows(r.getResultsPath(), r.timeZero, []replay.Window{phases[0].Window, phases[1].Window, phases[2].Window})
		require.NoError(t, err)
		var expected []string
		if test.isUnloaded {
			expected = []string{"first", "second"}
		}
		require.NoError(t, r.markUnloadedFaults(phases, 5*time.Second))
		assert.Equal(t, expected, r.listUnloadedSteps(phases, summaries), name)
	}
}
