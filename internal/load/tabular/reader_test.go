package tabular

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

var testColumns = []Column{{Names: []string{"from", "sender"}}, {Names: []string{"time_ms"}}, {Names: []string{"note"}, Optional: true}}

func readRecords(input io.Reader) (records []string, err error) {
	reader, err := NewReader(input, testColumns)
	for err == nil {
		if err = reader.Next(); err == nil {
			records = append(records, reader.GetField(0)+"/"+reader.GetField(1)+"/"+reader.GetField(2))
		}
	}
	if errors.Is(err, io.EOF) {
		return records, nil
	}
	return records, err
}

func TestDialectsReadLikeTheCleanFile(t *testing.T) {
	const clean = "from,time_ms,note\na,1,x\nb,2,\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	for name, contents := range map[string]string{
		"clean":            clean,
		"byte-order mark":  "\uFEFF" + clean,
		"UTF-16":           utf16,
		"CRLF":             strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":               strings.ReplaceAll(clean, "\n", "\r"),
		"semicolons":       strings.ReplaceAll(clean, ",", ";"),
		"tabs":             strings.ReplaceAll(clean, ",", "\t"),
		"title":            "Payments, \"March\n\n" + clean,
		"header spelling":  " Sender , Time (ms),NOTE\na,1,x\nb,2\n",
		"blank rows":       "from,time_ms,note\n\na,1,x\n,,\n  \nb,2,",
		"reordered":        "note,unused,time_ms,from,,\n\"x\",9, \"1\",a,,\n,9,2,b,,\n",
		"repeated header":  "from,time_ms,note\na,1,x\nfrom,time_ms,note\nb,2,\n",
		"name beats alias": "sender,from,time_ms,note\nz,a,1,x\nz,b,2,\n",
	} {
		records, err := readRecords(iotest.OneByteReader(strings.NewReader(contents)))
		if fmt.Sprint(records) != "[a/1/x b/2/]" || err != nil {
			t.Errorf("%s: got %q, %v", name, records, err)
		}
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for expected, contents := range map[string]string{
		"not CSV but an .xlsx":                    "PK\x03\x04\x14\x00",
		"not CSV but gzip":                        "\x1F\x8B\x08",
		"no header in the first 100 lines":        "1,2\n3,4\n",
		`line 2: the header "from,x" lacks`:       "title\nfrom,x\n",
		"line 1: columns 1 (\"from\") and 3":      "from,time_ms,From\n",
		"line 5, column 3: the row has 3":         "title\r\nfrom,time_ms\r\n\r\na,1\r\nb,1,5\r\n",
		"line 3, character":                       "from,time_ms\na,1\n\"b,2\nc,3\n",
		"after line 1: a row is longer than 1048": "from,time_ms\n\"" + strings.Repeat("a,1\n", maxRecordSize),
	} {
		if _, err := readRecords(strings.NewReader(contents)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected one containing %q", err, expected)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add("title\nfrom;time_ms\r\n\"a\";1\n")
	f.Fuzz(func(t *testing.T, contents string) {
		if _, err := readRecords(strings.NewReader(contents)); err != nil && !strings.Contains(err.Error(), "line") {
			t.Errorf("error %q names no line", err)
		}
	})
}

func FuzzEscapeText(f *testing.F) {
	f.Add("=1+1")
	f.Add("'@x")
	f.Fuzz(func(t *testing.T, text string) {
		escaped := EscapeText(text)
		if strings.IndexAny(escaped, "=+-@\t\r") == 0 || UnescapeText(escaped) != text {
			t.Errorf("%q is escaped as %q, which reads back as %q", text, escaped, UnescapeText(escaped))
		}
	})
}
