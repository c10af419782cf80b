package dashboard

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api/apitest"
)

// repeatLookup makes the page look its transfer up again, and waits until it has drawn the answer.
func (b *browser) repeatLookup() {
	evaluateScript[bool](b, `document.getElementById("transfer-time").textContent = "", window.dispatchEvent(new Event("popstate"))`)
	b.waitForText("#transfer-time", "as of")
}

func TestPageKeepsFinalAnswerOnlyForItsNetwork(t *testing.T) {
	b := startBrowser(t)
	source, _, _, _ := newAPISource(t, 1)
	b.runActions(chromedp.Navigate(startDashboard(t, New(source, frequentPollOptions)) + "#transfer=1:7"))
	b.waitForText("#transfer-report", "Decided by block 1")

	isolated := apitest.StartForTest(t, 1)
	submitTransfer(t, isolated, isolated.Sign(1, 0, 0, 7))
	source.update(func() {
		source.report.Nodes[0].APIURL, source.report.Nodes[0].Health = isolated.Nodes[0].URL, client.HealthStalled
	})
	b.waitForCount(`#grid .cell[data-state="stalled"]`, 1)
	b.repeatLookup()
	require.Contains(t, evaluateScript[string](b, `document.getElementById("transfer-report").textContent`), "Decided by block 1")

	// With a stopped clock, only the new genesis can end the old answer.
	evaluateScript[float64](b, `(Date.now = () => 0)()`)
	source.update(func() { source.genesis = &chain.Genesis{Hash: chain.Hash{2}} })
	b.waitForCount("#transfer-report .badge.good", 0)
}

func TestPageShowsEachNodesOwnHeight(t *testing.T) {
	b := startBrowser(t)
	source, _, _, _ := newAPISource(t, 2)
	for index := range source.report.Nodes {
		source.report.Nodes[index].Health, source.report.Nodes[index].AcceptedHeight = client.HealthStalled, uint64(40+index)
	}
	b.runActions(chromedp.Navigate(startDashboard(t, New(source, frequentPollOptions)) + "#transfer=1:99"))
	b.waitForText("#transfer-report", "stalled at height 40")
	b.waitForText("#transfer-report", "stalled at height 41")
}

func TestPageMarksCappedLatencies(t *testing.T) {
	b, source := startBrowser(t), newFakeSource(1, 1)
	b.runActions(chromedp.Navigate(startDashboard(t, New(source, frequentPollOptions))))
	b.waitForCount("#grid .cell", 1)
	buildStatus := func(slowCount uint64) *client.Status {
		return &client.Status{Health: client.HealthServing, Traffic: client.Traffic{LatencyBoundsMs: []float64{900}, LatencyCounts: []uint64{0, slowCount}}}
	}
	encoded, err := json.Marshal(measureTraffic([]statusChange{{previous: buildStatus(0), current: buildStatus(5)}}, time.Second))
	require.NoError(t, err)
	text := evaluateScript[string](b, `(async () => {
		const overview = { ...await (await fetch("api/overview")).json(), samples: [%s] };
		const [{ drawSummary }, { drawCharts }] = [await import("./summary.js"), await import("./charts.js")];
		drawSummary(overview);
		drawCharts(overview);
		await Promise.resolve();
		return document.body.textContent;
	})()`, encoded)
	require.Contains(t, text, "> 900 / > 900")
	require.Contains(t, text, "p50> 900p99> 900")
}

func TestMissedPollRepeatsNoOldConflict(t *testing.T) {
	p := &poller{interval: time.Second}
	pollConflicts := func(ids ...string) {
		nodes := newFakeSource(len(ids), 1).report.Nodes
		for index, id := range ids {
			if nodes[index].Detail.Traffic.LastConflictID = id; id == "" {
				nodes[index].Detail = nil
			}
		}
		p.recordTraffic(nodes, time.Now())
	}
	for _, id := range []string{"a", "b", "c", "d"} {
		pollConflicts("old", id)
	}
	pollConflicts("", "d")
	pollConflicts("old", "d")
	require.Equal(t, []string{"a", "b", "c", "d"}, p.overview.ConflictIDs)
}
