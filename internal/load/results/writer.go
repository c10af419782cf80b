package results

import (
	"bufio"
	"encoding/csv"
	"io"
	"strconv"
	"time"

	"rowena.example/snownet/internal/load/tabular"
)

const writeBufferSize = 256 << 10

// Writer streams rows to a results file. Text fields are escaped for spreadsheets.
type Writer struct {
	records *csv.Writer
}

// NewWriter buffers the header. The caller must call Flush after the last row.
func NewWriter(output io.Writer) *Writer {
	records := csv.NewWriter(bufio.NewWriterSize(output, writeBufferSize))
	_ = records.Write(columnNames[:]) // The header fits in the buffer; Flush reports any error.
	return &Writer{records}
}

// Write buffers one row.
func (w *Writer) Write(row Row) error {
	fields := [columnCount]string{
		columnRow:       strconv.FormatUint(row.Index, 10),
		columnStatus:    string(row.Status),
		columnHeight:    formatOptional(row.Height),
		columnID:        tabular.EscapeText(row.ID),
		columnFrom:      strconv.FormatUint(uint64(row.From), 10),
		columnTo:        strconv.FormatUint(uint64(row.To), 10),
		columnAmount:    strconv.FormatUint(row.Amount, 10),
		columnNonce:     strconv.FormatUint(row.Nonce, 10),
		columnReference: formatOptional(row.Reference),
		columnReason:    tabular.EscapeText(row.Reason),
		columnNode:      tabular.EscapeText(row.Node),
		columnSent:      formatOptional(uint64(row.SentUnixMilli)),
		columnAnswered:  formatOptional(uint64(row.AnsweredUnixMilli)),
		columnKind:      string(row.Kind),
		columnGroup:     formatOptional(row.Group),
		columnWinnerID:  tabular.EscapeText(row.WinnerID),
		columnPaymentID: tabular.EscapeText(row.PaymentID),
		columnFromName:  tabular.EscapeText(row.FromName),
		columnToName:    tabular.EscapeText(row.ToName),
		columnFirstNode: tabular.EscapeText(row.FirstNode),
		columnAttempts:  formatOptional(row.AttemptCount),
		columnResent:    formatOptional(uint64(row.ResentUnixMilli)),
		columnAbandoned: formatOptional(uint64(row.AbandonedUnixMilli)),
	}
	if row.ScheduledRowCount > 0 {
		fields[columnStartHeight], fields[columnScheduledRows] = strconv.FormatUint(row.StartHeight, 10), strconv.FormatUint(row.ScheduledRowCount, 10)
		fields[columnStartPosition] = row.StartPosition.String()
	}
	if expected := row.Expected; expected.Outcome != "" {
		fields[columnExpected], fields[columnNonceSource] = string(expected.Outcome), string(expected.NonceSource)
		fields[columnFromOpening], fields[columnToOpening] = strconv.FormatUint(expected.FromOpening, 10), strconv.FormatUint(expected.ToOpening, 10)
	}
	if row.Held > 0 {
		fields[columnHeld] = formatMilliseconds(row.Held)
	}
	if row.Status != Pending {
		fields[columnLatency] = formatMilliseconds(row.Latency)
	}
	return w.records.Write(fields[:])
}

// Flush writes the buffered rows.
func (w *Writer) Flush() error {
	w.records.Flush()
	return w.records.Error()
}

func formatMilliseconds(duration time.Duration) string {
	return strconv.FormatFloat(float64(duration.Microseconds())/1000, 'f', 3, 64)
}

func formatOptional(value uint64) string {
	if value == 0 {
		return ""
	}
	return strconv.FormatUint(value, 10)
}
