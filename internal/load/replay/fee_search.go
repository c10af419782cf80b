package replay

import (
	"cmp"
	"context"
	"slices"

	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
)

// feeSearch finds the accounts that collect the fees of the operator's own rule version, from the balances after a row
// that ran alone. Until it has seen a fee, each row runs alone that may be the first to pay one. It assumes that
// a fee does not fall as the amount grows, and that all fees go to the same accounts.
type feeSearch struct {
	// table has accounts at startHeight. Its balances follow the later rows, without their fees.
	table       ledgerclient.AccountTable
	accounts    accountset.Set
	startHeight uint64
	// readBalances returns a slice that is indexed by account.
	readBalances func(accounts accountset.Set, minHeight uint64) ([]uint64, error)
	// freeRows has the two senders with the highest amounts that cost them no fee, the highest first.
	// One of them may collect the fees, and so have paid its fee to itself.
	freeRows []*trackedRow
	// collectors is nil until a row has paid a fee.
	collectors map[uint32]bool
}

func (r *run) newFeeSearch(ctx context.Context) *feeSearch {
	return &feeSearch{table: r.currentAccounts, accounts: r.lease.Accounts, startHeight: r.startHeight,
		readBalances: func(accounts accountset.Set, minHeight uint64) ([]uint64, error) {
			reader, err := r.ledger.OpenReader(ctx)
			if err != nil {
				return nil, err
			}
			reader.MinHeight = max(reader.MinHeight, minHeight)
			table, err := reader.ReadAccounts(ctx, accounts)
			return table.Balances, err
		}}
}

// mustRunAlone reports whether row may need the fees of earlier rows, or may pay the first fee.
func (s *feeSearch) mustRunAlone(row *trackedRow) bool {
	switch {
	case row.Expected.Outcome != results.ExpectAccepted:
		return false
	case s.collectors != nil:
		return s.collectors[row.From]
	case row.Nonce < s.table.NextNonces[row.From]: // An earlier run has sent the row, so it shows no fee.
		return false
	}
	isFree := len(s.freeRows) > 1 && row.Amount <= s.freeRows[1].Amount || len(s.freeRows) > 0 && row.From == s.freeRows[0].From && row.Amount <= s.freeRows[0].Amount
	return !isFree
}

// addRow applies an ended row, and reports whether mustRunAlone has changed. hasRunAlone says that
// all earlier rows have ended, and no later one was sent. After a failed read, a later row decides.
func (s *feeSearch) addRow(row *trackedRow, hasRunAlone bool) (hasChanged bool) {
	if s.collectors != nil || row.Status != results.Accepted || row.Height <= s.startHeight || row.Expected.Outcome == results.ExpectUsedNonce {
		return false
	}
	expected := s.table.Balances
	expected[row.From] -= row.Amount
	expected[row.To] += row.Amount
	if !hasRunAlone {
		return false
	}
	actual, err := s.readBalances(accountset.Set{{First: row.From, Last: row.From}}, row.Height)
	if err != nil || actual[row.From] > expected[row.From] {
		return false
	} else if actual[row.From] == expected[row.From] {
		s.addFreeRow(row)
		return true
	}
	if actual, err = s.readBalances(s.accounts, row.Height); err != nil {
		return false
	}
	s.collectors = map[uint32]bool{}
	for account := range s.accounts.All() {
		if actual[account] > expected[account] {
			s.collectors[account] = true
		}
	}
	return true
}

func (s *feeSearch) addFreeRow(row *trackedRow) {
	rows := append(s.freeRows, row)
	slices.SortStableFunc(rows, func(a, b *trackedRow) int { return cmp.Compare(b.Amount, a.Amount) })
	s.freeRows = rows[:1:1]
	if index := slices.IndexFunc(rows, func(other *trackedRow) bool { return other.From != rows[0].From }); index >= 0 {
		s.freeRows = append(s.freeRows, rows[index])
	}
}
