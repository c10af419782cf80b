package dashboard

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

func (b *browser) waitForScript(expectation, script string) {
	b.t.Helper()
	clocktest.WaitUntil(b.t, apitest.WaitTimeout, expectation, func() bool { return evaluateScript[bool](b, "%s", script) })
}

// waitUntilVisible waits until the top of an element is in the viewport.
func (b *browser) waitUntilVisible(selector string) {
	b.t.Helper()
	b.waitForScript(selector+" is in view", fmt.Sprintf(
		`(({top, height}) => height > 0 && top >= -1 && top < innerHeight)(document.querySelector(%q).getBoundingClientRect())`, selector))
}

func (b *browser) waitForFocus(selector string) {
	b.t.Helper()
	b.waitForScript(selector+" has the focus", fmt.Sprintf("document.activeElement.matches(%q)", selector))
}

// setAllStopped makes the source report what `down` leaves, or undoes that.
func (s *fakeSource) setAllStopped(isStopped bool) {
	s.update(func() {
		for index := range s.report.Nodes {
			node := &s.report.Nodes[index]
			if node.Health, node.Detail = client.HealthServing, &(client.Status{}); isStopped {
				node.Health, node.Detail, s.report.AcceptedHeight = inventory.HealthStopped, nil, 0
			}
		}
	})
}

func TestTransferPanelFollowsAnOutage(t *testing.T) {
	b := startBrowser(t)
	source, network, _, _ := newAPISource(t, 3)
	source.report.AcceptedHeight = 1234
	pageURL, transfer := startDashboard(t, New(source, frequentPollOptions)), network.Sign(4, 5, 1, 0)
	b.runActions(chromedp.Navigate(pageURL + "#transfer=" + chain.Payment(transfer.Payment).FormatID(network.Genesis.Hash)))
	b.waitForText("#transfer-report .badge", "unknown")

	source.setAllStopped(true)
	source.update(func() { source.report.Advice = "run 'snownet recover'" })
	b.waitForText("#transfer-report", "No node can tell now. The transfer may have been accepted")
	b.waitForText("#statistics", "1,234 no node reports it now")
	b.waitForText("#advice:not([hidden])", "run 'snownet recover'")
	b.runActions(chromedp.SendKeys(chromedp.CSS("#transfer-query"), "4:0"+kb.Enter))
	b.waitForText("#transfer-report", "No node can tell now whether")

	submitTransfer(t, network, transfer)
	network.AcceptBlock()
	source.setAllStopped(false)
	source.update(func() {
		source.report.Nodes[0].Health, source.report.Nodes[0].Detail = inventory.HealthUnreachable, nil
	})
	b.waitForText("#transfer-report .badge", "accepted")
	b.runActions(chromedp.Click(chromedp.CSS(`#transfer-report p > a[data-panel="node"]`))) // The proposer, n0, reports nothing.
	b.waitForText("#node-detail", "unreachable")
}

func TestGridFollowsARollout(t *testing.T) {
	b, source := startBrowser(t), newFakeSource(3, 1)
	source.report.AcceptedHeight = 500
	nodes := source.report.Nodes
	nodes[0].Health, nodes[0].AcceptedHeight = client.HealthDraining, 500
	nodes[1].Health, nodes[1].State, nodes[1].AcceptedHeight = client.HealthDraining, inventory.Draining, 500
	nodes[2].Health, nodes[2].AcceptedHeight, nodes[2].Detail.AcceptedHeight = client.HealthStalled, 400, 400
	for _, action := range []events.Action{events.Stop, events.Start, events.Ready} {
		source.events = append(source.events, events.Event{BeginUnixMs: time.Now().UnixMilli(), Action: action, Nodes: []string{"n0"}})
	}
	b.runActions(chromedp.Navigate(startDashboard(t, New(source, frequentPollOptions)) + "#node=n2"))
	b.waitForCount(`[data-value="n0"][data-state="stopping"], [data-value="n1"][data-state="draining"], [title^="n2: stalled, 100 blocks behind\a"]`, 3)
	b.waitForText("#node-detail", "400 of 500, 100 blocks behindRoles")
	b.waitForText("#events", "start 1 node")
	evaluateScript[bool](b, `(window.labels = new Set(), CanvasRenderingContext2D.prototype.fillText = (text) => labels.add(text), true)`)
	b.waitForScript("both markers are labeled", `labels.has("stop 1, start 1")`)

	b.runActions(chromedp.SendKeys(chromedp.CSS(`[data-tag="release:v1"]`), kb.Enter))
	b.waitForFocus(`[data-tag="release:v1"][aria-pressed="true"]`)
	source.update(func() { nodes[0].Release = "v2" })
	b.waitForCount("#grid .dimmed", 1)
	source.update(func() { nodes[1].Release, nodes[2].Release = "v2", "v2" })
	b.waitForCount("#grid .dimmed", 0)
}

func TestPanelsKeepTheFocusAndTheConflictsMove(t *testing.T) {
	b := startBrowser(t)
	source, _, winnerID, loserID := newAPISource(t, 1)
	source.report.Nodes = append(source.report.Nodes, newFakeSource(150, 1).report.Nodes[1:]...)
	setConflict := func(id string) {
		source.update(func() { source.report.Nodes[0].Detail = &client.Status{Traffic: client.Traffic{LastConflictID: id}} })
	}
	setConflict(loserID)
	b.runActions(chromedp.EmulateViewport(800, 500), chromedp.Navigate(startDashboard(t, New(source, frequentPollOptions))+"#transfer=1:7"))
	b.waitForText("#transfer-report", winnerID)
	b.waitUntilVisible("#transfer")

	b.runActions(chromedp.Click(chromedp.CSS("#conflicts a")))
	b.waitForText("#transfer-report", "Loser of the conflict")
	setConflict(chain.Payment{From: 9, Nonce: 3}.FormatID(source.genesis.Hash))
	b.waitForText("#conflicts", "account 9, nonce 3")
	b.runActions(chromedp.SendKeys(chromedp.CSS("#close-transfer"), kb.Enter))
	b.waitForFocus(`#conflicts a[data-value="` + loserID + `"]`)

	b.runActions(chromedp.SendKeys(chromedp.CSS(`.cell[data-value="n7"]`), kb.Enter))
	source.update(func() { source.report.Nodes = source.report.Nodes[:100] })
	b.waitForCount("#grid .cell", 100)
	b.waitForFocus(`.cell[data-value="n7"]`)
	b.runActions(chromedp.SendKeys(chromedp.CSS("#close-node"), kb.Enter))
	b.waitForFocus(`.cell[data-value="n7"]`)
}
