package generate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/payments/accountset"
)

func TestChainLeavesClientAccountsUntouched(t *testing.T) {
	clientAccounts := accountset.Set{{First: 0, Last: 1}, {First: 5, Last: 40}}
	target, _, _, err := writeTestChain(t.Context(), t, Options{TransferCount: 200, BlockTransfers: 200, excludedAccounts: clientAccounts})
	require.NoError(t, err)
	block, err := target.History.ReadBlock(1)
	require.NoError(t, err)
	require.Len(t, block.Transfers, 200)
	for _, transfer := range block.Transfers {
		require.False(t, clientAccounts.Contains(transfer.From) || clientAccounts.Contains(transfer.To), "%+v", transfer.Payment)
	}
}

func TestNetworkWithOnlyClientAccountsGetsNoChain(t *testing.T) {
	network, err := apply.NewExecutor(t.TempDir())
	require.NoError(t, err)
	_, err = CreateNetwork(t.Context(), network, cluster.UpOptions{NodeCount: 1, AccountCount: 10, ClientAccounts: accountset.NewPrefix(10)}, testOptions)
	require.ErrorContains(t, err, "client accounts")
}
