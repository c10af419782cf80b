package trace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"regexp"
	"strings"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/tabular"
	"rowena.example/snownet/internal/payments/signature"
)

const (
	balancesColumnAccount = iota
	balancesColumnBalance
	balancesColumnName
	balancesColumnPublicKey
)

var balancesColumns = []tabular.Column{
	balancesColumnAccount:   {Names: []string{"account", "index"}, Optional: true},
	balancesColumnBalance:   {Names: []string{"balance", "opening_balance", "closing_balance"}},
	balancesColumnName:      {Names: []string{"name", "customer", "customer_name", "account_name", "customer_id"}, Optional: true, IsRanked: true},
	balancesColumnPublicKey: {Names: []string{"public_key"}, Optional: true},
}

// totalPattern matches the label that a spreadsheet gives to a row of sums.
var totalPattern = regexp.MustCompile(`^(?i:(grand |sub-?)?totals?|sum|summe|gesamt(summe|ergebnis)?):?$`)

// Balance is one row of a balances file.
type Balance struct {
	Account    uint32
	MinorUnits uint64
	// PublicKey is zero unless the row has one.
	PublicKey chain.PublicKey
}

// OpeningAccounts is the contents of a balances file.
type OpeningAccounts struct {
	// Balances is indexed by account. An account that the file omits has balance 0.
	Balances   []uint64
	PublicKeys map[uint32]chain.PublicKey
}

// ReadBalances is ReadOpeningBalances for a file that gives its accounts by index.
func ReadBalances(path string) (OpeningAccounts, error) {
	mapping := &customers.Mapping{}
	accounts, err := ReadOpeningBalances(path, mapping)
	if err == nil && mapping.Decimals != nil {
		return OpeningAccounts{}, fmt.Errorf("%s: only `snownet up` takes balances by name; give account indexes and minor units, as `snownet ledger export` writes them", path)
	}
	return accounts, err
}

// ReadOpeningBalances returns the balances and the public keys in the file at path.
func ReadOpeningBalances(path string, mapping *customers.Mapping) (OpeningAccounts, error) {
	accounts := OpeningAccounts{PublicKeys: map[uint32]chain.PublicKey{}}
	err := ScanBalances(path, mapping, func(row Balance) {
		accounts.Balances = append(accounts.Balances, make([]uint64, max(0, int(row.Account)+1-len(accounts.Balances)))...)
		if accounts.Balances[row.Account] = row.MinorUnits; !row.PublicKey.IsZero() {
			accounts.PublicKeys[row.Account] = row.PublicKey
		}
	})
	return accounts, err
}

// ScanBalances visits the rows of the file at path, and adds its names to mapping.
//
// A file with an account column gives indexes and minor units. One with only a name column gives
// major units, and fixes the mapping's decimals if it has none. With neither column, the rows are
// accounts 0, 1 and so on, in minor units.
func ScanBalances(path string, mapping *customers.Mapping, visit func(Balance)) error {
	reader := &balancesReader{input: inputFile{path: path}, mapping: mapping, amounts: amountParser{currency: mapping.CurrencySymbol}, currencies: newCurrencyMatcher(mapping)}
	if err := reader.detectUnit(); err != nil {
		return err
	}
	var lines []int // for each account, the line that set its balance, or 0
	var supply, carry uint64
	units := &unitCheck{}
	err := reader.input.scanTable(context.Background(), balancesColumns, func(table *tabular.Reader) error {
		if len(lines) == 0 {
			// Only a file by name is in major units.
			_, symbol, err := readHeaderCurrency(table, balancesColumnBalance, !reader.isByName)
			if err = cmp.Or(err, checkKeyColumns(table)); err != nil {
				return err
			} else if reader.currencyColumns = addCurrencyColumns(table, balancesColumnBalance); len(reader.currencyColumns) == 0 {
				reader.amounts.headerSymbol = symbol
			}
		}
		row, err := reader.parseRow(table, uint32(len(lines)))
		if err = cmp.Or(err, row.readPublicKey(table), reader.checkCurrency(table), table.CheckUnsplitNumber(balancesColumnBalance)); err != nil {
			return err
		}
		if len(lines) == 0 && len(reader.currencyColumns) == 0 {
			units = newUnitCheck(table)
		}
		units.observeRow(table)
		if lines = append(lines, make([]int, max(0, int(row.Account)+1-len(lines)))...); lines[row.Account] != 0 {
			return table.WrapError(balancesColumnAccount, fmt.Errorf("line %d already gives this account's balance", lines[row.Account]))
		}
		if reader.isByName && supply > 0 && totalPattern.MatchString(table.GetField(balancesColumnName)) {
			return table.WrapError(balancesColumnName, errors.New("this looks like the sum of the rows above; remove the row, or rename the customer"))
		}
		if supply, carry = bits.Add64(supply, row.MinorUnits, 0); carry != 0 {
			return table.WrapError(balancesColumnBalance, errors.New("the balances add up to more than 2^64-1"))
		}
		lines[row.Account] = table.GetLine()
		visit(row)
		return nil
	})
	if err == nil && len(lines) == 0 {
		return fmt.Errorf("%s: there are no rows below the header", path)
	}
	return cmp.Or(err, units.checkOneUnit(path))
}

func (row *Balance) readPublicKey(table *tabular.Reader) error {
	text := table.GetField(balancesColumnPublicKey)
	if text == "" {
		return nil
	}
	err := row.PublicKey.UnmarshalText([]byte(text))
	if err == nil {
		err = signature.CheckPublicKey(row.PublicKey.Bytes())
	}
	if err != nil {
		return table.WrapError(balancesColumnPublicKey, err)
	}
	return nil
}

type balancesReader struct {
	input    inputFile
	mapping  *customers.Mapping
	isByName bool
	amounts  amountParser

	currencyColumns []int
	currencies      currencyMatcher
}

// checkCurrency returns an error unless the parsed record is in the mapping's currency, which the first value fixes.
func (r *balancesReader) checkCurrency(table *tabular.Reader) error {
	for _, column := range r.currencyColumns {
		currency := readCurrency(table, column)
		if decimals := r.mapping.Decimals; !r.isByName && decimals != nil && *decimals == 2 && strings.ToUpper(currency) == r.mapping.Currency {
			continue // This file is in minor units, which are the hundredths that a code such as GBp names.
		}
		if r.mapping.Currency = cmp.Or(r.mapping.Currency, currency); currency != "" && !isSameCurrency(currency, r.mapping.Currency) {
			return table.WrapError(column, fmt.Errorf("%w; remove the rows in other currencies", newCurrencyError(r.mapping.Currency)))
		}
	}
	if err := r.currencies.checkLabels(r.mapping.Currency, r.amounts.currency, len(r.currencyColumns) > 0 && r.amounts.hasCurrency); err != nil {
		return table.WrapError(balancesColumnBalance, err)
	}
	return nil
}

// detectUnit settles the decimal separator and the number of decimals of a file that is by name.
func (r *balancesReader) detectUnit() error {
	var ambiguity error
	err := r.input.scanTable(context.Background(), balancesColumns, func(table *tabular.Reader) error {
		if r.isByName = table.HasColumn(balancesColumnName) && !table.HasColumn(balancesColumnAccount); !r.isByName || r.amounts.separator != 0 {
			return errStopScan
		}
		if err := r.amounts.observeAmount(table.GetField(balancesColumnBalance)); err != nil && ambiguity == nil {
			ambiguity = table.WrapError(balancesColumnBalance, fmt.Errorf("%w; write one balance with two decimals", err))
		}
		return nil
	})
	switch {
	case err != nil && !errors.Is(err, errStopScan):
		return err
	case r.amounts.separator == 0 && ambiguity != nil:
		return fmt.Errorf("%s: %w", r.input.path, ambiguity)
	case !r.isByName || r.mapping.Decimals != nil:
		return nil
	case len(r.mapping.Names) > 0:
		return fmt.Errorf("%s does not say how many decimals its customers' balances have; import an export with --decimals first", r.mapping.Path)
	}
	r.mapping.Decimals = new(minDetectedDecimals)
	return r.input.scanTable(context.Background(), balancesColumns, func(table *tabular.Reader) error {
		amount, _ := r.amounts.parseAmount(table.GetField(balancesColumnBalance)) // parseRow reports the error.
		*r.mapping.Decimals = min(max(*r.mapping.Decimals, len(amount.fraction)), maxDecimals)
		return nil
	})
}

// parseRow gives nextAccount to a row that has neither an index nor a name.
func (r *balancesReader) parseRow(table *tabular.Reader, nextAccount uint32) (row Balance, err error) {
	if r.isByName {
		return r.parseNamedRow(table)
	}
	if row.Account = nextAccount; table.HasColumn(balancesColumnAccount) {
		row.Account, err = readAccount(table, balancesColumnAccount, customers.MaxAccountCount)
	} else if name := table.FindUnusedName(func(string) bool { return true }); name != "" {
		err = fmt.Errorf("the column %.40q may name the accounts; rename it to account or name, or remove it to fund accounts 0, 1 and so on", name)
	} else if value := table.FindUnnamedValue(); value != "" && value != fmt.Sprint(nextAccount) {
		err = fmt.Errorf("line %d: a column without a name has %.40q in the row for account %d; name it account or name, or remove it to fund accounts 0, 1 and so on", table.GetLine(), value, nextAccount)
	} else if nextAccount == customers.MaxAccountCount {
		err = table.WrapError(balancesColumnAccount, fmt.Errorf("more than %d accounts", customers.MaxAccountCount))
	}
	if err == nil {
		row.MinorUnits, err = readMinorUnits(table, balancesColumnBalance)
	}
	if errors.Is(err, errNotInteger) {
		return row, fmt.Errorf("%w; for names and decimal amounts, use the header name,balance", err)
	}
	if name := tabular.UnescapeText(table.GetField(balancesColumnName)); err == nil && name != "" {
		if err = r.mapping.AssignAccount(row.Account, name); err != nil {
			err = table.WrapError(balancesColumnName, err)
		}
	}
	return row, err
}

func (r *balancesReader) parseNamedRow(table *tabular.Reader) (row Balance, err error) {
	if row.Account, err = r.mapping.AddCustomer(table.GetField(balancesColumnName)); err != nil {
		return row, table.WrapError(balancesColumnName, err)
	}
	amount, err := r.amounts.parseAmount(table.GetField(balancesColumnBalance))
	if err == nil {
		if row.MinorUnits, err = amount.scale(*r.mapping.Decimals); err != nil {
			err = fmt.Errorf("%w at the network's %d decimals", err, *r.mapping.Decimals)
		}
	}
	if err != nil {
		return row, table.WrapError(balancesColumnBalance, err)
	}
	r.mapping.CurrencySymbol = r.amounts.currency
	return row, nil
}
