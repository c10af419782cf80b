package trace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"rowena.example/snownet/internal/load/tabular"
)

const (
	// columnCurrency follows the columns that an export shares with a trace.
	columnCurrency = columnNonce + 1
	// maxAccountNameSize and MaxAccountCount bound the table of account names.
	maxAccountNameSize = 256
)

var exportColumns = []tabular.Column{
	columnTime: {Optional: true, Names: []string{
		"timestamp", "time", "time_ms", "timestamp_ms", "date", "datetime", "created", "created_at", "booked_at", "posted_at",
	}},
	columnFrom:     {Names: []string{"from", "sender", "payer", "source", "from_account", "source_account", "debit_account", "debtor"}},
	columnTo:       {Names: []string{"to", "receiver", "recipient", "payee", "destination", "to_account", "destination_account", "credit_account", "creditor", "beneficiary"}},
	columnAmount:   {Names: []string{"amount", "value", "sum"}},
	columnNonce:    {Names: []string{"nonce"}, Optional: true},
	columnCurrency: {Names: []string{"currency"}, Optional: true},
}

// exportRow is one payment of an export.
type exportRow struct {
	time     time.Duration // since the Unix epoch, or 0 in an export without times
	from, to string
	amount   decimal
	nonce    uint64
	hasNonce bool
}

// exportReader parses an export under one decimal separator and one date order.
type exportReader struct {
	path       string
	columns    []tabular.Column
	separator  byte
	timestamps timestampParser
	// currencySymbol and currencyCode are the first ones seen; every later one must equal them.
	currencySymbol, currencyCode string
}

func newExportReader(options ImportOptions) *exportReader {
	reader := &exportReader{
		path: options.ExportPath, columns: slices.Clone(exportColumns),
		timestamps: timestampParser{order: options.DateOrder, unit: timeUnits[options.TimeUnit], location: options.Location},
	}
	if options.DecimalSeparator != "" {
		reader.separator = options.DecimalSeparator[0]
	}
	for column, name := range []string{
		columnTime: options.TimeColumn, columnFrom: options.FromColumn, columnTo: options.ToColumn, columnAmount: options.AmountColumn,
	} {
		if name != "" {
			reader.columns[column] = tabular.Column{Names: []string{name}}
		}
	}
	return reader
}

// detectFormats settles the separator and the date order that no option gave, each from the first
// value that has only one reading. It fails on an ambiguous value if there is no such value.
func (r *exportReader) detectFormats(ctx context.Context) error {
	var amountAmbiguity, dateAmbiguity error
	dates, needsOrder := newDateOrderDetector(), r.timestamps.order == ""
	err := scanTable(ctx, r.path, r.columns, func(table *tabular.Reader) error {
		if r.separator == 0 {
			number, _ := splitCurrency(table.GetField(columnAmount))
			if _, separator, err := detectDecimal(number); err == nil {
				r.separator = separator
			} else if errors.Is(err, errAmbiguousSeparator) && amountAmbiguity == nil {
				amountAmbiguity = table.WrapError(columnAmount, fmt.Errorf("%w; pass --decimal-separator . or --decimal-separator ,", err))
			}
		}
		if needsOrder {
			order, err := dates.detectOrder(table.GetField(columnTime))
			if errors.Is(err, errAmbiguousDate) && dateAmbiguity == nil {
				dateAmbiguity = table.WrapError(columnTime, err)
			}
			r.timestamps.order, needsOrder = order, order == "" && dates.hasSeenOrderedLayout() && !errors.Is(err, errNotTimestamp)
		}
		if r.separator != 0 && !needsOrder {
			return errStopScan
		}
		return nil
	})
	switch {
	case err != nil && !errors.Is(err, errStopScan):
		return err
	case r.separator == 0 && amountAmbiguity != nil:
		return fmt.Errorf("%s: %w", r.path, amountAmbiguity)
	case r.timestamps.order == "" && dateAmbiguity != nil:
		return fmt.Errorf("%s: %w", r.path, dateAmbiguity)
	case needsOrder:
		r.timestamps.order = DayFirst // Every date reads the same in both orders.
	}
	r.separator = cmp.Or(r.separator, '.')
	return nil
}

// scanRows visits the export's payments in file order.
func (r *exportReader) scanRows(ctx context.Context, visit func(*tabular.Reader, exportRow) error) error {
	return scanTable(ctx, r.path, r.columns, func(table *tabular.Reader) error {
		row, err := r.parseRow(table)
		if err != nil {
			return err
		}
		return visit(table, row)
	})
}

func (r *exportReader) parseRow(table *tabular.Reader) (row exportRow, err error) {
	if table.HasColumn(columnTime) {
		if r.timestamps.unit == 0 && strings.HasSuffix(table.GetColumnName(columnTime), "ms") {
			r.timestamps.unit = time.Millisecond
		}
		if row.time, err = r.timestamps.parseTimestamp(table.GetField(columnTime)); err != nil {
			return row, table.WrapError(columnTime, err)
		}
	}
	for _, column := range []int{columnFrom, columnTo} {
		if size := len(table.GetField(column)); size == 0 || size > maxAccountNameSize {
			return row, table.WrapError(column, fmt.Errorf("expected an account name of 1 to %d bytes", maxAccountNameSize))
		}
	}
	row.from, row.to = table.GetField(columnFrom), table.GetField(columnTo)
	number, symbol := splitCurrency(table.GetField(columnAmount))
	if row.amount, err = parseDecimal(number, r.separator); errors.Is(err, errNotDecimal) {
		return row, table.WrapError(columnAmount, fmt.Errorf("%w with %q before its decimals (see --decimal-separator)", err, r.separator))
	} else if err != nil {
		return row, table.WrapError(columnAmount, err)
	}
	if err := checkCurrency(&r.currencySymbol, symbol); err != nil {
		return row, table.WrapError(columnAmount, err)
	}
	if err := checkCurrency(&r.currencyCode, table.GetField(columnCurrency)); err != nil {
		return row, table.WrapError(columnCurrency, err)
	}
	if row.hasNonce = table.GetField(columnNonce) != ""; row.hasNonce {
		row.nonce, err = readInteger(table, columnNonce)
	}
	return row, err
}

// splitCurrency separates a currency symbol or a three-letter code from either end of an amount.
func splitCurrency(text string) (number, currency string) {
	isCurrency := func(character rune) bool {
		return character == '$' || (character >= 'A' && (character <= 'Z' || unicode.Is(unicode.Sc, character)))
	}
	if number = strings.TrimLeftFunc(text, isCurrency); number != text {
		currency = text[:len(text)-len(number)]
	} else {
		number = strings.TrimRightFunc(text, isCurrency)
		currency = text[len(number):]
	}
	if len(currency) != 3 && strings.IndexFunc(currency, unicode.IsSymbol) < 0 {
		return text, "" // A suffix such as K or CR changes the value, so it is not dropped.
	}
	return strings.TrimSpace(number), currency
}

func checkCurrency(first *string, currency string) error {
	if *first = cmp.Or(*first, currency); currency != "" && !strings.EqualFold(currency, *first) {
		return fmt.Errorf("earlier rows are in %.20q, and a network has one currency; import each currency separately", *first)
	}
	return nil
}
