package explain

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/platform/knownissue"
)

// explainPendingTransfer returns the cause for a transfer sent at 100 s, 10 s after the last of five nodes
// was killed. The first servingCount nodes serve, and report rosterSize.
func explainPendingTransfer(servingCount, rosterSize int, faults ...events.Event) Cause {
	names := []string{"n0", "n1", "n2", "n3", "n4"}
	explainer := &Explainer{
		ledger:   &ledgerclient.Client{Genesis: &chain.Genesis{Parameters: chain.DefaultParameters()}},
		timeline: append(events.Timeline{newEvent(1, events.Create, names...), newEvent(2, events.Ready, names...), newEvent(90_000, events.Kill, "n4")}, faults...),
	}
	for _, name := range names[:servingCount] {
		explainer.nodes = append(explainer.nodes, inventory.NodeStatus{
			Node: inventory.Node{Name: name}, Health: client.HealthServing, Detail: &client.Status{Voting: true, RosterSize: rosterSize},
		})
	}
	return explainer.buildExplanation(results.Row{Status: results.Pending, SentUnixMilli: 100_000}, nil).Cause
}

func TestReportedRosterShowsAnEarlyEviction(t *testing.T) {
	pause := newEvent(99_000, events.Pause, "n3")
	assert.Equal(t, CauseUnknown, explainPendingTransfer(3, 4, pause).Kind, "three of four")
	assert.Equal(t, CauseNoQuorum, explainPendingTransfer(3, 5, pause).Kind, "no eviction")
	assert.Equal(t, CauseNoQuorum, explainPendingTransfer(4, 5, pause).Kind, "statuses that precede the stall")
	assert.Equal(t, CauseNoQuorum, explainPendingTransfer(2, 4, pause).Kind, "no serving quorum")
	assert.Equal(t, Cause{CauseNoQuorum, "", "no quorum of validators was running and connected for 5000 ms"},
		explainPendingTransfer(3, 4, pause, newEvent(101_000, events.Pause, "n2"), newEvent(106_000, events.Resume, "n2")))
}

func TestEarlyEvictionCountsAfterTheRosterHasGrownAgain(t *testing.T) {
	cause := explainPendingTransfer(5, 5, newEvent(99_000, events.Pause, "n3"), newEvent(105_000, events.Resume, "n3"),
		newEvent(106_000, events.Start, "n4"), newEvent(107_000, events.Ready, "n4"))
	var violation error
	if cause.Kind == CauseNoQuorum {
		violation = fmt.Errorf("the cause is %+v, although three of four members were running", cause)
	}
	knownissue.ExpectFailure(t, "explain-misses-early-eviction", violation)
}
