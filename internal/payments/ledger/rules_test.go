package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// Each account in turn borrows all that it can, which needs the fewest accounts.
func TestManyAccountsAreNeededToLowerTheCapOfOthers(t *testing.T) {
	rules, borrowedCount, accountCount := DefaultRuleTable()[chain.Rules2].ForFormat(chain.Format1), 0, 0
	accountCountByCap := map[int]int{}
	for ; rules.getAccountCap(borrowedCount) > GuaranteedGaps; accountCount++ {
		for count := GuaranteedGaps; count < rules.getAccountCap(borrowedCount); count++ {
			borrowedCount++
		}
		if accountCap := rules.getAccountCap(borrowedCount); accountCountByCap[accountCap] == 0 {
			accountCountByCap[accountCap] = accountCount + 1
		}
	}
	require.Greater(t, accountCountByCap[64], 500)
	require.Greater(t, accountCount, 26_000)
	require.Equal(t, 19*MaxBorrowedGaps/8, borrowedCount)
	require.Less(t, borrowedCount, rules1TotalGaps, "the decoder's limit")
	require.Zero(t, new(DefaultRuleTable()[chain.Rules2].ForFormat(chain.Format0)).getAccountCap(MaxBorrowedGaps))
}
