package statesync

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/knownissue"
)

func TestPrunedLookupsAtAllNodesCauseNoAllToAllCalls(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		const memberCount = 40
		c := newTestChain(19, 0)
		for range memberCount {
			network.addPeer(c, 15, 19)
		}
		for _, node := range network.peers {
			node.registerPeers()
			_, err := node.client.FindNonceUse(t.Context(), 0, 14, chain.NonceKey{Nonce: 3})
			require.NoError(t, err)
		}
		var violation error
		if callCount, maxCallCount := network.callCounts[methodSummary], memberCount*sampleSize; callCount > maxCallCount {
			violation = fmt.Errorf("%d look-ups requested %d summaries, expected at most %d", memberCount, callCount, maxCallCount)
		}
		knownissue.ExpectFailure(t, "pruned-lookups-call-every-member", violation)
	})
}
