package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/customers"
)

func TestDashboardReadsAccountsAndAmountsLikeTheCommands(t *testing.T) {
	cache := &customerCache{directory: t.TempDir()}
	for _, names := range [][]string{{"alice"}, {"alice", "1042"}} {
		_, err := cache.readCustomers()
		require.NoError(t, err)
		require.NoError(t, customers.Update(t.Context(), cache.directory, func(mapping *customers.Mapping) error {
			mapping.Decimals, mapping.Currency, mapping.Names = new(2), "EUR", names
			return mapping.Save()
		}))
	}
	read, err := cache.readCustomers()
	require.NoError(t, err)
	require.Equal(t, []string{"1042", "2.50 EUR"}, []string{read.GetName(1), read.FormatAmount(250)})
	_, err = read.FindAccount("1042")
	require.ErrorContains(t, err, "index:1042 or name:1042")
	account, err := read.FindAccount("name:1042")
	require.NoError(t, err)
	require.EqualValues(t, 1, account)
}
