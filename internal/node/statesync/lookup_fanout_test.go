package statesync

import (
	"context"
	"testing"
	"time"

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

func TestSlowAnswersCauseNoFurtherCallsOnceOneHasArrived(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(19, 0)
		for range 10 {
			network.addPeer(c, 15, 19)
		}
		archive, node := network.addPeer(c, 1, 19), network.addPeer(c, 15, 19)
		archive.Archive = true
		node.registerPeers()
		answer := archive.handlers[methodNonce]
		archive.handlers[methodNonce] = func(ctx context.Context, from chain.ValidatorID, request []byte) ([]byte, error) {
			time.Sleep(3 * lookupStagger)
			return answer(ctx, from, request)
		}
		for index, expectedCallCount := range []int{1 + sampleSize, 1, 1} {
			clear(network.callCounts)
			report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(14), chain.NonceKey{Nonce: uint64(3 + index)})
			require.NoError(t, err)
			require.NotNil(t, report.Use)
			require.Equal(t, expectedCallCount, network.callCounts[methodNonce])
		}
	})
}
