package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/knownissue"
)

func TestNodesThatExceedTheirHostsMemoryAreRefused(t *testing.T) {
	locations := []location{{host: "a:1", site: "site0", memoryBytes: 3900 << 20}}
	placeNodes := func(nodeCount, accountCount int) error {
		var current spec.State
		require.NoError(t, placeGenesisNodes(&current, locations, UpOptions{NodeCount: nodeCount}))
		limit := fitOpeningLimit(&current, locations, accountCount)
		require.NoError(t, checkMemory(&current, locations, accountCount, limit, 0), "nodes that exist are not refused")
		return checkMemory(&current, locations, accountCount, limit, nodeCount)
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

func TestNewNetworkAllowsOnlyTheOpeningsThatItsHostsCanHold(t *testing.T) {
	locations := []location{{host: "a:1", site: "site0", memoryBytes: 64 << 30}, {host: "b:1", site: "site0", memoryBytes: 3900 << 20}}
	placeNodes := func(nodesPerHost int) *spec.State {
		var current spec.State
		require.NoError(t, placeGenesisNodes(&current, locations, UpOptions{NodeCount: 2 * nodesPerHost}))
		return &current
	}
	require.Equal(t, chain.MaxOpenedAccounts, fitOpeningLimit(placeNodes(4), locations, 10_000_000))
	require.Equal(t, chain.MaxOpenedAccounts, fitOpeningLimit(placeNodes(2), locations, 30_000_000))
	require.Equal(t, 1, fitOpeningLimit(placeNodes(4), locations, 30_000_000), "0 would mean the greatest limit")

	limit := fitOpeningLimit(placeNodes(150), locations, DefaultAccountCount)
	require.InDelta(t, 85_000, limit, 5000)
	require.NoError(t, checkMemory(placeNodes(165), locations, DefaultAccountCount, limit, 30), "add has room")
	require.Error(t, checkMemory(placeNodes(180), locations, DefaultAccountCount, limit, 60))
	require.ErrorContains(t, checkMemory(placeNodes(150), locations, DefaultAccountCount, chain.MaxOpenedAccounts, 300),
		"150 nodes with 100000 accounts and up to 1000000 opened accounts would need 8.4 GiB of memory, but host b:1 has 3.8 GiB")
}

// Load takes the same memory however few accounts the network has.
func TestAcceptedHostHasTheMemoryForItsNodesUnderLoad(t *testing.T) {
	const nodeCount = 150
	locations := []location{{host: "a:1", site: "site0", memoryBytes: 3900 << 20}}
	var current spec.State
	require.NoError(t, placeGenesisNodes(&current, locations, UpOptions{NodeCount: nodeCount}))
	var violation error
	if required := uint64(nodeCount * maxBaseMemoryBytes); checkMemory(&current, locations, DefaultAccountCount, 1, nodeCount) == nil && required > locations[0].memoryBytes {
		violation = fmt.Errorf("load may take %d bytes, but the host has %d", required, locations[0].memoryBytes)
	}
	knownissue.ExpectFailure(t, "small-network-load-memory", violation)
}
