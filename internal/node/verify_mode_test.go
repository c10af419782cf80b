package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// Release 4 wrote the budgeted mode into every genesis unless the operator named the other.
func TestNodeReliesOnVerdictsOnlyIfConfiguredWithAModeAndAMachine(t *testing.T) {
	network := createTestNetwork(t, 3, 1024, func(parameters *chain.Parameters) { parameters.Verify = chain.VerifyBudgeted })
	withoutMode, withoutMachine, withBoth := network.nodes[0], network.nodes[1], network.nodes[2]
	withoutMode.config.Verify, withoutMachine.config.Machine = "", ""
	network.startNodes(network.nodes...)
	for started, expected := range map[*testNode]chain.Verification{withoutMode: chain.VerifyShared, withoutMachine: chain.VerifyAll, withBoth: chain.VerifyBudgeted} {
		status := started.waitForStatus("a vote", func(status client.Status) bool { return status.Voting })
		require.EqualValues(t, expected, status.Verify, started.config.Name)
	}
}

// Release 4 stored 'up --verify all' only in the genesis.
func TestGenesisThatNamesAllKeepsItUntilANodeIsConfigured(t *testing.T) {
	network := createTestNetwork(t, 2, 1024, func(parameters *chain.Parameters) { parameters.Verify = chain.VerifyAll })
	withoutMode, switched := network.nodes[0], network.nodes[1]
	withoutMode.config.Verify, switched.config.Verify = "", chain.VerifyShared
	network.startNodes(network.nodes...)
	for started, expected := range map[*testNode]chain.Verification{withoutMode: chain.VerifyAll, switched: chain.VerifyShared} {
		status := started.waitForStatus("a vote", func(status client.Status) bool { return status.Voting })
		require.EqualValues(t, expected, status.Verify, started.config.Name)
	}
}

func TestNodeWithoutAMachinePublishesNone(t *testing.T) {
	require.Zero(t, new(Node).getProfile().Machine, "peers would count its verdict as that of a further machine")
}

func TestBackendsOfOneBinaryShareTheirLoggedChecksButNoVerdicts(t *testing.T) {
	n := &Node{genesis: &chain.Genesis{}}
	portable, vector := n.newAuthority("portable"), n.newAuthority("vector")
	require.NotEqual(t, portable.Key, vector.Key)
	require.NotZero(t, portable.Binary)
	require.Equal(t, portable.Binary, vector.Binary)
}
