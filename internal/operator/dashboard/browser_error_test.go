package dashboard

import (
	"testing"

	"github.com/chromedp/chromedp"

	"rowena.example/snownet/client"
)

func TestAccountPanelRetriesAnErrorAtTheNextPoll(t *testing.T) {
	b := startBrowser(t)
	source, _, _, _ := newAPISource(t, 1)
	source.report.Nodes[0].Health = client.HealthCatchingUp
	b.runActions(chromedp.Navigate(startDashboard(t, New(source, frequentPollOptions)) + "#account=1"))
	b.waitForText("#account-report", "no node serves")
	// With a stopped clock, no refresh interval expires.
	evaluateScript[float64](b, `(Date.now = () => 0)()`)
	source.update(func() { source.report.Nodes[0].Health = client.HealthServing })
	b.waitForText("#account-report", "its next nonce is")
}
