package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestLoadedAccountsIgnoreChangesToTheirFile(t *testing.T) {
	expected := make(chain.Accounts, chain.AccountSize)
	expected.SetAccount(0, [32]byte{1}, 5)
	genesis, err := chain.NewGenesis(chain.DefaultParameters(), expected, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
	require.NoError(t, err)
	directory := t.TempDir()
	path := filepath.Join(directory, chain.AccountsFileName)
	require.NoError(t, os.WriteFile(filepath.Join(directory, chain.GenesisFileName), genesis.Bytes(), 0o600))
	require.NoError(t, os.WriteFile(path, expected, 0o600))
	_, accounts, err := loadGenesis(t.Context(), directory, genesis.Hash)
	require.NoError(t, err)
	for _, contents := range [][]byte{make([]byte, chain.AccountSize), nil} {
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		require.Equal(t, expected, chain.Accounts(accounts.Data))
	}
}
