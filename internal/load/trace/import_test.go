package trace

import (
	"cmp"
	"os"
	"testing"
	"time"
)

// importExport returns the contents of the trace and of the balances.
func importExport(t *testing.T, contents string, options ImportOptions) (trace, balances string, err error) {
	options.ExportPath = writeFile(t, contents)
	options.TracePath, options.BalancesPath = options.ExportPath+".trace", options.ExportPath+".balances"
	options.Decimals = cmp.Or(options.Decimals, DetectDecimals)
	_, err = Import(t.Context(), options)
	traceData, _ := os.ReadFile(options.TracePath)
	balancesData, _ := os.ReadFile(options.BalancesPath)
	return string(traceData), string(balancesData), err
}

func TestExportsGiveTheSameTrace(t *testing.T) {
	const expectedTrace = "time_ms,from,to,amount,nonce\n0,0,1,123400,\n86400000,1,0,50,\n"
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
	if expected := "time_ms,from,to,amount,nonce\n,0,1,1,9\n,1,0,12345678901234567,\n"; trace != expected || err != nil {
		t.Errorf("got %q, %v; expected %q", trace, err, expected)
	}
}

func TestImportRefusesToGuess(t *testing.T) {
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
		{rows: "2024-01-01;a;b;0.125", options: ImportOptions{Decimals: 2}, expected: []string{"line 2", "without rounding", "--decimals 2"}},
		{rows: "2024-01-01;a;b;1.2E+11", expected: []string{"scientific notation"}},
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

func TestImportKeepsItsInput(t *testing.T) {
	path := writeFile(t, "from,to,amount\na,b,1\n")
	_, err := Import(t.Context(), ImportOptions{ExportPath: path, TracePath: path, BalancesPath: path + ".balances"})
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
		balances, balancesErr := ReadBalances(writeFile(t, balancesText))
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
