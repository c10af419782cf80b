package explain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

// TestQuorumCountsTheRealRoster sends a transfer at 100 s, in a network of five nodes.
func TestQuorumCountsTheRealRoster(t *testing.T) {
	all := []string{"n0", "n1", "n2", "n3", "n4"}
	var nodes []inventory.NodeStatus
	for _, name := range all {
		nodes = append(nodes, inventory.NodeStatus{Node: inventory.Node{Name: name, State: inventory.Active}})
	}
	pause := newEvent(99_000, events.Pause, "n2")
	for name, test := range map[string]struct {
		logged               []string
		faults               events.Timeline
		isAnswered, expected bool
	}{
		"evicted":               {all, events.Timeline{newEvent(1000, events.Kill, "n4"), pause}, false, false},
		"not evicted yet":       {all, events.Timeline{newEvent(90_000, events.Kill, "n4"), pause}, false, true},
		"evicted early":         {all, events.Timeline{newEvent(90_000, events.Kill, "n4"), pause}, true, false},
		"no eviction in stall":  {all, events.Timeline{newEvent(1000, events.Kill, "n2", "n3", "n4")}, false, true},
		"hand-started majority": {all[1:3], events.Timeline{pause}, false, false},
		"attached, no quorum":   {nil, events.Timeline{newEvent(99_000, events.Pause, "n2", "n3", "n4")}, false, true},
	} {
		logged := append(events.Timeline{newEvent(1, events.Create, test.logged...), newEvent(2, events.Ready, test.logged...)}, test.faults...)
		explainer := &Explainer{ledger: &ledgerclient.Client{Genesis: &chain.Genesis{Parameters: chain.DefaultParameters()}}, timeline: addUnloggedNodes(logged, nodes)}
		row, blocks := results.Row{Status: results.Pending, SentUnixMilli: 100_000}, []Block(nil)
		if test.isAnswered {
			row.Status, row.AnsweredUnixMilli, row.Latency, blocks = results.Accepted, 100_120, 120*time.Millisecond, []Block{{TimeUnixMs: 100_050}}
		}
		assert.Equal(t, test.expected, explainer.buildExplanation(row, blocks).Cause.Kind == CauseNoQuorum, name)
	}
}
