package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGenesisOfTheClassicRuleRunsTheLockingRule(t *testing.T) {
	parameters := DefaultParameters()
	parameters.Consensus = "classic"
	created, err := NewGenesis(parameters, make(Accounts, AccountSize), []Validator{{ID: 1, Name: "n0", Site: "site0"}})
	require.NoError(t, err)
	require.Contains(t, string(created.Bytes()), `"consensus": "classic"`)
	genesis, err := DecodeGenesis(created.Bytes())
	require.NoError(t, err)
	require.Equal(t, Locking, genesis.Parameters.Consensus)
}
