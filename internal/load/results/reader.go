package results

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/tabular"
)

// maxLatencyMilliseconds, about 31 years, keeps a latency within time.Duration.
const maxLatencyMilliseconds = 1e12

// Reader streams the rows of a results file.
type Reader struct {
	table *tabular.Reader
	err   error // the first invalid field of the current row
}

// NewReader reads the header.
func NewReader(input io.Reader) (*Reader, error) {
	columns := make([]tabular.Column, columnCount)
	for index, name := range columnNames {
		columns[index] = tabular.Column{Names: []string{name}, Optional: index > columnNode}
	}
	table, err := tabular.NewReader(input, columns)
	if err != nil {
		return nil, err
	}
	return &Reader{table: table}, nil
}

// Read returns the next row, or io.EOF. Other errors name the line and the column.
func (r *Reader) Read() (Row, error) {
	if err := r.table.Next(); err != nil {
		return Row{}, err
	}
	r.err = nil
	var row Row
	row.Index = r.parseInteger(columnRow, 64)
	row.Status = parseEnum(r, columnStatus, Accepted, Rejected, Pending, Pruned)
	row.Height = r.parseOptionalInteger(columnHeight)
	row.Latency = r.parseDuration(columnLatency)
	row.ID = r.getText(columnID)
	row.From = uint32(r.parseInteger(columnFrom, 32))
	row.To = uint32(r.parseInteger(columnTo, 32))
	row.Amount = r.parseInteger(columnAmount, 64)
	row.Nonce = r.parseInteger(columnNonce, 64)
	identified, _, _ := chain.ParseID(row.ID, chain.Hash{}) // A malformed ID has no reference and no key.
	row.Reference, row.PublicKey = r.parseReference(identified), identified.PublicKey
	row.Reason = r.getText(columnReason)
	row.Node = r.getText(columnNode)
	row.SentUnixMilli = int64(r.parseOptionalInteger(columnSent))
	row.AnsweredUnixMilli = int64(r.parseOptionalInteger(columnAnswered))
	row.Kind = parseEnum(r, columnKind, KindFree, KindNonceConflict, KindOverdraft, KindRetry, "")
	row.Group = r.parseOptionalInteger(columnGroup)
	row.WinnerID = r.getText(columnWinnerID)
	row.Labels = Labels{r.getText(columnPaymentID), r.getText(columnFromName), r.getText(columnToName)}
	if outcome := parseEnum(r, columnExpected, ExpectAccepted, ExpectInsufficientFunds, ExpectUsedNonce, ""); outcome != "" {
		row.Expected = Expectation{
			outcome, r.parseInteger(columnFromOpening, 64), r.parseInteger(columnToOpening, 64),
			parseEnum(r, columnNonceSource, NonceFromTrace, NonceFromReplay, ""),
		}
	}
	row.Held = r.parseDuration(columnHeld)
	row.FirstNode = r.getText(columnFirstNode)
	row.AttemptCount = r.parseOptionalInteger(columnAttempts)
	row.ResentUnixMilli = int64(r.parseOptionalInteger(columnResent))
	row.StartHeight, row.ScheduledRowCount = r.parseOptionalInteger(columnStartHeight), r.parseOptionalInteger(columnScheduledRows)
	row.AbandonedUnixMilli = int64(r.parseOptionalInteger(columnAbandoned))
	if err := row.StartPosition.UnmarshalText([]byte(r.table.GetField(columnStartPosition))); err != nil {
		r.recordError(columnStartPosition, err)
	}
	return row, cmp.Or(r.err, r.table.CheckLastRecord())
}

func (r *Reader) recordError(column int, cause error) {
	r.err = cmp.Or(r.err, r.table.WrapError(column, cause))
}

func (r *Reader) getText(column int) string { return tabular.UnescapeText(r.table.GetField(column)) }

func (r *Reader) parseInteger(column, bitSize int) uint64 {
	value, err := strconv.ParseUint(r.table.GetField(column), 10, bitSize)
	if err != nil {
		r.recordError(column, fmt.Errorf("expected an unsigned %d-bit integer", bitSize))
	}
	return value
}

func (r *Reader) parseOptionalInteger(column int) uint64 {
	if r.table.GetField(column) == "" {
		return 0
	}
	return r.parseInteger(column, 63)
}

// parseReference takes the reference from the row's ID if its own field is empty, as in a file with only the required columns.
func (r *Reader) parseReference(identified chain.Payment) uint64 {
	if r.table.GetField(columnReference) != "" {
		return r.parseInteger(columnReference, 64)
	}
	return identified.Reference
}

func (r *Reader) parseDuration(column int) time.Duration {
	milliseconds, err := strconv.ParseFloat(cmp.Or(r.table.GetField(column), "0"), 64)
	if err != nil || math.IsNaN(milliseconds) || milliseconds < 0 || milliseconds > maxLatencyMilliseconds {
		r.recordError(column, errors.New("expected a non-negative number of milliseconds"))
		return 0
	}
	return time.Duration(math.Round(milliseconds*1000)) * time.Microsecond
}

func parseEnum[T ~string](r *Reader, column int, allowed ...T) T {
	index := slices.Index(allowed, T(strings.ToLower(r.table.GetField(column))))
	if index < 0 {
		r.recordError(column, fmt.Errorf("expected one of %q", allowed))
		return ""
	}
	return allowed[index]
}

// ScanFile calls visit for each row of the file at path, and stops at the first error.
func ScanFile(path string, visit func(Row) error) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("open results: %w", err)
	}
	defer func() { _ = file.Close() }()
	reader, err := NewReader(file)
	for err == nil {
		var row Row
		if row, err = reader.Read(); err == nil {
			err = visit(row)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}
