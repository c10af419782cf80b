package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestPrunedLookupsAtAllNodesCauseNoAllToAllCalls(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		const memberCount = 40
		c := newTestChain(19, 0)
		for range memberCount {
			network.addPeer(c, 15, 19)
		}
		network.applyChanges(chain.RosterChange{Kind: chain.DisableArchives})
		network.discardRanges(listHeightsUpTo(14)...)
		for _, node := range network.peers {
			_, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(14), chain.NonceKey{Nonce: 3})
			require.NoError(t, err)
		}
		require.Zero(t, network.callCounts[methodSummary])
		require.Equal(t, memberCount*sampleSize, network.callCounts[methodNonce])
	})
}
