package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/internal/load/replay"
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
		r := rehearsal{timeZero: time.UnixMilli(0), summary: &replay.Summary{DurationMs: 10_000}}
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
		summaries := make([]replay.WindowSummary, len(phases))
		if test.hasRow {
			summaries[1].LatencyMs.Count = 1
		}
		var expected []string
		if test.isUnloaded {
			expected = []string{"first", "second"}
		}
		faults := r.listFaultWindows(5 * time.Second)
		markUnloadedFaults(phases, faults, slices.Repeat([]bool{test.hasRow}, len(faults)))
		assert.Equal(t, expected, r.listUnloadedSteps(phases, summaries), name)
	}
}
