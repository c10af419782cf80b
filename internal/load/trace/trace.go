// Package trace reads traces and opening balances, and converts payment exports to both.
//
//	trace:     time_ms,from,to,amount,nonce,payment_id,from_name,to_name,to_key    from, to and amount are required
//	balances:  account,balance,name                                                balance is required
//
// Files are streamed, once to validate and once to use, so memory depends on the number of
// accounts and of gaps in their nonces. No value is rounded or guessed: an error names its
// line, its column and the fix. Package tabular defines which CSV dialects are accepted.
package trace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"strings"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/load/tabular"
	"rowena.example/snownet/internal/payments/accountset"
)

// Row is one data row of a trace.
type Row struct {
	// Index counts data rows from 0.
	Index uint64
	// Time is time_ms, or the previous row's if the field is empty.
	Time time.Duration
	chain.Payment
	HasNonce bool
	results.Labels
}

// Sender summarizes the rows that one account sends.
type Sender struct {
	// HighestNonce bounds the explicit nonces, if HasNonces.
	HighestNonce uint64
	HasNonces    bool
	// ImplicitCount is the number of rows without a nonce.
	ImplicitCount uint64

	nonces nonceSet
}

// Trace is a trace file in which every row has been validated.
type Trace struct {
	RowCount uint64
	// EarliestTime and LatestTime bound Row.Time. They are 0 in a trace without times.
	EarliestTime, LatestTime time.Duration
	HasTimes                 bool
	// Senders is indexed by account, and ends at the highest account that sends.
	Senders []Sender
	// ReceiverKeys has the to_key of each receiver that has one, and HighestKeylessReceiver bounds the receivers of the rows without one.
	ReceiverKeys           map[uint32]chain.PublicKey
	HighestKeylessReceiver uint32
	// UnknownNames has the names that the mapping lacks, by account. It is nil unless each of them names one account and each
	// of those has one name, as after an import.
	UnknownNames map[uint32]string

	input        inputFile
	accountCount int
	mapping      *customers.Mapping
	// isUsed is indexed by account.
	isUsed []bool
	// maxDisorder is the most by which a row's time precedes that of an earlier row.
	maxDisorder time.Duration
}

const (
	columnTime = iota
	columnFrom
	columnTo
	columnAmount
	columnNonce
	columnPaymentID
	columnFromName
	columnToName
	columnToKey
)

var traceColumns = []tabular.Column{
	columnTime:      {Names: []string{"time_ms"}, Optional: true},
	columnFrom:      {Names: []string{"from"}},
	columnTo:        {Names: []string{"to"}},
	columnAmount:    {Names: []string{"amount"}},
	columnNonce:     {Names: []string{"nonce"}, Optional: true},
	columnPaymentID: {Names: []string{"payment_id"}, Optional: true},
	columnFromName:  {Names: []string{"from_name"}, Optional: true},
	columnToName:    {Names: []string{"to_name"}, Optional: true},
	columnToKey:     {Names: []string{"to_key"}, Optional: true},
}

// progressRowInterval is a few seconds of parsing.
const progressRowInterval = 2_000_000

// ProgressFunc receives a line of progress during a pass over a long file.
type ProgressFunc func(format string, arguments ...any)

func (report ProgressFunc) reportRows(verb string, rowCount uint64) {
	if report != nil && rowCount%progressRowInterval == 0 {
		report("%s %d rows", verb, rowCount)
	}
}

// Open validates every row of the trace at path for a network of accountCount accounts.
// reportProgress may be nil.
func Open(ctx context.Context, path string, accountCount int, reportProgress ProgressFunc) (*Trace, error) {
	return OpenWithNames(ctx, path, accountCount, nil, reportProgress)
}

// OpenWithNames is Open, and also checks the trace's names against mapping, unless that is nil.
func OpenWithNames(ctx context.Context, path string, accountCount int, mapping *customers.Mapping, reportProgress ProgressFunc) (*Trace, error) {
	trace := &Trace{input: inputFile{path: path}, mapping: mapping, accountCount: accountCount, isUsed: make([]bool, accountCount), EarliestTime: math.MaxInt64}
	trace.ReceiverKeys = map[uint32]chain.PublicKey{}
	trace.UnknownNames = map[uint32]string{}
	err := trace.scanRows(ctx, func(row Row) error {
		trace.summarizeRow(row)
		trace.collectName(row.From, row.FromName)
		trace.collectName(row.To, row.ToName)
		reportProgress.reportRows("checked", trace.RowCount)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if trace.RowCount == 0 {
		return nil, fmt.Errorf("%s: there are no rows below the header", path)
	}
	if new(customers.Mapping).AddNames(trace.UnknownNames) != nil {
		trace.UnknownNames = nil
	}
	for account := range trace.Senders {
		trace.Senders[account].nonces.mergeRuns()
	}
	if trace.maxDisorder > 0 && trace.RowCount > maxReorderedRows {
		for _, err := range trace.ReadRows(ctx) {
			if err != nil {
				return nil, err
			}
		}
	}
	return trace, nil
}

func (t *Trace) summarizeRow(row Row) {
	t.RowCount++
	t.isUsed[row.From], t.isUsed[row.To] = true, true
	t.EarliestTime, t.LatestTime = min(t.EarliestTime, row.Time), max(t.LatestTime, row.Time)
	t.maxDisorder = max(t.maxDisorder, t.LatestTime-row.Time)
	if row.PublicKey.IsZero() {
		t.HighestKeylessReceiver = max(t.HighestKeylessReceiver, row.To)
	} else {
		t.ReceiverKeys[row.To] = row.PublicKey
	}
	if missing := int(row.From) + 1 - len(t.Senders); missing > 0 {
		t.Senders = append(t.Senders, make([]Sender, missing)...)
	}
	if sender := &t.Senders[row.From]; row.HasNonce {
		sender.HighestNonce, sender.HasNonces = max(sender.HighestNonce, row.Nonce), true
		sender.nonces.addNonce(row.Nonce)
	} else {
		sender.ImplicitCount++
	}
}

func (t *Trace) collectName(account uint32, name string) {
	if t.mapping == nil || t.UnknownNames == nil || name == "" || t.mapping.GetName(account) != "" {
		return
	} else if earlier, exists := t.UnknownNames[account]; !exists {
		t.UnknownNames[account] = strings.Clone(name) // A field shares its row's memory.
	} else if earlier != name {
		t.UnknownNames = nil
	}
}

// ListAccounts returns the accounts that send or receive.
func (t *Trace) ListAccounts() accountset.Set {
	return accountset.Collect(func(yield func(uint32) bool) {
		for account, isUsed := range t.isUsed {
			if isUsed && !yield(uint32(account)) {
				return
			}
		}
	})
}

// ReadRows streams the rows in order of time, and in file order among equal times.
func (t *Trace) ReadRows(ctx context.Context) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		sorter := rowSorter{maxDisorder: t.maxDisorder, emit: func(row Row) error {
			if !t.coversRow(row) {
				return errModified
			}
			if !yield(row, nil) {
				return errStopScan
			}
			return nil
		}}
		err := t.scanRows(ctx, sorter.pushRow)
		if err == nil {
			err = sorter.emitThrough(math.MaxInt64)
		}
		if err != nil && !errors.Is(err, errStopScan) {
			yield(Row{}, err)
		}
	}
}

// coversRow reports whether the summary of the validated file includes row.
func (t *Trace) coversRow(row Row) bool {
	if row.Index >= t.RowCount || int(row.From) >= len(t.Senders) || !t.isUsed[row.From] || !t.isUsed[row.To] || row.PublicKey != t.ReceiverKeys[row.To] {
		return false
	}
	_, isKnownNonce := t.Senders[row.From].FindRank(row.Nonce)
	return isKnownNonce || !row.HasNonce
}

// scanRows visits the rows in file order.
func (t *Trace) scanRows(ctx context.Context, visit func(Row) error) error {
	var row Row
	units := &unitCheck{}
	err := t.input.scanTable(ctx, traceColumns, func(table *tabular.Reader) error {
		if row.Index == 0 {
			if err := checkTraceColumns(table); err != nil {
				return err
			}
			units = newUnitCheck(table)
		}
		units.observeRow(table)
		if err := t.parseRow(table, &row); errors.Is(err, errNotInteger) {
			return fmt.Errorf("%w; `snownet trace import` converts named accounts and decimal amounts", err)
		} else if err != nil {
			return err
		}
		err := visit(row)
		if errors.Is(err, errTooDisordered) {
			return table.WrapError(columnTime, err)
		}
		row.Index++
		return err
	})
	return cmp.Or(err, units.checkOneUnit(t.input.path))
}

// parseRow overwrites row, but keeps its Time if the record has none.
func (t *Trace) parseRow(table *tabular.Reader, row *Row) (err error) {
	if text := table.GetField(columnTime); text != "" {
		if row.Time, err = parseMilliseconds(text); err != nil {
			return table.WrapError(columnTime, err)
		}
		t.HasTimes = true
	}
	if row.From, err = readAccount(table, columnFrom, t.accountCount); err != nil {
		return err
	}
	if row.To, err = readAccount(table, columnTo, t.accountCount); err != nil {
		return err
	}
	if row.Amount, err = readMinorUnits(table, columnAmount); err != nil {
		return err
	}
	if row.PublicKey, err = t.readReceiverKey(table, row.To); err != nil {
		return table.WrapError(columnToKey, err)
	}
	readText := func(column int) string { return tabular.UnescapeText(table.GetField(column)) }
	row.Labels = results.Labels{PaymentID: readText(columnPaymentID), FromName: readText(columnFromName), ToName: readText(columnToName)}
	if err := cmp.Or(t.checkName(table, columnFromName, row.From, row.FromName), t.checkName(table, columnToName, row.To, row.ToName)); err != nil {
		return err
	}
	row.Nonce, row.HasNonce = 0, table.GetField(columnNonce) != ""
	if row.HasNonce {
		row.Nonce, err = readInteger(table, columnNonce)
	}
	return err
}

// readReceiverKey requires all rows to receiver to have the same to_key, or none.
func (t *Trace) readReceiverKey(table *tabular.Reader, receiver uint32) (key chain.PublicKey, err error) {
	if text := table.GetField(columnToKey); text != "" {
		err = key.UnmarshalText([]byte(text))
	}
	if earlier, hasEarlier := t.ReceiverKeys[receiver]; err == nil && hasEarlier && key != earlier {
		err = fmt.Errorf("expected %s, as in an earlier row to account %d", earlier, receiver)
	}
	return key, err
}

func (t *Trace) checkName(table *tabular.Reader, column int, account uint32, name string) error {
	if t.mapping == nil || name == "" {
		return nil
	} else if err := t.mapping.CheckName(account, name); err != nil {
		return table.WrapError(column, err)
	}
	return nil
}

func readInteger(table *tabular.Reader, column int) (uint64, error) {
	value, err := parseInteger(table.GetField(column))
	if err != nil {
		return 0, table.WrapError(column, err)
	}
	return value, nil
}

// readMinorUnits refuses 15.00, which is as likely to mean 1,500 minor units as 15.
func readMinorUnits(table *tabular.Reader, column int) (uint64, error) {
	if text := table.GetField(column); strings.HasSuffix(text, ".00") || strings.HasSuffix(text, ",00") {
		return 0, table.WrapError(column, fmt.Errorf("%w in minor units, without decimals", errNotInteger))
	}
	return readInteger(table, column)
}

func readAccount(table *tabular.Reader, column, accountCount int) (uint32, error) {
	index, err := readInteger(table, column)
	if err == nil && index >= uint64(accountCount) {
		err = table.WrapError(column, fmt.Errorf("no such account; indexes run from 0 to %d", accountCount-1))
	}
	return uint32(index), err
}
