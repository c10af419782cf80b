package results

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
)

const requiredHeader = "row,status,height,latency_ms,id,from,to,amount,nonce,reason,node\n"

func readFirstRow(contents string) (Row, error) {
	reader, err := NewReader(strings.NewReader(contents))
	if err != nil {
		return Row{}, err
	}
	return reader.Read()
}

func formatRow(row Row) string {
	var output bytes.Buffer
	writer := NewWriter(&output)
	_, _ = writer.Write(row), writer.Flush() // A bytes.Buffer never fails.
	return output.String()
}

func TestRowsSurviveTheFile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		integer, text := rapid.Uint64Range(0, 1<<62), rapid.StringMatching(`[a-z=+@'",;-]{0,6}`)
		row := Row{
			Index: integer.Draw(t, "index"), Status: rapid.SampledFrom([]Status{Accepted, Rejected, Pruned}).Draw(t, "status"),
			Height: integer.Draw(t, "height"), Latency: time.Duration(rapid.Int64Range(0, 1e12).Draw(t, "latency")) * time.Microsecond,
			ID: text.Draw(t, "id"), Payment: rapid.Make[chain.Payment]().Draw(t, "payment"), Reason: text.Draw(t, "reason"),
			Node: text.Draw(t, "node"), SentUnixMilli: int64(integer.Draw(t, "sent")), AnsweredUnixMilli: int64(integer.Draw(t, "answered")),
			Kind: KindOverdraft, Group: integer.Draw(t, "group"), WinnerID: text.Draw(t, "winner"),
		}
		if actual, err := readFirstRow(formatRow(row)); actual != row || err != nil {
			t.Fatalf("got %+v, %v; expected %+v", actual, err, row)
		}
	})
}

func TestFileFormat(t *testing.T) {
	actual := formatRow(Row{Index: 3, Status: Pending, ID: "ab", Payment: chain.Payment{From: 1, To: 2, Amount: 5}, Node: "=cmd", Kind: KindFree})
	expected := strings.TrimSpace(requiredHeader) + ",sent_unix_ms,answered_unix_ms,kind,group,winner_id,payment_id,from_name,to_name,expected,from_opening,to_opening,held_ms,first_node,attempts,resent_unix_ms,start_height,scheduled_rows,abandoned_unix_ms,nonce_source,reference,start_position\n3,pending,,,ab,1,2,5,0,,'=cmd,,,free,,,,,,,,,,,,,,,,,,\n"
	if actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestBadFieldIsNamed(t *testing.T) {
	for expected, line := range map[string]string{
		"line 2, column 2 (status)":     "0,done,1,5,ab,1,2,5,0,,n0",
		"line 2, column 4 (latency_ms)": "0,accepted,1,NaN,ab,1,2,5,0,,n0",
		"line 2, column 8 (amount)":     "0,accepted,1,5,ab,1,2",
	} {
		if _, err := readFirstRow(requiredHeader + line); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected one containing %q", err, expected)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add("0,accepted,7,512.250,ab,1,2,5,0,,n0")
	f.Fuzz(func(t *testing.T, line string) {
		if row, err := readFirstRow(requiredHeader + line); err == nil {
			if again, err := readFirstRow(formatRow(row)); err != nil || again.Payment != row.Payment || again.Status != row.Status {
				t.Errorf("%+v reads back as %+v, %v", row, again, err)
			}
		}
	})
}

func TestReferenceComesFromItsColumnOrElseFromTheID(t *testing.T) {
	payment := chain.Payment{From: 1, To: 2, Amount: 5, Reference: math.MaxUint64}
	const header = "row,status,height,latency_ms,id,from,to,amount,nonce,reason,node"
	for _, contents := range []string{
		header + "\n0,pending,,," + payment.FormatID(chain.Hash{1}) + ",1,2,5,0,,\n",
		header + ",reference\n0,pending,,,,1,2,5,0,,,18446744073709551615\n",
	} {
		reader, err := NewReader(strings.NewReader(contents))
		require.NoError(t, err)
		row, err := reader.Read()
		require.NoError(t, err)
		require.Equal(t, payment, row.Payment)
	}
}
