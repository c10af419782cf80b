package trace

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/payments/accountset"
)

// importExport imports into an empty mapping, and returns the contents of the trace and of the balances.
func importExport(t *testing.T, contents string, options ImportOptions) (trace, balances string, err error) {
	return importInto(t, t.TempDir(), contents, options)
}

func importInto(t *testing.T, directory, contents string, options ImportOptions) (trace, balances string, err error) {
	options.ExportPath = writeFile(t, contents)
	options.TracePath, options.BalancesPath = options.ExportPath+".trace", options.ExportPath+".balances"
	err = customers.Update(t.Context(), directory, func(mapping *customers.Mapping) error {
		_, err := Import(t.Context(), options, mapping)
		return err
	})
	traceData, _ := os.ReadFile(options.TracePath)
	balancesData, _ := os.ReadFile(options.BalancesPath)
	return string(traceData), string(balancesData), err
}

const traceHeader = "time_ms,from,to,amount,nonce,payment_id,from_name,to_name\n"

func TestExportsGiveTheSameTrace(t *testing.T) {
	const expectedTrace = traceHeader + "0,0,1,123400,,,alice,'=bob\n86400000,1,0,50,,,'=bob,alice\n"
	const expectedBalances = "account,balance,name\n0,123400,alice\n1,50,'=bob\n"
	for name, test := range map[string]struct {
		contents string
		options  ImportOptions
	}{
		"ISO":             {contents: "timestamp,from,to,amount\n2024-01-12T10:00:00Z,alice,=bob,1234.00\n2024-01-13T11:00:00+01:00,=bob,alice,0.5\n"},
		"German":          {contents: "Date;Sender;Recipient;Amount\n12.01.2024 10:00;alice;=bob;1.234 €\n13.01.2024 10:00;=bob;alice;0,50 €\n"},
		"American":        {contents: "date,payer,payee,amount\n1/12/24 9:00 pm,alice,=bob,\"$1,234\"\n1/13/24 9:00 PM,=bob,alice,$.50\n"},
		"month names":     {contents: "date,from,to,amount\n12 Jan 2024,alice,=bob,1'234\n\"January 13, 2024\",=bob,alice,0.500\n"},
		"Unix seconds":    {contents: "time,from,to,amount\n1700000000,alice,=bob,1234\n1700086400,=bob,alice,0.5\n"},
		"Unicode forms":   {contents: "time_ms,from,to,amount\n0,alice,=bob,1234\n86400000,=bob,\uFF41lice,0.5\n"},
		"offsets":         {contents: "time_ms,from,to,amount\n5,alice,=bob,1234\n86400005,=bob,alice,0.5\n"},
		"date order":      {"date,from,to,amount\n01/02/2024,alice,=bob,1234\n02/02/2024,=bob,alice,0.5\n", ImportOptions{DateOrder: DayFirst}},
		"serial days":     {"date,from,to,amount\n45000.25,alice,=bob,1234\n45001.25,=bob,alice,0.5\n", ImportOptions{TimeUnit: "d"}},
		"exponents":       {contents: "step,type,nameOrig,nameDest,amount\n1,DEBIT,alice,=bob,1.234E3\n25,CASH_IN,alice,=bob,0.5\n"},
		"cents":           {"date,from,to,amount\n2024-01-12,alice,=bob,1.234e+05\n2024-01-13,=bob,alice,50\n", ImportOptions{Scale: new(2), AllowExponents: true}},
		"repeated header": {"date,party,party,amount\n2024-01-12,alice,=bob,1234\n2024-01-13,=bob,alice,0.5\n", ImportOptions{FromColumn: "party#1", ToColumn: "party#2"}},
		"filters": {
			"date,from,to,amount,ccy,state\n2024-01-12,alice,=bob,1234,EUR,ok\n2024-01-12,x,y,1,USD,ok\n2024-01-12,x,y,-1,EUR,void\n" +
				"2024-01-12,x,,1,EUR,ok\n2024-01-12,x,y,0.001,EUR,ok\n2024-01-13,=bob,alice,0.5,\uFF45ur,ok\n",
			ImportOptions{Currency: "EUR", Filters: []string{"State!=void"}, SkipIncomplete: true, SkipInexact: true, Decimals: new(2)},
		},
		"column name":     {"date,from,to,Betrag\n2024-01-12,alice,=bob,1234\n2024-01-13,=bob,alice,0.5\n", ImportOptions{AmountColumn: "betrag"}},
		"given time zone": {"time,from,to,amount\n2024-01-12 11:00,alice,=bob,1234\n2024-01-13 10:00 UTC,=bob,alice,0.5\n", ImportOptions{Location: time.FixedZone("", 3600)}},
	} {
		trace, balances, err := importExport(t, test.contents, test.options)
		if trace != expectedTrace || balances != expectedBalances || err != nil {
			t.Errorf("%s: got %q, %q, %v", name, trace, balances, err)
		}
	}
}

func TestImportExtendsDecimalsInsteadOfRounding(t *testing.T) {
	trace, _, err := importExport(t, "from,to,amount,nonce\na,b,0.0001,9\nb,a,1234567890123.4567,\n", ImportOptions{})
	if expected := traceHeader + ",0,1,1,9,,a,b\n,1,0,12345678901234567,,,b,a\n"; trace != expected || err != nil {
		t.Errorf("got %q, %v; expected %q", trace, err, expected)
	}
}

func TestImportRefusesToGuess(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	for _, test := range []struct {
		rows     string
		options  ImportOptions
		expected []string
	}{
		{rows: "2024-01-01;a;b;5\n2024-01-01;a;b;1.234", expected: []string{"line 3, column 4", `"1.234"`, "--decimal-separator"}},
		{rows: "2024-01-01;a;b;1.5\n2024-01-01;a;b;1,5", expected: []string{"line 3", `"1,5"`, "--decimal-separator"}},
		{rows: "01/01/2024;a;b;5\n01/02/2024;a;b;5", expected: []string{"line 3, column 1", `"01/02/2024"`, "--date-order"}},
		{rows: "2024-01-01;a;b;5\n01/02/2024;a;b;5", expected: []string{"line 3", "--date-order"}},
		{rows: "13/01/2024;a;b;5\n01/14/2024;a;b;5", expected: []string{"line 3", "--date-order"}},
		{rows: "45000;a;b;5", expected: []string{"line 2", "--time-unit"}},
		{rows: "2024-01-01T00:00Z;a;b;5\n2024-01-01T00:00;a;b;5", expected: []string{"line 3", "--time-zone"}},
		{rows: "2024-01-01;a;b;0.125", options: ImportOptions{Decimals: new(2)}, expected: []string{"line 2", "without rounding", "--decimals 2"}},
		{rows: "2024-01-01;a;b;1.2E+11", expected: []string{"scientific notation"}},
		{rows: "2024-01-01;M\xfcller;b;5", expected: []string{"line 2, column 2", "--encoding"}},
		{rows: "2024-10-27 02:30;a;b;5", options: ImportOptions{Location: berlin}, expected: []string{"line 2", "twice", "--repeated-time"}},
		{rows: "2024-03-31 02:30;a;b;5", options: ImportOptions{Location: berlin}, expected: []string{"line 2", "skipped", "--time-zone"}},
		{rows: "2024-01-01;a;b;-5", expected: []string{"non-negative"}},
		{rows: "2024-01-01;a;b;5K", expected: []string{`"5K"`}},
		{rows: "2024-01-01;a;b;$5\n2024-01-01;a;b;5 €", expected: []string{"line 3", "one currency"}},
		{rows: "2024-01-01;;b;5", expected: []string{"line 2, column 2", "account name"}},
		{rows: "2024-01-01;a;b;100000000000000000\n2024-01-01;c;b;100000000000000000", expected: []string{"line 3", "2^64-1"}},
	} {
		trace, balances, err := importExport(t, "date;from;to;amount\n"+test.rows, test.options)
		checkErrorContains(t, err, test.expected...)
		if trace+balances != "" {
			t.Errorf("%q: a failed import wrote %q and %q", test.rows, trace, balances)
		}
	}
}

func TestRepeatedLocalTimeFollowsItsOption(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	for choice, offsetMs := range map[RepeatedTime]string{Earlier: "3600000", Later: "7200000"} {
		trace, _, err := importExport(t, "time,from,to,amount\n2024-10-27 01:30,a,b,1\n2024-10-27 02:30,a,b,1\n2024-10-27 03:30,a,b,1\n",
			ImportOptions{Location: berlin, RepeatedTime: choice})
		require.NoError(t, err)
		require.Equal(t, traceHeader+"0,0,1,100,,,a,b\n"+offsetMs+",0,1,100,,,a,b\n10800000,0,1,100,,,a,b\n", trace)
	}
}

func TestLaterImportsKeepAccountsAndUnit(t *testing.T) {
	directory := t.TempDir()
	firstTrace, _, err := importInto(t, directory, "from,to,amount,currency\nAlice,Bob,100.00,EUR\n", ImportOptions{})
	require.NoError(t, err)
	for contents, expected := range map[string]string{
		"from,to,amount\nEve,Bob,0.0125\n":                 "at the 2 decimals",
		"from,to,amount,Payment Currency\nEve,Bob,1,Yen\n": `column 4 (Payment Currency): "Yen": earlier amounts are in "EUR"`,
	} {
		_, _, err = importInto(t, directory, contents, ImportOptions{})
		checkErrorContains(t, err, expected)
	}
	trace, balances, err := importInto(t, directory, "ID,from,to,amount\nP7,Bob,Carol,5\n", ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, traceHeader+",1,2,500,,P7,Bob,Carol\n", trace)
	require.Equal(t, "account,balance,name\n1,500,Bob\n2,0,Carol\n", balances)

	otherTrace, _, err := importExport(t, "from,to,amount\nBob,Alice,5\n", ImportOptions{})
	require.NoError(t, err)
	mapping, err := customers.Read(directory)
	require.NoError(t, err)
	_, err = OpenWithNames(t.Context(), writeFile(t, firstTrace), 3, mapping, nil)
	require.NoError(t, err)
	_, err = OpenWithNames(t.Context(), writeFile(t, otherTrace), 3, mapping, nil)
	checkErrorContains(t, err, "line 2", "numbered for another --dir")
}

func TestNewCustomersTakeOnlyUnusedAccounts(t *testing.T) {
	mapping := &customers.Mapping{AccountCount: 4, ClientAccounts: accountset.Set{{First: 1, Last: 2}}}
	balances, err := listBalances(ReadOpeningBalances(writeFile(t, "Customer;Balance\nMüller GmbH;1.234,50 €\nBob;7\n"), mapping))
	require.NoError(t, err)
	require.Equal(t, []uint64{123450, 0, 0, 700}, balances)
	require.Equal(t, "1234.50 0.07", mapping.FormatAmount(balances[0])+" "+mapping.FormatAmount(7))
	_, err = ReadOpeningBalances(writeFile(t, "name,balance\nCarol,1\n"), mapping)
	checkErrorContains(t, err, "line 2", "--accounts")
}

func TestPublicLayouts(t *testing.T) {
	for name, test := range map[string]struct {
		// refusals maps the option that an error must name to the options that cause the error.
		refusals map[string]ImportOptions
		options  ImportOptions
		expected string
	}{
		"paysim": {expected: "0,0,1,912055,,,C100,M200\n0,0,2,1000000000,,,C100,C300\n3600000,3,0,7525,,,C400,C100\n7200000,2,3,1234567891,,,C300,C400\n"},
		"ibm_aml": {
			map[string]ImportOptions{`--currency "US Dollar"`: {}}, ImportOptions{Currency: "US Dollar"},
			"0,0,0,120050,,,11/8000A0010,11/8000A0010\n240000,1,2,7,,,207/8000A0010,3/8000B0020\n1500000,2,0,9900000,,,3/8000B0020,11/8000A0010\n",
		},
		"ethereum_transactions": {
			map[string]ImportOptions{"--skip-incomplete": {}, "--skip-inexact": {SkipIncomplete: true}},
			ImportOptions{SkipIncomplete: true, SkipInexact: true, Decimals: new(9)},
			"0,0,1,25000000000,,0x01,0xaa01,0xbb02\n12000,1,0,1500000,,0x04,0xbb02,0xaa01\n",
		},
	} {
		contents, err := os.ReadFile(filepath.Join("..", "..", "..", "examples", "exports", name+".csv"))
		require.NoError(t, err)
		for option, options := range test.refusals {
			_, _, err := importExport(t, string(contents), options)
			checkErrorContains(t, err, option)
		}
		trace, _, err := importExport(t, string(contents), test.options)
		require.NoError(t, err, name)
		require.Equal(t, traceHeader+test.expected, trace, name)
	}
}

func TestHeaderErrorsNameTheRemedy(t *testing.T) {
	for contents, expected := range map[string]string{
		"TXN_ID,ACCOUNT_ID,COUNTER_PARTY,TXN_AMOUNT\n1,10,20,12.50\n":                                            "--from-column and --to-column and --amount-column",
		"sender,payer,to,amount\na,b,c,1\n":                                                                      "choose one with --from-column",
		"Receiving Currency,Payment Currency,Amount Paid,Account,To Bank,Account,From Bank\nYen,Yen,1,a,1,b,2\n": "--from-column",
		"step,type,amount,nameOrig,nameDest\n1,,5,a,b\n":                                                         "column 2 (type)",
		"<?xml version=\"1.0\"?>\n<Document/>\n":                                                                 "not CSV but XML",
		"[\n {\"from\": \"a\"}]":                                                                                 "not CSV but JSON",
	} {
		_, _, err := importExport(t, contents, ImportOptions{})
		checkErrorContains(t, err, expected)
	}
}

func TestImportKeepsItsInput(t *testing.T) {
	path := writeFile(t, "from,to,amount\na,b,1\n")
	_, err := Import(t.Context(), ImportOptions{ExportPath: path, TracePath: path, BalancesPath: path + ".balances"}, &customers.Mapping{})
	checkErrorContains(t, err, "three different files")
}

// FuzzImport checks that each account of an imported trace opens with exactly what it sends.
func FuzzImport(f *testing.F) {
	f.Add("date;from;to;amount\n13.01.2024 10:00;a;b;1.234,5 €\n12.01.2024 10:00;b;a;2\n")
	f.Add("timestamp,from,to,amount,nonce\n1700000000.0000005,a,\"=b\",0.5,1\n1700000000,a,a,1,1\n")
	f.Fuzz(func(t *testing.T, contents string) {
		trace, balancesText, err := importExport(t, contents, ImportOptions{})
		if err != nil {
			return
		}
		balances, balancesErr := listBalances(ReadBalances(writeFile(t, balancesText)))
		rows, traceErr := readTrace(t, writeFile(t, trace), len(balances))
		if err := cmp.Or(balancesErr, traceErr); err != nil {
			t.Fatalf("the imported files are invalid: %v", err)
		}
		for _, row := range rows {
			balances[row.From] -= row.Amount
		}
		for account, remainder := range balances {
			if remainder != 0 {
				t.Errorf("account %d opens with %d more than it sends", account, remainder)
			}
		}
	})
}
