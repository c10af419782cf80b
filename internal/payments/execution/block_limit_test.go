package execution

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestBlockLimitIsAParameterOfTheChain(t *testing.T) {
	accounts := make(chain.Accounts, 4*chain.AccountSize)
	genesis, err := chain.NewGenesis(chain.DefaultParameters(), accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
	require.NoError(t, err)
	var transfers []chain.Transfer
	for nonce := range uint64(chain.MinBlockTransfers + 1) {
		transfers = append(transfers, buildTransfer(0, 0, nonce))
	}
	state := NewState(genesis, accounts)
	large, _ := state.Build(nil, chain.Header{}, nil, transfers)
	require.Len(t, large.Transfers, len(transfers))

	genesis.Parameters.BlockTransfers = chain.MinBlockTransfers
	_, err = state.Execute(nil, large)
	require.ErrorContains(t, err, "1025 transfers, over the limit of 1024")
	limited, _ := state.Build(nil, chain.Header{}, nil, transfers)
	require.Len(t, limited.Transfers, chain.MinBlockTransfers)
	_, err = state.Execute(nil, limited)
	require.NoError(t, err)
}
