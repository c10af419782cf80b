package trace

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/customers"
)

// loadFile reads contents into the mapping of directory: as balances if it has such a column, or else as an export.
func loadFile(t *testing.T, directory, contents string) error {
	if !strings.Contains(contents, "balance") {
		_, _, err := importInto(t, directory, contents, ImportOptions{})
		return err
	}
	return customers.Update(t.Context(), directory, func(mapping *customers.Mapping) error {
		if _, err := ReadOpeningBalances(writeFile(t, contents), mapping); err != nil {
			return err
		}
		return mapping.Save()
	})
}

// loadFiles returns the error of the last file, and requires that the others load.
func loadFiles(t *testing.T, directory string, files ...string) error {
	for _, contents := range files[:len(files)-1] {
		require.NoError(t, loadFile(t, directory, contents), contents)
	}
	return loadFile(t, directory, files[len(files)-1])
}

func TestMixedCurrenciesAreRefused(t *testing.T) {
	const euroColumn = "from,to,amount,currency\na,b,10.00,EUR\n"
	for _, files := range [][]string{
		{"from,to,amount,amount_currency\na,b,10.00,EUR\nb,a,5000,JPY\n"},
		{"from,to,amount,fee_currency,Amount Currency\na,b,10.00,EUR,EUR\nb,a,5000,EUR,JPY\n"},
		{"from,to,amount,valuta\na,b,10.00,EUR\nb,a,5000,JPY\n"},
		{"from,to,amount,currency\na,b,JPY 5000,EUR\n"},
		{euroColumn, "from,to,amount\na,b,JPY 5000\n"},
		{euroColumn, "from,to,amount\na,b,¥5000\n"},
		{euroColumn, "from,to,amount\na,b,RMB 5000\n"},
		{"from,to,amount\na,b,$5\n", euroColumn},
		{"from,to,amount,currency\na,b,5,USD\n", "from,to,amount\na,b,R$5\n"},
		{"from,to,amount,currency\na,b,5,USD\n", "from,to,amount\na,b,S$5\n"},
		{"from,to,amount,currency\na,b,5,USD\n", "from,to,amount\na,b,$U 5\n"},
		{"from,to,amount,currency\na,b,5,CAD\n", "from,to,amount\na,b,A$5\n"},
		{"from,to,amount\na,b,R$5\n", "from,to,amount,currency\na,b,5,ARS\n"},
		{"from,to,amount,currency\na,b,S$5,USD\n"},
		{"from,to,amount,currency\na,b,5,Euro\n", "from,to,amount\na,b,JPY 5000\n"},
		{"name,currency,balance\na,EUR,10.00\nb,JPY,5000\n"},
		{"account,currency,balance\n0,EUR,10\n1,JPY,5000\n"},
		{"name,currency,balance\na,JPY,5000\n", euroColumn},
		{euroColumn, "name,balance\na,JPY 5000\n"},
	} {
		assert.ErrorContains(t, loadFiles(t, t.TempDir(), files...), "currenc", files)
	}
}

func TestOneCurrencyMayHaveSeveralLabels(t *testing.T) {
	for _, files := range [][]string{
		{"from,to,amount,currency\na,b,10.00,eur\n", "from,to,amount\na,b,5 €\n"},
		{"from,to,amount,currency\na,b,10.00,CAD\n", "from,to,amount\na,b,C$5\n"},
		{"from,to,amount,currency\na,b,$10.00,US Dollar\n", "from,to,amount\na,b,$5\n"},
		{"name,balance,currency,balance_in_reporting_currency\na,1.00,EUR,1.10\nb,2.00,EUR,2.20\n"},
		{"from,to,amount,original_amount_currency\na,b,1.00,USD\nb,a,1.00,GBP\n"},
		{"from,to,amount,currency,amount_in_foreign_currency\na,b,1.00,EUR,N/A\n"},
		{"from,to,amount,currency\na,b,5 ₼,AZN\n"},
		{"from,to,amount,currency\na,b,5,SGD\n", "from,to,amount\na,b,S$5\n"},
		{"from,to,amount,currency\na,b,5,USD\n", "from,to,amount\na,b,5 $US\n"},
		{"from,to,amount,currency\na,b,5,BRL\n", "from,to,amount\na,b,R$5\n"},
		{"from,to,amount,currency\na,b,5,CAD\n", "from,to,amount\na,b,CDN$5\n"},
		{"from,to,amount,currency\na,b,C$5,NIO\n"},
		{"from,to,amount,currency\na,b,S$5,SRD\n"},
		{"from,to,amount,currency\na,b,AUS$5,AUD\n"},
		{"from,to,amount,currency\na,b,TW$5,TWD\n"},
		{"from,to,amount,currency\na,b,WS$5,WST\n"},
		{"from,to,amount,currency\na,b,Z$5,ZWL\n"},
		{"from,to,amount,currency\na,b,B$5,BSD\n"},
		{"from,to,amount,currency\na,b,UK£5,GBP\n"},
		{"from,to,amount,currency\na,b,CDN$5,CAD\n"},
		{"from,to,amount,currency\na,b,RMB¥5,CNY\n"},
		{"from,to,amount,currency\na,b,5 NTD,TWD\n"},
		{"from,to,amount,currency\na,b,5,CNY\n", "from,to,amount\na,b,RMB 5\n"},
		{"from,to,amount,currency\na,b,5,NIS\n", "from,to,amount\na,b,₪5\n"},
		{"time_ms;from;to;amount\n0.5;a;b;GH₵12,50\n1.250;b;a;GH₵1\n"},
		{"from,to,amount,asset\na,b,0.5 BTC,BTC\n"},
		{"from,to,amount,amount_in_local_currency\na,b,10.00,11.00\nb,a,5.00,800\n"},
		{"from,to,amount,currency,original_amount_currency\na,b,10.00,EUR,USD\nb,a,5.00,EUR,JPY\n"},
		{"Valuta;from;to;amount;Währung\n30.01.2024;a;b;1,50;EUR\n31.01.2024;b;a;2,50;EUR\n"},
	} {
		assert.NoError(t, loadFiles(t, t.TempDir(), files...), files)
	}
}

func TestUncertainValuesAreRefused(t *testing.T) {
	for contents, expected := range map[string]string{
		"from,to,amount,memo\na,b,1,234.50,\nb,a,5.25,rent\n":                   "line 2",
		"amount,from,to,memo\n5,a,b,rent\n5,Smith, John,b,\n":                   "line 3: the row has 5 fields",
		"amount,from,to,memo\n5,Smith, John,b,\n5,a,b,rent\n":                   "line 2: the row has 5 fields",
		"from,to,amount,memo\na,b,12,50,\nb,a,7,25,\n":                          `may be "12,50"`,
		"name,balance,note\na,1,234.50,\n":                                      `may be "1,234.50"`,
		"from;to;amount\na;b;1,5 T€\n":                                          "multiplier",
		"from;to;amount\na;b;1,5 MIO\n":                                         "multiplier",
		"from,to,amount\na,b,50 CTS\n":                                          "minor unit",
		"from,to,amount\n??,b,5\n":                                              "replaced this name",
		"from,to,amount\na,????-???,5\n":                                        "replaced this name",
		"from,to,amount\na,#SPILL!,5\n":                                         "replaced this name",
		"from,to,amount\na,#N/A,5\n":                                            "replaced this name",
		"from,to,amount\na,b,50¢\n":                                             "minor unit",
		"from,to,amount\n4.00123E+11,b,5.00\n":                                  "rounded this account number",
		"name;balance\n4,00123E+11;5,00\n":                                      "rounded this account number",
		"time_ms,from,to,amount\n900,a,b,1.00\n\"1,200\",b,a,1\n":               "thousands",
		"time_ms;from;to;amount\n900;a;b;1,00\n1.200;b;a;1\n":                   "thousands",
		"date,from,to,amount\n24-01-31,a,b,1\n24-02-01,b,a,1\n":                 "--date-order ymd",
		"date,from,to,amount\n22/12/01,a,b,1\n23/02/01,b,a,1\n24/03/01,a,b,1\n": "--date-order ymd",
	} {
		assert.ErrorContains(t, loadFile(t, t.TempDir(), contents), expected, contents)
	}
}

func TestTwoDigitYearsKeepTheOrderOfPayments(t *testing.T) {
	for dates, order := range map[[2]string]DateOrder{{"24-01-31", "24-02-01"}: "ymd", {"31/01/24", "01/02/24"}: "", {"31.12.23", "01.01.24"}: ""} {
		// Every row, but not the header, ends with a delimiter.
		trace, _, err := importExport(t, "date,from,to,amount\n"+dates[0]+",a,b,1,\n"+dates[1]+",b,a,1,\n", ImportOptions{DateOrder: order})
		require.NoError(t, err)
		require.Equal(t, traceHeader+"0,0,1,100,,,a,b\n86400000,1,0,100,,,b,a\n", trace)
	}
}

func TestBalancesAndExportShareCustomersInEitherOrder(t *testing.T) {
	for balances, export := range map[string]string{
		"name,balance\n0xAbCd000000000000000000000000000000000001,10.00\nb,20.00\n": "from_address,to_address,value,gas_price\n0xAbCd000000000000000000000000000000000001,b,1500000000000000000,1\n",
		"name,balance\n010/8000EBD30,10.00\n003/8000F4580,20.00\n":                  "From Bank,Account,To Bank,Account,Receiving Currency,Amount Paid,Payment Currency\n010,8000EBD30,003,8000F4580,Yen,1,Yen\n",
	} {
		for _, files := range [][]string{{balances, export}, {export, balances}} {
			directory := t.TempDir()
			require.NoError(t, loadFiles(t, directory, files...))
			mapping, err := customers.Read(directory)
			require.NoError(t, err)
			assert.Len(t, mapping.Names, 2)
		}
	}
}

func TestTitleMayNameTheBalanceColumn(t *testing.T) {
	for _, contents := range []string{
		"Opening balance\nname,balance\na,1.00\nb,2.00\n", "Opening balance;\nas of 31 January;\n;\nname;balance\na;1,00\nb;2,00\n",
		"Closing balance\nbalance\n100\n200\n", "balance\n100\nbalance\n200\n",
	} {
		balances, err := listBalances(ReadOpeningBalances(writeFile(t, contents), &customers.Mapping{}))
		assert.NoError(t, err, contents)
		assert.Equal(t, []uint64{100, 200}, balances, contents)
	}
}

func TestTraceThatIsOverwrittenWhileItIsReadFails(t *testing.T) {
	const rowCount = 50_000
	for _, replacementCount := range []int{1, 2 * rowCount} {
		path := writeFile(t, "from,to,amount\n"+strings.Repeat("0,1,77\n", rowCount))
		opened, err := Open(t.Context(), path, 2, nil)
		require.NoError(t, err)
		var row Row
		for row, err = range opened.ReadRows(t.Context()) {
			if err != nil {
				break
			} else if row.Index == 0 {
				require.NoError(t, os.WriteFile(path, []byte("from,to,amount\n"+strings.Repeat("0,1,99\n", replacementCount)), 0o600))
			}
			require.EqualValues(t, 77, row.Amount)
		}
		require.ErrorContains(t, err, "modified")
	}
}

func TestMalformedFilesAreRefused(t *testing.T) {
	for contents, expected := range map[string]string{
		"from,to,amount,id\na,b,1.00,1\na,b,12":    "may be cut off",
		"from,to,amount\nM\uFFFDller,b,1.50\n":     "not UTF-8",
		"account_id,balance\n2,700\n1,300\n":       "rename it to account or name",
		"account,name,balance\n0,a,\"1,500.00\"\n": "minor units",
	} {
		assert.ErrorContains(t, loadFile(t, t.TempDir(), contents), expected, contents)
	}
	_, _, err := importExport(t, "from,to,amount,currency\na,b,1,EUR\nTo,From,amount,currency\nb,a,2,EUR\n", ImportOptions{Currency: "EUR"})
	assert.ErrorContains(t, err, "line 3: this header differs")
}

func TestUnnamedColumnOfBalancesMustCountFromZero(t *testing.T) {
	balances, err := listBalances(ReadBalances(writeFile(t, ",balance\n0,10\n1,20\n")))
	require.NoError(t, err)
	require.Equal(t, []uint64{10, 20}, balances)
	for _, text := range []string{",balance\n0,10\n7,20\n", ",balance\nalice,10\n"} {
		_, err := ReadBalances(writeFile(t, text))
		assert.ErrorContains(t, err, "a column without a name", text)
	}
}

func TestSecondHeaderIsRefusedAlsoIfAFilterLeavesItOut(t *testing.T) {
	const start = "\ufefffrom,to,amount,status\na,b,10.00,settled\n"
	options := ImportOptions{Filters: []string{"status=settled"}}
	for _, header := range []string{"\ufeffto,from,amount,status", "payee,payer,amount,status", "Creditor,Debtor,Sum,Status", "to,from,value,state", "Payee,Payer,Sum,State"} {
		_, _, err := importExport(t, start+header+"\nb,a,20.00,settled\n", options)
		assert.ErrorContains(t, err, "line 3: this header differs", header)
	}
	_, _, err := importExport(t, ",status,from,to,amount\n0,settled,a,b,1\n,status,payee,payer,amount\n", options)
	assert.ErrorContains(t, err, "line 3: this header differs")
	trace, _, err := importExport(t, start+start+"payer,to,1.00,status\n", ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, 4, strings.Count(trace, "\n"))
}

func TestCurrencyInTheAmountHeaderCounts(t *testing.T) {
	const euroHeader = "from,to,Amount (€)\na,b,10.00\n"
	for _, files := range [][]string{
		{euroHeader, "from,to,Amount (¥)\na,b,1500\n"},
		{euroHeader, "from,to,amount,currency\na,b,1500,JPY\n"},
		{euroHeader, "from,to,¥ Amount\na,b,1500\n"},
		{"from,to,amount\na,b,$1\na,b,CAD 1\n"},
		{"name,Opening balance (¥),balance (¥)\na,1,1500\n", euroHeader},
	} {
		assert.ErrorContains(t, loadFiles(t, t.TempDir(), files...), "currenc", files)
	}
	require.NoError(t, loadFiles(t, t.TempDir(), euroHeader, "from,to,amount\na,b,€1\na,b,EUR 1\n", "from,to,amount,currency\na,b,1,EUR\n", euroHeader))
	directory := t.TempDir()
	for _, header := range []string{"Amount (EUR)", "amount_eur", "Amount in JPY"} {
		_, _, err := importInto(t, directory, "from,to,"+header+"\na,b,10\n", ImportOptions{AmountColumn: header})
		if strings.Contains(header, "JPY") {
			assert.ErrorContains(t, err, "a network has one currency")
		} else {
			assert.NoError(t, err)
		}
	}
}

func TestSplitAmountAmongShorterRowsIsRefused(t *testing.T) {
	for _, contents := range []string{
		"from,to,amount,memo\na,b,10.00\na,b,1,234.50\n",
		"from,to,amount,memo\na,b,1,234.50\na,b,10.00\n",
		"from,to,amount,reference\na,b,10.00\na,b,1,234.50\n",
		"name,balance,memo\na,10.00\nb,1,234.50\n",
	} {
		assert.ErrorContains(t, loadFile(t, t.TempDir(), contents), `"1,234.50"`, contents)
	}
	_, _, err := importExport(t, "type,from,to,amount,memo\nfee,a,b,10.00\npay,a,b,1,234.50\n", ImportOptions{Filters: []string{"type=pay"}})
	assert.ErrorContains(t, err, `"1,234.50"`)
	for _, contents := range []string{"from,to,amount,memo\na,b,10.00\na,b,1.00,234\n", "from,to,amount,nonce\na,b,10\na,b,1,7\n", "from,to,amount,memo\na,b,10,\na,b,1,234\n"} {
		assert.NoError(t, loadFile(t, t.TempDir(), contents), contents)
	}
}

func TestFeeCurrencyIsNotTheAmountsCurrency(t *testing.T) {
	require.NoError(t, loadFile(t, t.TempDir(), "from,to,amount,fee,fee_currency\na,b,$10.00,0.10,EUR\nb,a,$5.00,0.10,CHF\n"))
	require.NoError(t, loadFile(t, t.TempDir(), "from,to,amount,original_currency\na,b,$10.00,EUR\n"))
	require.ErrorContains(t, loadFile(t, t.TempDir(), "from,to,amount,local_currency\na,b,$10.00,USD\na,b,$10.00,CAD\n"), "one currency")
}

func TestUnambiguousRowsOfUnequalLengthAreImported(t *testing.T) {
	for _, contents := range []string{
		"type;from;to;amount;memo\npay;a;b;12,50;rent\npay;b;c;10,00\n",
		"type,from,to,amount,memo\npay,a,b,\"1,234.50\",rent\npay,b,c,10.00\n",
		"type,from,to,amount,memo\nOpening balance\npay,a,b,1,12\n",
		"type,from,to,amount,fee\npay,a,b,10.00,0\nfee,a,bank,n/a,waived\n",
		"type,from,to,amount,fee\npay,a,b,10.00,0\nvoid,a,b,,fee\n",
		"type,from,to,Amount (GH¢)\npay,a,b,10.00\n",
	} {
		_, _, err := importExport(t, contents, ImportOptions{Filters: []string{"type=pay"}, AmountColumn: regexp.MustCompile(`(?i)amount[^,;\n]*`).FindString(contents)})
		assert.NoError(t, err, contents)
	}
}

func TestCentsInTheAmountHeaderNeedAScale(t *testing.T) {
	const contents = "from,to,Amount (¢)\na,b,1000\n"
	_, _, err := importExport(t, contents, ImportOptions{})
	require.ErrorContains(t, err, "--scale")
	_, _, err = importExport(t, "from,to,amount_cents\na,b,1000\n", ImportOptions{AmountColumn: "amount_cents"})
	require.ErrorContains(t, err, "--scale")
	trace, _, err := importExport(t, contents, ImportOptions{Scale: new(2)})
	require.NoError(t, err)
	require.Contains(t, trace, ",1000,")
}

const (
	poundExport = "from,to,amount,currency\na,b,2.50,GBP\n"
	penceExport = "from,to,amount,currency\na,b,250,GBp\n"
)

func TestMinorUnitCodeIsAnotherCurrency(t *testing.T) {
	for _, files := range [][]string{
		{poundExport + "b,a,250,GBp\n"},
		{penceExport + "b,a,2.50,gbp\n"},
		{"from,to,amount,currency\na,b,2.50,ZAR\nb,a,250,ZAr\n"},
		{poundExport, penceExport},
		{penceExport, poundExport},
		{penceExport, "from,to,amount\na,b,£2.50\n"},
		{"name,balance,currency\na,2.50,GBP\nb,250,GBp\n"},
	} {
		assert.ErrorContains(t, loadFiles(t, t.TempDir(), files...), "one currency", files)
	}
	directory := t.TempDir()
	trace, _, err := importInto(t, directory, poundExport+"b,a,7,GBp\n", ImportOptions{Currency: "GBP"})
	require.NoError(t, err)
	assert.Equal(t, traceHeader+",0,1,250,,,a,b\n", trace)
	_, _, err = importInto(t, directory, "from,to,Amount (GBp)\na,b,250\n", ImportOptions{AmountColumn: "Amount (GBp)"})
	assert.ErrorContains(t, err, "one currency")
	_, _, err = importInto(t, directory, penceExport, ImportOptions{Currency: "GBp"})
	assert.ErrorContains(t, err, "contradicts")
}

func TestPenceImportAloneOrWithAScale(t *testing.T) {
	require.NoError(t, loadFiles(t, t.TempDir(), penceExport, penceExport))
	directory := t.TempDir()
	for _, currency := range []string{"", "GBp", "GBP", ""} {
		trace, _, err := importInto(t, directory, penceExport, ImportOptions{Scale: new(2), Currency: currency})
		require.NoError(t, err)
		require.Equal(t, traceHeader+",0,1,250,,,a,b\n", trace)
		require.NoError(t, loadFile(t, directory, poundExport))
	}
}

func TestScaleDoesNotMergePenceWithPounds(t *testing.T) {
	for _, currency := range []string{"", "GBp", "GBP"} {
		_, _, err := importExport(t, penceExport+"b,a,300,GBP\n", ImportOptions{Scale: new(2), Currency: currency})
		assert.ErrorContains(t, err, "separate files", currency)
	}
}

func TestScaledPenceImportKeepsLaterFilesValid(t *testing.T) {
	for _, test := range []struct{ first, last string }{{penceExport, penceExport}, {poundExport, "account,balance,currency\n0,250,GBp\n"}} {
		directory := t.TempDir()
		require.NoError(t, loadFile(t, directory, test.first))
		_, _, err := importInto(t, directory, penceExport, ImportOptions{Scale: new(2)})
		require.NoError(t, err)
		assert.NoError(t, loadFile(t, directory, test.last), test.last)
	}
}

func TestScaledPenceMayHaveAnAccountCurrencyOfPounds(t *testing.T) {
	trace, _, err := importExport(t, "from,to,amount,currency,account_currency\na,b,250,GBp,GBP\n", ImportOptions{Scale: new(2)})
	require.NoError(t, err)
	assert.Equal(t, traceHeader+",0,1,250,,,a,b\n", trace)
}

func TestBalancesInPenceNeedTwoDecimals(t *testing.T) {
	assert.ErrorContains(t, loadFiles(t, t.TempDir(), "from,to,amount,currency\na,b,2.5001,GBP\n", "account,balance,currency\n0,250,GBp\n"), "one currency")
}

func TestCompactDatesAreNotReadAsUnixTimes(t *testing.T) {
	importTimes := func(first, second, unit string) (string, error) {
		trace, _, err := importExport(t, "time,from,to,amount\n"+first+",a,b,1\n"+second+",a,b,1\n", ImportOptions{TimeUnit: unit})
		return trace, err
	}
	for _, times := range [][2]string{{"2024013109", "2024020110"}, {"2401310930", "2401311000"}, {"1901310900", "2001310900"}, {"2024013123", "2024013124"}} {
		_, err := importTimes(times[0], times[1], "")
		assert.ErrorContains(t, err, "--time-unit s", times)
		assert.ErrorContains(t, err, "line 2", times)
	}
	for _, test := range []struct{ first, second, unit string }{
		{"1706010159", "1706010160", ""}, {"1706010109", "1706010110", "s"}, {"2024013109", "2024013110", "s"},
	} {
		trace, err := importTimes(test.first, test.second, test.unit)
		require.NoError(t, err, test)
		assert.Equal(t, traceHeader+"0,0,1,100,,,a,b\n1000,0,1,100,,,a,b\n", trace, test)
	}
}

func TestOutputCannotReplaceTheMapping(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, loadFile(t, directory, poundExport))
	exportPath := writeFile(t, poundExport)
	mapping, err := customers.Read(directory)
	require.NoError(t, err)
	for _, paths := range [][2]string{{mapping.Path, exportPath + ".balances"}, {exportPath + ".trace", mapping.Path}} {
		_, err := Import(t.Context(), ImportOptions{ExportPath: exportPath, TracePath: paths[0], BalancesPath: paths[1]}, mapping)
		require.ErrorContains(t, err, "would overwrite")
		stored, err := customers.Read(directory)
		require.NoError(t, err)
		require.Equal(t, []string{"a", "b"}, stored.Names)
	}
}

func TestHeaderWithAMultiplierIsRefused(t *testing.T) {
	for header, isRefused := range map[string]bool{
		"Amount (T€)": true, "amount ($M)": true, "Betrag in TEUR": true, "amount_thousands": true, "Amount ('000)": true, "Amount (EURm)": true, "Amount (€ m)": true,
		"Amount (€)": false, "AMT$": false, "Amount (MX$)": false, "amount_2000": false, "net_eur": false,
	} {
		_, _, err := importExport(t, "from,to,"+header+"\na,b,5\n", ImportOptions{AmountColumn: header})
		if isRefused {
			assert.ErrorContains(t, err, "names a multiplier", header)
		} else {
			assert.NoError(t, err, header)
		}
	}
}

func TestUnitInACamelCaseHeaderIsRefused(t *testing.T) {
	for header, expected := range map[string]string{
		"amountCents": "--scale", "amountUSDCents": "--scale", "Betrag in Cent": "--scale", "amountInThousands": "multiplier", "amount kEUR": "multiplier",
		"amountcents": "--scale", "AMOUNTINCENTS": "--scale", "amount_minor": "--scale", "amountMinorUnits": "--scale", "amount_cts": "--scale",
		"amountInK": "multiplier", "amountink": "multiplier", "amount_in_kes": "", "amountinr": "", "amount_in": "", "amountcentral": "",
		"Amount (K)": "multiplier", "Amount (bn)": "multiplier", "amount_k": "multiplier", "Amount in 1000 EUR": "multiplier", "Amount (x1000)": "multiplier",
		"Amount (1000 EUR)": "multiplier", "Amount (EUR 1000)": "multiplier", "Amount (1000s)": "multiplier",
		"Betrag in Tausend": "multiplier", "Betrag in ct": "--scale", "Amount in minor units (EUR)": "--scale",
		"Amount in Kč": "", "Betrag in Münzen": "", "Amount in M-Pesa": "", "Minor Works Amount": "", "CTS Amount": "",
		"Amount (1000 SEK)": "multiplier", "amount_usd_1000": "multiplier", "Amount (1000EUR)": "multiplier", "amount_usd1000": "multiplier", "Amount (dollars and cents)": "", "Amount (USD no cents)": "",
		"recentAmount": "", "amountCentral": "", "netUSD": "", "paymentAmountEUR": "",
	} {
		_, _, err := importExport(t, "from,to,"+header+"\na,b,1000\n", ImportOptions{AmountColumn: header})
		if expected == "" {
			assert.NoError(t, err, header)
		} else {
			assert.ErrorContains(t, err, expected, header)
		}
	}
}

func TestNewNameThatIsMissingOrAnotherCustomersIsRefused(t *testing.T) {
	for _, test := range []struct{ earlierName, name, expected string }{
		{"b", "NULL", "missing value"}, {"b", `\N`, "missing value"}, {"b", "\u200b", "missing value"},
		{"1043", "1043.0", `customer "1043"`}, {"1043.0", "1043", `customer "1043.0"`},
		{"Bob", "Bob\u200e", `customer "Bob"`}, {"Bob\u200b", "Bob\u200e", `customer "Bob\u200b"`},
		{"b", "Null", ""}, {"1043.0", "1043.0", ""}, {"v1", "v1.0", ""},
	} {
		const header = "from,to,amount\n"
		earlierRow, row, directory := "a,"+test.earlierName+",5\n", "a,"+test.name+",5\n", t.TempDir()
		require.NoError(t, loadFile(t, directory, header+earlierRow))
		for _, err := range []error{loadFile(t, directory, header+row), loadFile(t, t.TempDir(), header+earlierRow+row)} {
			if test.expected == "" {
				assert.NoError(t, err, test.name)
			} else {
				assert.ErrorContains(t, err, test.expected, test.name)
			}
		}
	}
}
