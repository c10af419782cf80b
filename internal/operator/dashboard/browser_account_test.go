package dashboard

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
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

// numberedCustomers gives account N the name N+1, and has two decimals.
type numberedCustomers struct{}

func (numberedCustomers) FindAccount(text string) (uint64, error) {
	return 0, fmt.Errorf("%s is an index and a name", text)
}
func (numberedCustomers) GetName(account uint32) string { return fmt.Sprint(account + 1) }
func (numberedCustomers) FormatAmount(minorUnits uint64) string {
	return fmt.Sprintf("%d.%02d EUR", minorUnits/100, minorUnits%100)
}

func TestPanelsShowNamesUnitsAndKinds(t *testing.T) {
	b := startBrowser(t)
	source, network, _, _ := newAPISource(t, 1)
	signer, err := client.NewSigner(network.Genesis.Hash.String())
	require.NoError(t, err)
	key := client.GetPublicKey(network.GetKey(999))
	var ids []string
	for _, payment := range []client.Payment{
		client.NewOpening(1, key, 250, 8), client.NewOpening(1, key, 2_000_000, 9),
		{From: 1, To: apitest.AccountCount, Amount: 5, Nonce: 10, PublicKey: key}, client.NewKeyReplacement(1, key, 11),
	} {
		ids = append(ids, submitTransfer(t, network, signer.Sign(network.GetKey(1), payment)))
		network.AcceptBlock()
	}
	options := frequentPollOptions
	options.ReadCustomers = func() (Customers, error) { return numberedCustomers{}, nil }
	address := startDashboard(t, New(source, options))

	b.runActions(chromedp.Navigate(address + "#account=1"))
	for _, text := range []string{`Account 1 "2" has 9982.45 EUR`, `to 2 "3"15.00 EUR`, `opening of 100 "101"2.50 EUR`, "opening20000.00 EUR", "key replacement–"} {
		b.waitForText("#account-report", text)
	}
	b.runActions(chromedp.Navigate(address + "#transfer=" + ids[2]))
	b.waitForText("#transfer-report", `pays 0.05 EUR to account 100 "101"`)
	b.runActions(chromedp.Navigate(address + "#transfer=" + ids[3]))
	b.waitForText("#transfer-report", "It moved nothing, and has set the key")
	b.runActions(chromedp.SendKeys("#transfer-query", "3"+kb.Enter))
	b.waitForText("#account-report", "3 is an index and a name")
}

func TestAccountPanelFollowsPastAFullPageAndAReplacedChain(t *testing.T) {
	b := startBrowser(t)
	source, network, _, _ := newAPISource(t, 1)
	b.runActions(chromedp.Navigate(startDashboard(t, New(source, frequentPollOptions)) + "#account=2"))
	b.waitForCount("#account-report .badge", 1)
	var lastID string
	for nonce := range uint64(250) {
		lastID = submitTransfer(t, network, network.Sign(5, 2, 1, nonce))
	}
	network.AcceptBlock()
	b.waitForCount(fmt.Sprintf(`#account-report [data-value=%q]`, lastID), 1)
	b.waitForCount("#account-report .badge", 100)

	restored := network.StartFork(t, 1, 9)
	source.update(func() { source.report.Nodes[0].APIURL = restored.Nodes[0].URL })
	b.waitForCount("#account-report .badge", 1)
}
