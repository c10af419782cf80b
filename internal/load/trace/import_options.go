package trace

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/text/encoding"
)

// ImportOptions configures Import. An empty format option is detected from the export.
type ImportOptions struct {
	ExportPath, TracePath, BalancesPath string
	// Encoding is the export's character set, or nil for Unicode.
	Encoding encoding.Encoding
	// The column options replace the usual header names.
	TimeColumn, FromColumn, ToColumn, AmountColumn, IDColumn, CurrencyColumn string
	// IgnoredColumns are the headers of columns that give no unit, although they look as if they did.
	IgnoredColumns []string

	// Decimals is the number of decimal digits in a minor unit. If neither it nor the mapping has
	// one, it is the fewest that hold every amount exactly, and at least minDetectedDecimals.
	Decimals *int
	// Scale divides the export's amounts by 10^Scale, as 2 does for a column in cents.
	Scale *int
	// DecimalSeparator is "." or ",".
	DecimalSeparator string
	// AllowExponents accepts amounts such as 1.2E+11, which a spreadsheet may have rounded.
	AllowExponents bool

	DateOrder DateOrder
	// TimeUnit is the unit of numeric timestamps, a key of timeUnits.
	TimeUnit string
	// Location is the time zone of timestamps that name none.
	Location     *time.Location
	RepeatedTime RepeatedTime
	IgnoreTimes  bool

	// Currency leaves out the rows in other currencies, and Filters those that do not match each
	// COLUMN=VALUE or COLUMN!=VALUE.
	Currency string
	Filters  []string
	// SkipIncomplete leaves out the rows without a sender, a receiver or an amount, and SkipInexact
	// those whose amount is no whole number of minor units.
	SkipIncomplete, SkipInexact bool

	// ReportProgress may be nil.
	ReportProgress ProgressFunc
}

// Validate checks the options without reading the export.
func (o ImportOptions) Validate() error {
	switch {
	case o.Decimals != nil && (*o.Decimals < 0 || *o.Decimals > maxDecimals):
		return fmt.Errorf("--decimals %d must be 0 to %d", *o.Decimals, maxDecimals)
	case o.Scale != nil && (*o.Scale < 0 || *o.Scale > maxExponent):
		return fmt.Errorf("--scale %d must be 0 to %d", *o.Scale, maxExponent)
	case o.DecimalSeparator != "" && o.DecimalSeparator != "." && o.DecimalSeparator != ",":
		return fmt.Errorf(`--decimal-separator %q must be "." or ","`, o.DecimalSeparator)
	case o.DateOrder != "" && o.DateOrder != DayFirst && o.DateOrder != MonthFirst && o.DateOrder != YearFirst:
		return fmt.Errorf("--date-order %q must be %s, %s or %s", o.DateOrder, DayFirst, MonthFirst, YearFirst)
	case o.TimeUnit != "" && timeUnits[o.TimeUnit] == 0:
		return fmt.Errorf("--time-unit %q must be %s", o.TimeUnit, TimeUnitNames)
	case o.RepeatedTime != "" && o.RepeatedTime != Earlier && o.RepeatedTime != Later:
		return fmt.Errorf("--repeated-time %q must be %s or %s", o.RepeatedTime, Earlier, Later)
	case o.RepeatedTime != "" && o.Location == nil:
		return errors.New("--repeated-time has no effect without --time-zone")
	case o.IgnoreTimes && o.TimeColumn != "":
		return errors.New("--ignore-times and --time-column exclude each other")
	case IsSameFile(o.ExportPath, o.TracePath) || IsSameFile(o.ExportPath, o.BalancesPath) || IsSameFile(o.TracePath, o.BalancesPath):
		return fmt.Errorf("the export %s, the trace %s and the balances %s must be three different files", o.ExportPath, o.TracePath, o.BalancesPath)
	}
	for _, text := range o.Filters {
		if _, err := parseFilter(text); err != nil {
			return err
		}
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
