package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestChaosWithAccountChanges(t *testing.T) {
	runSeeds(t, 30, SeedOptions{Family: "accounts", MinNodes: 1, MaxNodes: 16})
}

func TestChaosWithAccountAndRosterChanges(t *testing.T) {
	runSeeds(t, 10, SeedOptions{Family: "accounts", MinNodes: 1, MaxNodes: 12, RosterChanges: true})
}

// Hundreds of transfers are in flight at the heights at which their keys begin and end.
func TestKeyChangesDemoteNobody(t *testing.T) {
	t.Parallel()
	outcomes := map[chain.Outcome]bool{}
	for seed := range uint64(4) { // Not every schedule has every outcome.
		runKeyChanges(t, seed+1, outcomes)
	}
	require.Equal(t, map[chain.Outcome]bool{chain.Accepted: true, chain.InsufficientFunds: true, chain.AccountLimit: true, chain.KeyPending: true, chain.KeyReused: true}, outcomes)
}

// runKeyChanges records in outcomes whether an account change has had each outcome that occurred.
func runKeyChanges(t *testing.T, seed uint64, outcomes map[chain.Outcome]bool) {
	parameters := chain.DefaultParameters()
	parameters.Depth, parameters.OpenedAccounts, parameters.SignatureBudget = 8, openedAccountLimit, 100
	c, err := newCluster(clusterConfig{seed: seed, nodeCount: 12, parameters: parameters, hardware: Hardware{ValidatorsPerMachine: 1, CostScale: 1}})
	require.NoError(t, err)
	c.startAccountChanges()
	c.startLoad(400, 10*time.Second)
	c.finishLoad(recoveryTimeout)
	c.checkPromisedLatency(0)
	require.NoError(t, c.checker.violation)
	for _, n := range c.nodes {
		require.Empty(t, n.status.Demotions, "demotions at %s", n.name)
	}
	for _, use := range c.checker.reference.uses {
		outcomes[use.Outcome] = outcomes[use.Outcome] || use.Payment.IsAccountChange()
	}
	require.Greater(t, c.clients.keyRefusalCount, 100)
}
