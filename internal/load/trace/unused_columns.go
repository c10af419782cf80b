package trace

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"rowena.example/snownet/internal/load/tabular"
)

// A file may have extra columns. This file refuses those that would change the meaning of its rows.

// These match normalized headers.
var (
	keyHeaderPattern  = regexp.MustCompile(`(public|pub|private|priv|secret|signing|verify)key|^(key|pk|seed|sig)(hex)?$|signature|ed25519`)
	unitHeaderPattern = regexp.MustCompile(`token|symbol|asset|denom|ticker|instrument|coin|contract|commodity|^unit|units?$|^(mint|isin|uom)$`)
	// categoryHeaderPattern names the columns whose codes, such as SEPA or DEU, are usually no units.
	categoryHeaderPattern = regexp.MustCompile(`type|status|state|channel|method|scheme|category|country|region|branch|bank|memo|note|description|purpose|ref|id$`)
)

// These match values.
var (
	tickerPattern    = regexp.MustCompile(`^[a-z]{0,3}[A-Z][A-Z0-9]{1,4}[A-Z](\.[a-zA-Z])?$`)
	knownUnitPattern = regexp.MustCompile(`^(?i:w?btc|w?eth|usd[ct]|dai|sol|xrp|bnb|bitcoin|ether(eum)?|tether|euros?|(\w+ )?(dollars?|pounds?|francs?)|yen|yuan|[a-z]{0,3}\p{Sc})$`)
)

func isKnownUnit(value string) bool {
	return isCurrencyCode(value) || knownUnitPattern.MatchString(value)
}

// maxUnitValues bounds the distinct values of a column that are examined.
const maxUnitValues = 64

// unusedColumn holds what the rows have shown of a column that is not read.
type unusedColumn struct {
	index  int
	header string
	name   string
	// values has the first maxUnitValues distinct values, and location describes where the last of the first two is.
	values   []string
	location error
}

func (c *unusedColumn) hasUnitHeader() bool {
	return unitHeaderPattern.MatchString(c.name) || isCurrencyHeader(c.name)
}

// hasUnitValues reports whether most values are known units, or all have the form of ticker symbols.
func (c *unusedColumn) hasUnitValues() bool {
	others := slices.DeleteFunc(slices.Clone(c.values), isKnownUnit)
	areTickers := !slices.ContainsFunc(others, func(value string) bool { return !tickerPattern.MatchString(value) })
	return 2*len(others) < len(c.values) || areTickers && (len(others) < len(c.values) || !categoryHeaderPattern.MatchString(c.name))
}

// unitCheck finds an unused column that may give the unit of each row's amount.
type unitCheck struct{ columns []unusedColumn }

// newUnitCheck adds the unused columns to table.
func newUnitCheck(table *tabular.Reader) *unitCheck {
	check := &unitCheck{}
	for _, index := range table.AddUnusedColumns() {
		if name := table.GetColumnName(index); !strings.Contains(name, "fee") {
			check.columns = append(check.columns, unusedColumn{index: index, header: table.GetHeader(index), name: name})
		}
	}
	return check
}

func (u *unitCheck) observeRow(table *tabular.Reader) {
	for index := range u.columns {
		column := &u.columns[index]
		value := table.GetField(column.index)
		if value == "" || len(column.values) == maxUnitValues || slices.Contains(column.values, value) ||
			slices.ContainsFunc(column.values[:min(len(column.values), 1)], func(first string) bool { return isSameCurrency(first, value) }) {
			continue
		}
		if column.values = append(column.values, strings.Clone(value)); len(column.values) <= 2 {
			column.location = table.WrapError(column.index, errors.New("this column may give the unit of the amounts"))
		}
	}
}

// findMixedUnits returns a column that looks like a unit and has several values, with an error that describes it.
func (u *unitCheck) findMixedUnits() (*unusedColumn, error) {
	for _, isUnit := range []func(*unusedColumn) bool{(*unusedColumn).hasUnitValues, (*unusedColumn).hasUnitHeader} {
		for index := range u.columns {
			if column := &u.columns[index]; len(column.values) > 1 && isUnit(column) {
				return column, fmt.Errorf("%w, and an earlier row has %.50q, but a network has one currency", column.location, column.values[0])
			}
		}
	}
	return nil, nil
}

// findSingleUnit returns a column whose only value is a unit, or nil.
func (u *unitCheck) findSingleUnit() *unusedColumn {
	for index := range u.columns {
		if column := &u.columns[index]; len(column.values) == 1 && (isKnownUnit(column.values[0]) || column.hasUnitHeader() && column.hasUnitValues()) {
			return column
		}
	}
	return nil
}

// checkOneUnit is findMixedUnits for a file that has no options.
func (u *unitCheck) checkOneUnit(path string) error {
	if _, err := u.findMixedUnits(); err != nil {
		return fmt.Errorf("%s: %w; remove the rows in other units, or the column if it is no unit", path, err)
	}
	return nil
}

// checkKeyColumns refuses an unused column with keys or signatures, since the network would use others.
func checkKeyColumns(table *tabular.Reader) error {
	if header := table.FindUnusedName(keyHeaderPattern.MatchString); header != "" {
		return fmt.Errorf("the column %.40q would have no effect; name it public_key if it holds the accounts' Ed25519 public keys, or remove it", header)
	}
	return nil
}

// checkTraceColumns also refuses an unused column that may be meant as the trace's missing time_ms or nonce.
func checkTraceColumns(table *tabular.Reader) error {
	isTime := func(name string) bool {
		return strings.HasPrefix(name, "time") || slices.ContainsFunc(exportColumns[columnTime].Names, func(usual string) bool { return strings.ReplaceAll(usual, "_", "") == name })
	}
	if header := table.FindUnusedName(isTime); header != "" && !table.HasColumn(columnTime) {
		return fmt.Errorf("the column %.40q would have no effect; name the column time_ms if it holds milliseconds, or convert the file with `snownet trace import`", header)
	}
	isNonce := func(name string) bool { return strings.Contains(name, "nonce") }
	if header := table.FindUnusedName(isNonce); header != "" && !table.HasColumn(columnNonce) {
		return fmt.Errorf("the column %.40q would have no effect; name it nonce, or remove it to give every row a new nonce", header)
	}
	isReference := func(name string) bool { return name == "reference" }
	if header := table.FindUnusedName(isReference); header != "" && table.HasColumn(columnNonce) {
		return fmt.Errorf("the column %.40q would not be signed, so rows that differ only in it would be one payment; name it payment_id, or remove it", header)
	}
	return checkKeyColumns(table)
}
