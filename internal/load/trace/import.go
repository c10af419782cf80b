package trace

import (
	"bufio"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"rowena.example/snownet/internal/load/tabular"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	// DetectDecimals, as ImportOptions.Decimals, selects the fewest decimals that hold every
	// amount exactly, but at least minDetectedDecimals.
	DetectDecimals = -1
	// minDetectedDecimals keeps the minor unit the same when a spreadsheet drops trailing zeros.
	minDetectedDecimals = 2
)

// ImportOptions configures Import. An empty format option is detected from the export.
type ImportOptions struct {
	ExportPath, TracePath, BalancesPath string
	// TimeColumn, FromColumn, ToColumn and AmountColumn replace the usual header names.
	TimeColumn, FromColumn, ToColumn, AmountColumn string
	// Decimals is the number of decimal digits in a minor unit, or DetectDecimals.
	Decimals int
	// DecimalSeparator is "." or ",".
	DecimalSeparator string
	DateOrder        DateOrder
	// TimeUnit is the unit of numeric timestamps: d, s, ms, us or ns.
	TimeUnit string
	// Location is the time zone of timestamps that name none.
	Location *time.Location
	// ReportProgress may be nil.
	ReportProgress ProgressFunc
}

// Validate checks the options without reading the export.
func (o ImportOptions) Validate() error {
	switch {
	case o.Decimals < DetectDecimals || o.Decimals > maxDecimals:
		return fmt.Errorf("--decimals %d must be 0 to %d", o.Decimals, maxDecimals)
	case o.DecimalSeparator != "" && o.DecimalSeparator != "." && o.DecimalSeparator != ",":
		return fmt.Errorf(`--decimal-separator %q must be "." or ","`, o.DecimalSeparator)
	case o.DateOrder != "" && o.DateOrder != DayFirst && o.DateOrder != MonthFirst:
		return fmt.Errorf("--date-order %q must be %s or %s", o.DateOrder, DayFirst, MonthFirst)
	case o.TimeUnit != "" && timeUnits[o.TimeUnit] == 0:
		return fmt.Errorf("--time-unit %q must be d, s, ms, us or ns", o.TimeUnit)
	case IsSameFile(o.ExportPath, o.TracePath) || IsSameFile(o.ExportPath, o.BalancesPath) || IsSameFile(o.TracePath, o.BalancesPath):
		return fmt.Errorf("the export %s, the trace %s and the balances %s must be three different files", o.ExportPath, o.TracePath, o.BalancesPath)
	}
	return nil
}

// IsSameFile reports whether two paths name one file, which need not exist.
func IsSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	if firstErr == nil && secondErr == nil {
		return os.SameFile(first, second)
	}
	firstPath, firstErr = filepath.Abs(firstPath)
	secondPath, secondErr = filepath.Abs(secondPath)
	return firstErr == nil && secondErr == nil && firstPath == secondPath
}

// ImportSummary describes what Import wrote.
type ImportSummary struct {
	TracePath    string `json:"trace"`
	BalancesPath string `json:"balances"`
	RowCount     uint64 `json:"rows"`
	AccountCount int    `json:"accounts"`
	Decimals     int    `json:"decimals"`
	// TotalAmount, in minor units, is also the sum of the opening balances.
	TotalAmount uint64 `json:"total_amount,string"`
	// HasTimes is false if the export has no timestamp column.
	HasTimes   bool    `json:"has_times"`
	DurationMs float64 `json:"duration_ms"`
}

type importer struct {
	reportProgress           ProgressFunc
	export                   *exportReader
	summary                  ImportSummary
	earliestTime, latestTime time.Duration
	accountIndexes           map[string]uint32
	accountNames             []string
	outflows                 []uint64
}

// Import converts an export to a trace and opening balances. Accounts are numbered in order of
// first appearance. Each opens with the sum of what it sends, so that its payments succeed in any
// order. After an error in the export, neither output file has changed.
func Import(ctx context.Context, options ImportOptions) (ImportSummary, error) {
	if err := options.Validate(); err != nil {
		return ImportSummary{}, err
	}
	i := &importer{
		reportProgress: options.ReportProgress,
		export:         newExportReader(options), earliestTime: math.MaxInt64, accountIndexes: map[string]uint32{},
		summary: ImportSummary{TracePath: options.TracePath, BalancesPath: options.BalancesPath, Decimals: options.Decimals},
	}
	if err := i.export.detectFormats(ctx); err != nil {
		return ImportSummary{}, err
	}
	if err := i.measureExport(ctx); err != nil {
		return ImportSummary{}, err
	}
	err := replaceFile(options.TracePath, func(output *bufio.Writer) error {
		if err := i.writeTrace(ctx, output); err != nil {
			return err
		}
		return replaceFile(options.BalancesPath, i.writeBalances)
	})
	i.summary.AccountCount = len(i.accountNames)
	return i.summary, err
}

// measureExport validates every row, and finds the time range and the number of decimals.
func (i *importer) measureExport(ctx context.Context) error {
	neededDecimals := minDetectedDecimals
	err := i.export.scanRows(ctx, func(table *tabular.Reader, row exportRow) error {
		i.summary.RowCount++
		i.reportProgress.reportRows("checked", i.summary.RowCount)
		i.summary.HasTimes = table.HasColumn(columnTime)
		i.earliestTime, i.latestTime = min(i.earliestTime, row.time), max(i.latestTime, row.time)
		neededDecimals = min(max(neededDecimals, len(row.amount.fraction)), maxDecimals)
		return nil
	})
	if err != nil {
		return err
	}
	if i.summary.RowCount == 0 {
		return fmt.Errorf("%s: there are no rows below the header", i.export.path)
	}
	if i.summary.Decimals == DetectDecimals {
		i.summary.Decimals = neededDecimals
	}
	i.summary.DurationMs = (i.latestTime - i.earliestTime).Seconds() * 1000
	return nil
}

func (i *importer) writeTrace(ctx context.Context, output *bufio.Writer) error {
	line := []byte("time_ms,from,to,amount,nonce\n")
	var rowCount uint64
	return i.export.scanRows(ctx, func(table *tabular.Reader, row exportRow) error {
		rowCount++
		i.reportProgress.reportRows("converted", rowCount)
		amount, err := i.convertAmount(row.amount)
		if err != nil {
			return table.WrapError(columnAmount, fmt.Errorf("%w at --decimals %d", err, i.summary.Decimals))
		}
		from, to := i.internAccount(row.from), i.internAccount(row.to)
		if len(i.accountNames) > MaxAccountCount {
			return fmt.Errorf("line %d: the export has more than %d accounts", table.GetLine(), MaxAccountCount)
		}
		i.outflows[from] += amount
		if i.summary.HasTimes {
			line = appendMilliseconds(line, row.time-i.earliestTime)
		}
		for _, value := range [...]uint64{uint64(from), uint64(to), amount} {
			line = strconv.AppendUint(append(line, ','), value, 10)
		}
		if line = append(line, ','); row.hasNonce {
			line = strconv.AppendUint(line, row.nonce, 10)
		}
		_, err = output.Write(append(line, '\n'))
		line = line[:0]
		return err
	})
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

// internAccount numbers a name. Unicode compatibility forms, such as a no-break space, are the same
// name. Letter case is significant, as it is in many account identifiers.
func (i *importer) internAccount(name string) uint32 {
	name = norm.NFKC.String(name)
	index, exists := i.accountIndexes[name]
	if !exists {
		index, name = uint32(len(i.accountNames)), strings.Clone(name) // The field shares its row's memory.
		i.accountIndexes[name] = index
		i.accountNames, i.outflows = append(i.accountNames, name), append(i.outflows, 0)
	}
	return index
}

func appendMilliseconds(line []byte, offset time.Duration) []byte {
	line = strconv.AppendInt(line, offset.Milliseconds(), 10)
	if nanoseconds := offset % time.Millisecond; nanoseconds != 0 {
		line = append(line, strings.TrimRight(fmt.Sprintf(".%06d", nanoseconds), "0")...)
	}
	return line
}

func (i *importer) writeBalances(output *bufio.Writer) error {
	records := csv.NewWriter(output)
	_ = records.Write([]string{"account", "balance", "name"}) // Error reports any failed write.
	for index, name := range i.accountNames {
		_ = records.Write([]string{strconv.Itoa(index), strconv.FormatUint(i.outflows[index], 10), tabular.EscapeText(name)})
	}
	records.Flush()
	return records.Error()
}

// replaceFile replaces the file at path with what write writes, unless write fails.
func replaceFile(path string, write func(*bufio.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("the output %s is not a regular file", path)
	}
	return statefile.Replace(path, 0o644, func(file *os.File) error {
		output := bufio.NewWriterSize(file, 256<<10)
		if err := write(output); err != nil {
			return err
		}
		return output.Flush()
	})
}
