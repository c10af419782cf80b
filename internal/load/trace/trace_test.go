package trace

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func writeFile(tb testing.TB, contents string) string {
	path := filepath.Join(tb.TempDir(), "input.csv")
	if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
		tb.Fatal(err)
	}
	return path
}

func checkErrorContains(t *testing.T, err error, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if err == nil || !strings.Contains(err.Error(), part) {
			t.Errorf("got error %v, expected one containing %q", err, part)
		}
	}
}

func readTrace(tb testing.TB, path string, accountCount int) (rows []Row, err error) {
	opened, err := Open(tb.Context(), path, accountCount, nil)
	if err != nil {
		return nil, err
	}
	for row, err := range opened.ReadRows(tb.Context()) {
		if err != nil {
			tb.Fatalf("a validated trace failed: %v", err)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func TestTraceRows(t *testing.T) {
	rows, err := readTrace(t, writeFile(t, "Time_ms;From;To;Amount;Nonce\n1,5;0;1;1 000;7\n\n;1;0;20.0;\n3.125;1;1;18446744073709551615;0\n"), 2)
	const expected = "[{0 1.5ms {0 1 1000 7 0 } true {  }} {1 1.5ms {1 0 20 0 0 } false {  }} {2 3.125ms {1 1 18446744073709551615 0 0 } true {  }}]"
	if fmt.Sprint(rows) != expected || err != nil {
		t.Errorf("got %v, %v; expected %s", rows, err, expected)
	}
}

func TestBadTraceRowIsNamed(t *testing.T) {
	for line, expected := range map[string][]string{
		"x,0,1,1,0":                    {"line 3, column 1 (time_ms)"},
		"1e99,0,1,1,0":                 {"column 1", "292 years"},
		"1,2,1,1,0":                    {"column 2 (from)", "0 to 1"},
		"1,0,bob,1,0":                  {"column 3 (to)", "trace import"},
		"1,0,1,-1,0":                   {"column 4 (amount)"},
		"1,0,1,1.5,0":                  {"column 4 (amount)", "integer"},
		"1,0,1,1.000,0":                {"column 4 (amount)", "decimals or thousands"},
		"1,0,1":                        {"column 4 (amount)"},
		"1,0,1,1,18446744073709551616": {"column 5 (nonce)", "64 bits"},
	} {
		_, err := readTrace(t, writeFile(t, "time_ms,from,to,amount,nonce\n0,0,1,1,0\n"+line), 2)
		checkErrorContains(t, err, expected...)
	}
	_, err := readTrace(t, writeFile(t, "time,from,to,amount\n5,0,1,1\n"), 2)
	checkErrorContains(t, err, "name the column time_ms")
	_, err = readTrace(t, writeFile(t, "from,to,amount\n"), 2)
	checkErrorContains(t, err, "no rows")
}

func TestRowsAreSortedStably(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		contents, expected := "time_ms,from,to,amount\n", []Row{}
		for index, jitter := range rapid.SliceOfN(rapid.IntRange(0, 9), 1, 40).Draw(property, "jitters") {
			contents += fmt.Sprintf("%d,0,0,0\n", index+jitter)
			expected = append(expected, Row{Index: uint64(index), Time: time.Duration(index+jitter) * time.Millisecond})
		}
		slices.SortStableFunc(expected, func(a, b Row) int { return cmp.Compare(a.Time, b.Time) })
		if rows, err := readTrace(t, writeFile(t, contents), 1); !slices.Equal(rows, expected) || err != nil {
			property.Fatalf("got %v, %v; expected %v", rows, err, expected)
		}
	})
}

func TestSorterIsBounded(t *testing.T) {
	sorter := rowSorter{maxDisorder: time.Hour, rows: make(rowHeap, maxReorderedRows)}
	if err := sorter.pushRow(Row{}); !errors.Is(err, errTooDisordered) {
		t.Errorf("got error %v, expected %v", err, errTooDisordered)
	}
}

func TestReadBalances(t *testing.T) {
	for contents, expected := range map[string]string{
		"account,balance,name\n2,7,x\n0,5,y\n": "[5 0 7] <nil>",
		"name,balance\nAl,5.50\nTotal,5.50\n":  "the sum of the rows above",
		"Balance\n5\n6\n":                      "[5 6] <nil>",
		"account,balance\n1,5\n1,6\n":          "line 2 already gives",
		"account,balance\n20000000,1\n":        "0 to 19999999",
		"balance\n18446744073709551615\n1\n":   "add up to more than",
	} {
		if actual := fmt.Sprint(listBalances(ReadBalances(writeFile(t, contents)))); !strings.Contains(actual, expected) {
			t.Errorf("%q: got %s, expected %s", contents, actual, expected)
		}
	}
}

func FuzzTrace(f *testing.F) {
	f.Add("time_ms,from,to,amount,nonce\n5,0,1,10,3\n2.5,1,0,1 000,\n")
	f.Add("account;balance\n3;10\n")
	f.Fuzz(func(t *testing.T, contents string) {
		path := writeFile(t, contents)
		if balances, err := listBalances(ReadBalances(path)); err == nil && len(balances) == 0 {
			t.Error("a balances file without accounts was accepted")
		}
		rows, _ := readTrace(t, path, 4)
		for index, row := range rows {
			if row.From >= 4 || row.To >= 4 || row.Time < rows[max(index-1, 0)].Time || row.Time < 0 {
				t.Errorf("row %+v is out of range or out of order", row)
			}
		}
	})
}

// FuzzDecimal checks against math/big that an accepted amount is converted exactly.
func FuzzDecimal(f *testing.F) {
	f.Add("1,234.50", uint8(2))
	f.Add("184467440737095516.16", uint8(2))
	f.Fuzz(func(t *testing.T, text string, decimals uint8) {
		value, err := parseDecimal(text, '.')
		if err != nil {
			return
		}
		digits := strings.Map(func(character rune) rune {
			if character == '.' || (character >= '0' && character <= '9') {
				return character
			}
			return -1
		}, text)
		expected, _ := new(big.Rat).SetString(fmt.Sprintf("%se%d", digits, decimals))
		actual, err := value.scale(int(decimals))
		if fits := expected.IsInt() && expected.Num().IsUint64(); fits != (err == nil) || (fits && actual != expected.Num().Uint64()) {
			t.Errorf("%q with %d decimals: got %d, %v; expected %s", text, decimals, actual, err, expected)
		}
	})
}
