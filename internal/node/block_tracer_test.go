package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

func TestTraceNamesTheSenderAndTheTimeOfEachStage(t *testing.T) {
	network := startTestNetwork(t, 2)
	height := network.nodes[0].submit(chain.Payment{From: 1, To: 2, Amount: 1}).Height
	for _, node := range network.nodes {
		node.waitForHeight(height)
		answer, err := node.api.ListBlockTraces(t.Context(), height, height)
		require.NoError(t, err)
		trace := answer.Traces[0]
		require.Equal(t, 1, trace.TransferCount)
		require.True(t, trace.VerifiedMs <= trace.LockedMs && trace.LockedMs <= trace.AcceptedMs && trace.LockedMs > 0, "%+v", trace)
		if trace.Proposer == node.config.Name {
			require.Empty(t, trace.Arrivals)
			continue
		}
		arrival := trace.Arrivals[0]
		require.Equal(t, trace.Proposer, arrival.From)
		require.True(t, 0 <= arrival.ForwardedMs && arrival.ForwardedMs <= arrival.ReceivedMs && arrival.ReceivedMs <= trace.VerifiedMs, "%+v", trace)
	}
	_, err := network.nodes[0].api.ListBlockTraces(t.Context(), 1, client.MaxTracedHeights+1)
	require.ErrorContains(t, err, "1 to 512 heights")
}
