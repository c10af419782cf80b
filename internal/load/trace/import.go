package trace

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"strings"
	"time"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/tabular"
)

// minDetectedDecimals keeps the minor unit the same when a spreadsheet drops trailing zeros.
const minDetectedDecimals = 2

// ImportSummary describes what Import wrote.
type ImportSummary struct {
	TracePath    string `json:"trace"`
	BalancesPath string `json:"balances"`
	// Layout names the public data set that the header matches, and Note says how it was read.
	Layout   string `json:"layout,omitempty"`
	Note     string `json:"note,omitempty"`
	RowCount uint64 `json:"rows"`
	// SkippedCounts has the rows that were left out, by the option that did so.
	SkippedCounts map[string]uint64 `json:"skipped,omitempty"`
	// AccountCount counts the export's customers, and NewCustomerCount those that the mapping lacked.
	AccountCount     int `json:"accounts"`
	NewCustomerCount int `json:"new_customers"`
	Decimals         int `json:"decimals"`
	// TotalAmount, in minor units, is also the sum of the opening balances.
	TotalAmount uint64 `json:"total_amount,string"`
	// HasTimes is false if the export has no timestamp column.
	HasTimes   bool    `json:"has_times"`
	DurationMs float64 `json:"duration_ms"`
}

type importer struct {
	options                  ImportOptions
	mapping                  *customers.Mapping
	export                   *exportReader
	summary                  ImportSummary
	earliestTime, latestTime time.Duration
	// accounts is indexed by account, and previousCount is its length in the mapping before the import.
	accounts      []importedAccount
	previousCount int
}

type importedAccount struct {
	isUsed  bool
	outflow uint64
}

// Import converts an export to a trace and opening balances, and adds its new customers to mapping,
// which it saves. Each account opens with the sum of what it sends, so that its payments succeed in
// any order. After an error, no file has changed.
func Import(ctx context.Context, options ImportOptions, mapping *customers.Mapping) (ImportSummary, error) {
	if err := cmp.Or(options.Validate(), checkUnit(options, mapping)); err != nil {
		return ImportSummary{}, err
	}
	if IsSameFile(options.TracePath, mapping.Path) || IsSameFile(options.BalancesPath, mapping.Path) {
		return ImportSummary{}, fmt.Errorf("--output or --balances would overwrite the mapping of customers, %s", mapping.Path)
	}
	i := &importer{
		options: options, mapping: mapping, export: newExportReader(options, mapping.Currency), earliestTime: math.MaxInt64,
		summary: ImportSummary{TracePath: options.TracePath, BalancesPath: options.BalancesPath}, previousCount: len(mapping.Names),
	}
	i.export.amounts.currency, i.export.currencies = mapping.CurrencySymbol, newCurrencyMatcher(mapping)
	if err := i.export.detectFormats(ctx); err != nil {
		return ImportSummary{}, err
	}
	if err := i.measureExport(ctx); err != nil {
		return ImportSummary{}, err
	}
	// All three files are on disk before the first replaces its predecessor.
	err := tabular.ReplaceFileAfter(options.TracePath, func(records *csv.Writer) error { return i.writeTrace(ctx, records) }, func() error {
		return tabular.ReplaceFileAfter(options.BalancesPath, func(records *csv.Writer) error {
			i.writeBalances(records)
			return nil
		}, func() error {
			mapping.Decimals, mapping.Currency, mapping.CurrencySymbol = &i.summary.Decimals, cmp.Or(mapping.Currency, i.export.currency), i.export.amounts.currency
			return mapping.Save()
		})
	})
	i.summary.Layout, i.summary.Note, i.summary.SkippedCounts = i.export.layout.name, i.export.layout.note, i.export.skippedCounts
	return i.summary, err
}

// checkUnit returns an error if options contradict the unit of the mapping's amounts, or if that is unknown.
func checkUnit(options ImportOptions, mapping *customers.Mapping) error {
	switch {
	case mapping.Decimals == nil && options.Decimals == nil && len(mapping.Names) > 0:
		return fmt.Errorf("%s does not say how many decimals its customers' balances have; pass --decimals as their import printed it", mapping.Path)
	case mapping.Decimals != nil && options.Decimals != nil && *mapping.Decimals != *options.Decimals:
		return fmt.Errorf("--decimals %d contradicts the %d decimals of the earlier amounts in %s; pass another --dir", *options.Decimals, *mapping.Decimals, mapping.Path)
	case mapping.Currency != "" && options.Currency != "" && !isSameCurrency(options.scaleCurrency(mapping.Currency), options.scaleCurrency(options.Currency)):
		return fmt.Errorf("--currency %q contradicts %s: %w; pass another --dir", options.Currency, mapping.Path, newCurrencyError(mapping.Currency))
	}
	return nil
}

// measureExport validates every row, and finds the time range and the number of decimals.
func (i *importer) measureExport(ctx context.Context) error {
	neededDecimals, rowCount := minDetectedDecimals, uint64(0)
	dates := yearFirstCheck{parser: i.export.timestamps, isRuledOut: i.options.DateOrder != ""}
	dates.parser.order = YearFirst
	var dateAmbiguity, numberAmbiguity error
	units := &unitCheck{}
	err := i.export.scanRows(ctx, func(table *tabular.Reader, row exportRow) error {
		if rowCount++; rowCount == 1 {
			dateAmbiguity = table.WrapError(columnTime, errMayBeYearFirst)
			numberAmbiguity = table.WrapError(columnTime, errMayBeCompactDate)
			if !i.export.statesUnit() {
				units = newUnitCheck(table)
			}
		}
		units.observeRow(table)
		if numberAmbiguity != nil && (!i.export.timestamps.isUnixTime || !compactDatePattern.MatchString(table.GetField(columnTime))) {
			numberAmbiguity = nil
		}
		dates.observeTime(table.GetField(columnTime), row.time)
		i.options.ReportProgress.reportRows("checked", rowCount)
		i.summary.HasTimes = table.HasColumn(columnTime)
		i.earliestTime, i.latestTime = min(i.earliestTime, row.time), max(i.latestTime, row.time)
		neededDecimals = min(max(neededDecimals, len(row.amount.fraction)), maxDecimals)
		return nil
	})
	if err != nil {
		return err
	}
	if !dates.isAmbiguous() {
		dateAmbiguity = nil
	}
	if options := i.options; rowCount > 0 && !i.summary.HasTimes && (options.DateOrder != "" || options.TimeUnit != "" || options.Location != nil) {
		dateAmbiguity = errors.New("--date-order, --time-unit and --time-zone have no effect without times; omit them, or name the column with --time-column")
	}
	if err := cmp.Or(dateAmbiguity, numberAmbiguity, i.export.applyUnits(units)); err != nil {
		return fmt.Errorf("%s: %w", i.options.ExportPath, err)
	}
	i.summary.Decimals = *cmp.Or(i.mapping.Decimals, i.options.Decimals, &neededDecimals)
	i.summary.DurationMs = (i.latestTime - i.earliestTime).Seconds() * 1000
	return nil
}

func (i *importer) writeTrace(ctx context.Context, records *csv.Writer) error {
	_ = records.Write([]string{"time_ms", "from", "to", "amount", "nonce", "payment_id", "from_name", "to_name"}) // The next Write reports an error.
	err := i.export.scanRows(ctx, func(table *tabular.Reader, row exportRow) error {
		amount, err := i.convertAmount(row.amount)
		if errors.Is(err, errInexact) && i.options.SkipInexact {
			i.export.skippedCounts["--skip-inexact"]++
			return nil
		} else if err != nil {
			return table.WrapError(columnAmount, i.adviseDecimals(err))
		}
		from, fromErr := i.addAccount(table, columnFrom, row.FromName)
		to, toErr := i.addAccount(table, columnTo, row.ToName)
		if err := cmp.Or(fromErr, toErr); err != nil {
			return err
		}
		i.accounts[from].outflow += amount
		i.summary.RowCount++
		i.options.ReportProgress.reportRows("converted", i.summary.RowCount)
		fields := [...]string{
			columnFrom: strconv.Itoa(int(from)), columnTo: strconv.Itoa(int(to)), columnAmount: strconv.FormatUint(amount, 10),
			columnPaymentID: tabular.EscapeText(row.PaymentID),
			columnFromName:  tabular.EscapeText(i.mapping.Names[from]), columnToName: tabular.EscapeText(i.mapping.Names[to]),
		}
		if i.summary.HasTimes {
			fields[columnTime] = formatMilliseconds(row.time - i.earliestTime)
		}
		if row.hasNonce {
			fields[columnNonce] = strconv.FormatUint(row.nonce, 10)
		}
		return records.Write(fields[:])
	})
	if err == nil && i.summary.RowCount == 0 {
		return fmt.Errorf("%s: there are no rows below the header, or the options leave out all of them", i.options.ExportPath)
	}
	return err
}

// convertAmount returns amount in minor units and adds it to the total, which bounds every outflow.
func (i *importer) convertAmount(amount decimal) (uint64, error) {
	minorUnits, err := amount.scale(i.summary.Decimals)
	if err != nil {
		return 0, err
	}
	var carry uint64
	if i.summary.TotalAmount, carry = bits.Add64(i.summary.TotalAmount, minorUnits, 0); carry != 0 {
		return 0, errors.New("the amounts up to this row add up to more than 2^64-1 minor units")
	}
	return minorUnits, nil
}

// adviseDecimals adds the remedy to an error of convertAmount.
func (i *importer) adviseDecimals(cause error) error {
	advice := "pass fewer --decimals with --skip-inexact, and --scale if the column is not in major units"
	if errors.Is(cause, errInexact) {
		advice = "pass more --decimals, or --skip-inexact to leave out such rows"
	}
	if i.mapping.Decimals != nil {
		return fmt.Errorf("%w at the %d decimals that %s fixes for this network; import into another --dir, or %s", cause, i.summary.Decimals, i.mapping.Path, advice)
	}
	return fmt.Errorf("%w at --decimals %d; %s", cause, i.summary.Decimals, advice)
}

func (i *importer) addAccount(table *tabular.Reader, column int, name string) (uint32, error) {
	account, err := i.mapping.AddCustomer(name)
	if errors.Is(err, customers.ErrEncoding) {
		err = fmt.Errorf("%w; pass --encoding, such as --encoding windows-1252", err)
	}
	if err != nil {
		return 0, table.WrapError(column, err)
	}
	i.accounts = append(i.accounts, make([]importedAccount, max(0, int(account)+1-len(i.accounts)))...)
	i.accounts[account].isUsed = true
	return account, nil
}

func formatMilliseconds(offset time.Duration) string {
	text := strconv.FormatInt(offset.Milliseconds(), 10)
	if nanoseconds := offset % time.Millisecond; nanoseconds != 0 {
		text += strings.TrimRight(fmt.Sprintf(".%06d", nanoseconds), "0")
	}
	return text
}

// writeBalances leaves any error in records.
func (i *importer) writeBalances(records *csv.Writer) {
	_ = records.Write([]string{"account", "balance", "name"})
	for index, account := range i.accounts {
		if !account.isUsed {
			continue
		}
		if i.summary.AccountCount++; index >= i.previousCount {
			i.summary.NewCustomerCount++
		}
		_ = records.Write([]string{strconv.Itoa(index), strconv.FormatUint(account.outflow, 10), tabular.EscapeText(i.mapping.Names[index])})
	}
}
