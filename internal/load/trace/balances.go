package trace

import (
	"context"
	"errors"
	"fmt"
	"math/bits"

	"rowena.example/snownet/internal/load/tabular"
)

// MaxAccountCount bounds the accounts of a balances file and of an export, and so their memory.
const MaxAccountCount = 5_000_000

const (
	balancesColumnAccount = iota
	balancesColumnBalance
)

var balancesColumns = []tabular.Column{
	balancesColumnAccount: {Names: []string{"account", "index"}, Optional: true},
	balancesColumnBalance: {Names: []string{"balance", "opening_balance"}},
}

// ReadBalances returns the opening balances in the file at path, indexed by account. Without an
// account column, rows are accounts 0, 1, and so on. An account that the file omits has balance 0.
func ReadBalances(path string) ([]uint64, error) {
	var balances []uint64
	var lines []int // for each account, the line that set its balance, or 0
	var supply, carry uint64
	err := scanTable(context.Background(), path, balancesColumns, func(table *tabular.Reader) (err error) {
		account := uint32(len(balances))
		if table.HasColumn(balancesColumnAccount) {
			if account, err = readAccount(table, balancesColumnAccount, MaxAccountCount); err != nil {
				return err
			}
		} else if account == MaxAccountCount {
			return table.WrapError(balancesColumnAccount, fmt.Errorf("more than %d accounts", MaxAccountCount))
		}
		for int(account) >= len(balances) {
			balances, lines = append(balances, 0), append(lines, 0)
		}
		if lines[account] != 0 {
			return table.WrapError(balancesColumnAccount, fmt.Errorf("line %d already gives this account's balance", lines[account]))
		}
		lines[account] = table.GetLine()
		if balances[account], err = readInteger(table, balancesColumnBalance); err != nil {
			return err
		}
		if supply, carry = bits.Add64(supply, balances[account], 0); carry != 0 {
			return table.WrapError(balancesColumnBalance, errors.New("the balances add up to more than 2^64-1"))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(balances) == 0 {
		return nil, fmt.Errorf("%s: there are no rows below the header", path)
	}
	return balances, nil
}
