package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/platform/knownissue"
)

func TestNodesThatExceedTheirHostsMemoryAreRefused(t *testing.T) {
	locations := []location{{host: "a:1", site: "site0", memoryBytes: 3900 << 20}}
	placeNodes := func(nodeCount, accountCount int) error {
		var current spec.State
		require.NoError(t, placeGenesisNodes(&current, locations, UpOptions{NodeCount: nodeCount}))
		require.NoError(t, checkMemory(&current, locations, accountCount, 0), "nodes that exist are not refused")
		return checkMemory(&current, locations, accountCount, nodeCount)
	}
	require.NoError(t, placeNodes(4, 10_000_000))
	require.NoError(t, placeNodes(2, 30_000_000))
	require.NoError(t, placeNodes(150, DefaultAccountCount))
	require.ErrorContains(t, placeNodes(4, 30_000_000), "4 nodes with 30000000 accounts would need 4.1 GiB of memory, but host a:1 has 3.8 GiB")
}

func TestUpRefusesANetworkBeyondThisMachinesMemoryBeforeItDerivesKeys(t *testing.T) {
	network := newNetwork(t)
	err := Create(t.Context(), network, UpOptions{NodeCount: 1000, AccountCount: maxAccountCount})
	require.ErrorContains(t, err, "of memory, but this machine has")
	require.NoFileExists(t, network.GetPath(spec.StateFileName))
}

// Clients can fill the key table up to its consensus limits, and each record stays in every validator's memory.
func TestAcceptedHostHasTheMemoryForEveryAccountChange(t *testing.T) {
	const nodeCount, bytesPerChange = 4, 176
	locations := []location{{host: "a:1", site: "site0", memoryBytes: 3900 << 20}}
	var current spec.State
	require.NoError(t, placeGenesisNodes(&current, locations, UpOptions{NodeCount: nodeCount}))
	changeCount := chain.MaxOpenedAccounts + keytable.MaxBorrowedReplacements + keytable.GuaranteedReplacements*(DefaultAccountCount+chain.MaxOpenedAccounts)
	var violation error
	if required := uint64(nodeCount * changeCount * bytesPerChange); checkMemory(&current, locations, DefaultAccountCount, nodeCount) == nil && required > locations[0].memoryBytes {
		violation = fmt.Errorf("the account changes may take %d bytes, but the host has %d", required, locations[0].memoryBytes)
	}
	knownissue.ExpectFailure(t, "account-change-memory", violation)
}
