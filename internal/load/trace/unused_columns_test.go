package trace

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportNeedsAChoiceForAColumnThatLooksLikeAUnit(t *testing.T) {
	for _, test := range [][3]string{
		{"TokenSymbol", "USDC", "WETH"}, {"Type", "USDC", "PEPE"}, {"Item", "AAPL", "MSFT"}, {"Einheit", "eur", "usd"}, {"x", "€", "$"},
		{"ContractAddress", "0xa0b8", "0xc02a"}, {"TokenName", "USD Coin", "Wrapped Ether"}, {"paid in", "US Dollar", "Yen"},
	} {
		header, export := test[0], fmt.Sprintf("from,to,amount,%s\na,b,1,%s\nb,a,2,%s\n", test[0], test[1], test[2])
		_, _, err := importExport(t, export, ImportOptions{})
		checkErrorContains(t, err, "line 3", header, "--currency-column", "--ignore-column")
		trace, _, err := importExport(t, export, ImportOptions{CurrencyColumn: header, Currency: test[1]})
		require.NoError(t, err, test)
		require.Equal(t, traceHeader+",0,1,100,,,a,b\n", trace)
		_, _, err = importExport(t, export, ImportOptions{CurrencyColumn: header})
		require.ErrorContains(t, err, "pass --currency")
		trace, _, err = importExport(t, export, ImportOptions{IgnoredColumns: []string{header}})
		require.NoError(t, err, test)
		require.Equal(t, traceHeader+",0,1,100,,,a,b\n,1,0,200,,,b,a\n", trace)
	}
}

func TestOrdinaryExtraColumnsNeedNoChoice(t *testing.T) {
	const rows = "from,to,amount,channel,country,memo,kind,fee_token\n0,1,1,ATM,DEU,rent,PAYMENT,ETH\n1,0,2,SEPA,FRA,all,CASH_OUT,DAI\n"
	_, _, err := importExport(t, rows, ImportOptions{})
	require.NoError(t, err)
	_, err = readTrace(t, writeFile(t, rows), 2)
	require.NoError(t, err)
}

func TestTokensOfSeparateExportsAreNotAddedUp(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, loadFile(t, directory, "from,to,amount,TokenSymbol\na,b,1,USDC\n"))
	require.NoError(t, loadFile(t, directory, "from,to,amount,TokenSymbol\na,b,2,USDC\n"))
	checkErrorContains(t, loadFile(t, directory, "from,to,amount,TokenSymbol\na,b,1,WETH\n"), "USDC", "WETH")
}

func TestColumnsThatWouldHaveNoEffectAreRefused(t *testing.T) {
	for _, header := range []string{"pubkey_hex", "Private Key", "seed", "asset_code"} {
		_, err := ReadBalances(writeFile(t, "account,balance,"+header+"\n0,1,a\n1,1,b\n"))
		require.ErrorContains(t, err, header)
	}
	for _, header := range []string{"signature", "tx_nonce", "time_s", "created_at", "currency"} {
		_, err := readTrace(t, writeFile(t, "from,to,amount,"+header+"\n0,1,1,a\n0,1,1,b\n"), 2)
		require.ErrorContains(t, err, header)
	}
}

func TestReferenceColumnIsRefusedBesideNonces(t *testing.T) {
	_, err := readTrace(t, writeFile(t, "from,to,amount,nonce,reference\n0,1,1,0,7\n0,1,1,0,8\n"), 2)
	require.ErrorContains(t, err, `"reference" would not be signed`)
	_, err = readTrace(t, writeFile(t, "from,to,amount,reference\n0,1,1,7\n0,1,1,8\n"), 2)
	require.NoError(t, err)
}

func TestImportRefusesOptionsThatWouldHaveNoEffect(t *testing.T) {
	for expected, options := range map[string]ImportOptions{
		"--date-order": {DateOrder: DayFirst}, "--time-unit": {TimeUnit: "s"}, "--time-zone": {RepeatedTime: Earlier}, "absent": {IgnoredColumns: []string{"absent"}},
	} {
		_, _, err := importExport(t, "Buchungstag,from,to,amount\n01/02/2024,a,b,1\n", options)
		require.ErrorContains(t, err, expected)
	}
}
