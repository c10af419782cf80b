package trace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/load/tabular"
)

// exportRow is one payment of an export.
type exportRow struct {
	time time.Duration // since the Unix epoch, or 0 in an export without times
	results.Labels
	amount   decimal
	nonce    uint64
	hasNonce bool
}

// rowFilter matches the rows in which a column has, or lacks, a value.
type rowFilter struct {
	text, header, value string
	isNegated           bool
	// column is the filter's index among the export's columns.
	column int
}

// parseFilter parses COLUMN=VALUE or COLUMN!=VALUE.
func parseFilter(text string) (rowFilter, error) {
	header, value, hasOperator := strings.Cut(text, "=")
	header, isNegated := strings.CutSuffix(header, "!")
	if !hasOperator || strings.TrimSpace(header) == "" {
		return rowFilter{}, fmt.Errorf("--where %q must be COLUMN=VALUE or COLUMN!=VALUE", text)
	}
	return rowFilter{text: text, header: header, value: strings.TrimSpace(value), isNegated: isNegated}, nil
}

func (f rowFilter) matches(table *tabular.Reader) bool {
	return f.text != "" && table.HasColumn(f.column) && isSameText(table.GetField(f.column), f.value) != f.isNegated
}

// isSameText ignores letter case and Unicode compatibility forms, such as a no-break space.
func isSameText(first, second string) bool {
	return first == second || strings.EqualFold(norm.NFKC.String(first), norm.NFKC.String(second))
}

// exportReader parses an export under one layout, one decimal separator and one date order.
type exportReader struct {
	options    ImportOptions
	input      inputFile
	layout     layout
	columns    []tabular.Column
	amounts    amountParser
	timestamps timestampParser
	// filters select the rows. reversed and failed are the layout's.
	filters          []rowFilter
	reversed, failed rowFilter
	// currency is the value that every currency column must have: the option's, or else the first.
	currency        string
	currencyColumns []int
	currencies      currencyMatcher
	// chosenColumns has the column of options.CurrencyColumn, if any, and ignoredColumns those of options.IgnoredColumns.
	chosenColumns, ignoredColumns []int
	// hasHeaderCurrency says that the header of the amounts names their currency.
	hasHeaderCurrency bool
	// firstUnits has the first selected value of each currency column, before --scale converts it.
	firstUnits map[int]string
	// skippedCounts has the rows that the last scan left out, by the option that did so.
	skippedCounts map[string]uint64
}

// newExportReader needs valid options.
func newExportReader(options ImportOptions, currency string) *exportReader {
	input := inputFile{path: options.ExportPath, encoding: options.Encoding}
	detected := detectLayout(input)
	r := &exportReader{
		options: options, input: input, layout: detected, columns: slices.Clone(exportColumns), currency: options.scaleCurrency(cmp.Or(options.Currency, currency)),
		firstUnits: map[int]string{}, amounts: amountParser{allowsSignedExponent: options.AllowExponents, scale: detected.scale},
		timestamps: timestampParser{
			order: options.DateOrder, unit: timeUnits[options.TimeUnit], location: options.Location, repeatedTime: options.RepeatedTime,
		},
	}
	if options.TimeUnit == "" && options.TimeColumn == "" {
		r.timestamps.unit = timeUnits[detected.timeUnit]
	}
	if options.Scale != nil {
		r.amounts.scale = *options.Scale
	}
	if options.DecimalSeparator != "" {
		r.amounts.separator = options.DecimalSeparator[0]
	}
	for column, replacement := range detected.columns {
		r.columns[column].Names, r.columns[column].After = replacement.Names, replacement.After
	}
	for column, name := range []string{
		columnTime: options.TimeColumn, columnFrom: options.FromColumn, columnTo: options.ToColumn, columnAmount: options.AmountColumn, columnPaymentID: options.IDColumn,
	} {
		if name != "" {
			r.columns[column] = tabular.Column{Names: []string{name}, Option: r.columns[column].Option}
		}
	}
	if options.IgnoreTimes {
		r.columns[columnTime] = tabular.Column{Optional: true}
	}
	if options.CurrencyColumn != "" {
		r.chosenColumns = []int{r.addColumn(options.CurrencyColumn, false)}
	}
	for _, header := range options.IgnoredColumns {
		r.ignoredColumns = append(r.ignoredColumns, r.addColumn(header, false))
	}
	for _, text := range options.Filters {
		r.filters = append(r.filters, r.addFilter(text, false))
	}
	r.reversed, r.failed = r.addFilter(detected.reversed, true), r.addFilter(detected.failed, true)
	return r
}

// addFilter adds the filter's column. For "" it returns a filter that matches nothing.
func (r *exportReader) addFilter(text string, isOptional bool) rowFilter {
	filter, err := parseFilter(text)
	if err == nil {
		filter.column = r.addColumn(filter.header, isOptional)
	}
	return filter
}

func (r *exportReader) addColumn(header string, isOptional bool) (column int) {
	r.columns = append(r.columns, tabular.Column{Names: []string{header}, Optional: isOptional})
	return len(r.columns) - 1
}

func (r *exportReader) selectCurrencyColumns(table *tabular.Reader) []int {
	if len(r.chosenColumns) > 0 {
		return r.chosenColumns
	}
	return slices.DeleteFunc(addCurrencyColumns(table, columnAmount), func(column int) bool {
		return slices.ContainsFunc(r.ignoredColumns, func(ignored int) bool { return table.GetHeader(ignored) == table.GetHeader(column) })
	})
}

// statesUnit reports whether the layout, a column, a header or the current row's amount gives the unit of the amounts.
func (r *exportReader) statesUnit() bool {
	return r.layout.name != "" || len(r.currencyColumns) > 0 || r.hasHeaderCurrency || r.amounts.hasCurrency
}

// applyUnits refuses amounts that may be in several units, within the export or with those of earlier files.
func (r *exportReader) applyUnits(units *unitCheck) error {
	const ignoreAdvice = "--ignore-column %[2]q if it is no unit"
	if column, err := units.findMixedUnits(); err != nil {
		return fmt.Errorf("%w; pass --currency-column %q --currency %q to leave out the other rows, or "+ignoreAdvice, err, column.header, column.values[0])
	}
	if column := units.findSingleUnit(); column != nil {
		unit := r.options.scaleCurrency(column.values[0])
		if r.currency = cmp.Or(r.currency, unit); !isSameCurrency(unit, r.currency) {
			return fmt.Errorf("%w: %[3]w; pass another --dir, or "+ignoreAdvice, column.location, column.header, newCurrencyError(r.currency))
		}
	}
	return nil
}

// scanSelected visits the records that the options select.
func (r *exportReader) scanSelected(ctx context.Context, visit func(*tabular.Reader) error) error {
	isFirst := true
	r.skippedCounts = map[string]uint64{}
	return r.input.scanTable(ctx, r.columns, func(table *tabular.Reader) error {
		if isFirst {
			isFirst, r.currencyColumns = false, r.selectCurrencyColumns(table)
			if r.options.Currency != "" && len(r.currencyColumns) == 0 {
				return errors.New("--currency needs a currency column; name it with --currency-column, or select rows by another column with --where COLUMN=VALUE")
			}
			if err := r.applyAmountHeader(table); err != nil {
				return err
			}
		}
		option, err := r.findExcludingOption(table, r.currencyColumns)
		if err != nil {
			return err
		} else if option == "" {
			return visit(table)
		}
		r.skippedCounts[option]++
		return nil
	})
}

// applyAmountHeader takes the currency from the header of the amounts, unless a column gives it.
func (r *exportReader) applyAmountHeader(table *tabular.Reader) error {
	code, symbol, err := readHeaderCurrency(table, columnAmount, r.options.Scale != nil)
	if err != nil || len(r.currencyColumns) > 0 {
		return err
	}
	code = r.options.scaleCurrency(code)
	if r.currency, r.amounts.headerSymbol = cmp.Or(r.currency, code), symbol; code != "" && !isSameCurrency(code, r.currency) {
		return table.WrapError(columnAmount, newCurrencyError(r.currency))
	}
	return nil
}

// findExcludingOption returns the option that leaves the current record out, or "".
func (r *exportReader) findExcludingOption(table *tabular.Reader, currencyColumns []int) (string, error) {
	for _, filter := range r.filters {
		if !filter.matches(table) {
			return "--where " + filter.text, nil
		}
	}
	for _, column := range currencyColumns {
		unit := readCurrency(table, column)
		currency := r.options.scaleCurrency(unit)
		if r.currency == "" {
			r.currency = strings.Clone(currency)
		}
		if currency == "" {
			continue
		} else if isSameCurrency(currency, r.currency) {
			if firstUnit := r.firstUnits[column]; firstUnit == "" {
				r.firstUnits[column] = strings.Clone(unit)
			} else if !isSameCurrency(unit, firstUnit) {
				return "", table.WrapError(column, fmt.Errorf("an earlier amount is in %q, and --scale applies to every row; import the two units from separate files", firstUnit))
			}
			continue
		} else if r.options.Currency != "" {
			return "--currency " + r.currency, nil
		}
		return "", table.WrapError(column, fmt.Errorf("%w; pass --currency %q to leave out the other rows", newCurrencyError(r.currency), r.currency))
	}
	if r.failed.matches(table) {
		return "", table.WrapError(r.failed.column, fmt.Errorf("the payment failed and moved nothing; pass --where '%s!=%s'", r.failed.header, r.failed.value))
	}
	required := append(make([]int, 0, 8), columnFrom, columnTo, columnAmount)
	if r.options.Currency != "" {
		required = append(required, currencyColumns...)
	}
	if r.reversed.text != "" {
		required = append(required, r.reversed.column)
	}
	for _, column := range required {
		if table.GetField(column) != "" {
			continue
		} else if r.options.SkipIncomplete {
			return "--skip-incomplete", nil
		}
		return "", table.WrapError(column, errors.New("expected an account name, an amount or another value; pass --skip-incomplete to leave out such rows"))
	}
	return "", nil
}

// detectFormats settles the separator and the date order that no option gave, each from the first
// value that has only one reading. It fails on an ambiguous value if there is no such value.
func (r *exportReader) detectFormats(ctx context.Context) error {
	var amountAmbiguity, dateAmbiguity error
	dates, needsOrder := newDateOrderDetector(), r.timestamps.order == ""
	err := r.scanSelected(ctx, func(table *tabular.Reader) error {
		if err := r.amounts.observeAmount(table.GetField(columnAmount)); err != nil && amountAmbiguity == nil {
			amountAmbiguity = table.WrapError(columnAmount, fmt.Errorf("%w; pass --decimal-separator . or --decimal-separator ,", err))
		}
		if needsOrder {
			order, err := dates.detectOrder(table.GetField(columnTime))
			if errors.Is(err, errAmbiguousDate) && dateAmbiguity == nil {
				dateAmbiguity = table.WrapError(columnTime, err)
			}
			r.timestamps.order, needsOrder = order, order == "" && dates.hasSeenOrderedLayout() && !errors.Is(err, errNotTimestamp)
		}
		if r.amounts.separator != 0 && !needsOrder {
			return errStopScan
		}
		return nil
	})
	r.timestamps.separator = r.amounts.separator
	switch {
	case err != nil && !errors.Is(err, errStopScan):
		return err
	case r.amounts.separator == 0 && amountAmbiguity != nil:
		return fmt.Errorf("%s: %w", r.input.path, amountAmbiguity)
	case r.timestamps.order == "" && dateAmbiguity != nil:
		return fmt.Errorf("%s: %w", r.input.path, dateAmbiguity)
	case needsOrder:
		r.timestamps.order = DayFirst // Every date reads the same in both orders.
	}
	return nil
}

// scanRows visits the export's payments in file order.
func (r *exportReader) scanRows(ctx context.Context, visit func(*tabular.Reader, exportRow) error) error {
	return r.scanSelected(ctx, func(table *tabular.Reader) error {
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
	row.Labels = results.Labels{
		PaymentID: table.GetField(columnPaymentID), FromName: r.readName(table, columnFromBank, columnFrom), ToName: r.readName(table, columnToBank, columnTo),
	}
	if r.reversed.matches(table) {
		row.FromName, row.ToName = row.ToName, row.FromName
	}
	switch row.amount, err = r.amounts.parseAmount(table.GetField(columnAmount)); {
	case errors.Is(err, errNotDecimal):
		return row, table.WrapError(columnAmount, fmt.Errorf("%w (see --decimal-separator, and --where to leave out rows)", err))
	case errors.Is(err, errExponent):
		return row, table.WrapError(columnAmount, fmt.Errorf("%w, or pass --allow-exponents", err))
	case err != nil:
		return row, table.WrapError(columnAmount, err)
	}
	if err := r.currencies.checkLabels(r.currency, r.amounts.currency, len(r.currencyColumns) > 0 && r.amounts.hasCurrency); err != nil {
		return row, table.WrapError(columnAmount, err)
	}
	if err := table.CheckUnsplitNumber(columnAmount); err != nil {
		return row, err
	}
	if row.hasNonce = table.GetField(columnNonce) != ""; row.hasNonce {
		row.nonce, err = readInteger(table, columnNonce)
	}
	return row, err
}

func (r *exportReader) readName(table *tabular.Reader, bankColumn, nameColumn int) string {
	name := table.GetField(nameColumn)
	if bank := table.GetField(bankColumn); bank != "" {
		// The published files pad a bank's number with zeros in one column and not in the other.
		return cmp.Or(strings.TrimLeft(bank, "0"), "0") + "/" + name
	} else if r.layout.ignoresCase {
		return strings.ToLower(name)
	}
	return name
}
