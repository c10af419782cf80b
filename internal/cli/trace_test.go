package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
)

func TestNewCustomerSkipsFundedAccountWithoutName(t *testing.T) {
	network, err := apply.NewExecutor(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, cluster.Create(t.Context(), network, cluster.UpOptions{NodeCount: 1, AccountCount: 10, Balances: []uint64{1000, 5_000_000}}))
	mapping := &customers.Mapping{Names: []string{"Alice"}}
	require.NoError(t, limitNewCustomers(network, mapping))
	account, err := mapping.AddCustomer("Bob")
	require.NoError(t, err)
	require.EqualValues(t, 2, account)
}
