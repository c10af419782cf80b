package explain

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

var pendingRow = results.Row{Status: results.Pending, SentUnixMilli: 100_000}

func explainPendingTransfer(servingCount, rosterSize int, faults ...events.Event) Cause {
	return newExplainerAfterKill(servingCount, rosterSize, faults...).buildExplanation(pendingRow, nil).Cause
}

// newExplainerAfterKill has five nodes, the last of which was killed at 90 s. The first servingCount nodes serve, and report rosterSize.
func newExplainerAfterKill(servingCount, rosterSize int, faults ...events.Event) *Explainer {
	names := []string{"n0", "n1", "n2", "n3", "n4"}
	explainer := &Explainer{
		ledger:   &ledgerclient.Client{Genesis: &chain.Genesis{Parameters: chain.DefaultParameters()}},
		timeline: append(events.Timeline{newEvent(1, events.Create, names...), newEvent(2, events.Ready, names...), newEvent(90_000, events.Kill, "n4")}, faults...),

		evictionTimes: map[string][]int64{}, searchErrors: map[interval]error{},
	}
	for _, name := range names[:servingCount] {
		explainer.nodes = append(explainer.nodes, inventory.NodeStatus{
			Node: inventory.Node{Name: name}, Health: client.HealthServing, Detail: &client.Status{Voting: true, RosterSize: rosterSize},
		})
	}
	return explainer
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

// serveBlocks returns the URL of a node with a block every 100 ms, of which the one at evictionHeight evicts n4.
func serveBlocks(t *testing.T, evictionHeight int) string {
	writeBlocks := func(writer http.ResponseWriter, from, to string) {
		firstHeight, _ := strconv.Atoi(from)
		lastHeight, _ := strconv.Atoi(to)
		for height := firstHeight; height <= lastHeight; height++ {
			block := client.Block{BlockHeader: client.BlockHeader{Height: uint64(height), TimeUnixMs: 100 * int64(height)}}
			if height == evictionHeight {
				block.RosterChanges = []client.RosterChange{{Kind: "evict", Name: "n4"}}
			}
			_ = json.NewEncoder(writer).Encode(block) // The client may have closed the connection.
		}
	}
	router := http.NewServeMux()
	router.HandleFunc("/v1/blocks/{height}", func(writer http.ResponseWriter, request *http.Request) {
		writeBlocks(writer, request.PathValue("height"), request.PathValue("height"))
	})
	router.HandleFunc("/v1/blocks", func(writer http.ResponseWriter, request *http.Request) {
		writeBlocks(writer, request.FormValue("from"), request.FormValue("to"))
	})
	server := httptest.NewServer(router)
	t.Cleanup(server.Close)
	return server.URL
}

func TestEarlyEvictionCountsAfterTheRosterHasGrownAgain(t *testing.T) {
	for name, test := range map[string]struct {
		evictionHeight    int
		historyFromHeight uint64
		expectsNoQuorum   bool
		expectedNoteCount int
	}{
		"evicted before the pause":      {910, 1, false, 0},
		"in effect only after it":       {985, 1, true, 0},
		"evicted in an earlier absence": {500, 1, true, 0},
		"pruned":                        {910, 950, true, 1},
	} {
		explainer := newExplainerAfterKill(5, 5, newEvent(99_000, events.Pause, "n3"), newEvent(105_000, events.Resume, "n3"),
			newEvent(106_000, events.Start, "n4"), newEvent(107_000, events.Ready, "n4"))
		url := serveBlocks(t, test.evictionHeight)
		for index := range explainer.nodes {
			node := &explainer.nodes[index]
			node.APIURL, node.Detail.HistoryFromHeight, node.Detail.AcceptedHeight = url, test.historyFromHeight, 1200
		}
		explanation := explainer.explainRow(t.Context(), pendingRow)
		assert.Equal(t, test.expectsNoQuorum, explanation.Cause.Kind == CauseNoQuorum, name)
		assert.Len(t, explanation.Notes, test.expectedNoteCount, name)
	}
}

func TestFaultAfterTheClientsWaitExplainsNothing(t *testing.T) {
	explainer, row := newExplainerAfterKill(0, 5, newEvent(105_000, events.Stop, "n0", "n1", "n2", "n3")), pendingRow
	for abandonedUnixMs, expected := range map[int64]bool{104_000: false, 106_000: true} {
		row.AbandonedUnixMilli = abandonedUnixMs
		assert.Equal(t, expected, explainer.buildExplanation(row, nil).Cause.Kind == CauseNoQuorum)
	}
}

func TestNonceIsNotCalledUnusedWhileNoNodeAnswers(t *testing.T) {
	_, err := newExplainerAfterKill(0, 5).ExplainID(t.Context(), "1:0")
	assert.ErrorContains(t, err, "no node can tell")
}
