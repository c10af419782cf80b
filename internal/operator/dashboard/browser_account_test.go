package dashboard

import (
	"testing"

	"github.com/chromedp/chromedp"
)

func TestPageShowsAnAccountsStatement(t *testing.T) {
	b := startBrowser(t)
	source, _, _, _ := newAPISource(t, 1)
	address := startDashboard(t, New(source, frequentPollOptions))
	b.runActions(chromedp.Navigate(address + "#transfer=1:7"))
	b.waitForText("#transfer-report", "Decided by block 1")
	b.runActions(chromedp.Click(`#transfer-report [data-panel="account"][data-value="1"]`))
	b.waitForText("#account-report", "Account 1 has")
	b.waitForCount("#account-report .badge.good", 1)
	b.runActions(chromedp.Click(`#account-report [data-value$="-0"]`))
	b.waitForText("#account-report", "No transfers")
	b.runActions(chromedp.Navigate(address + "#account=99999"))
	b.waitForText("#account-report", "account 99999 does not exist")
}
