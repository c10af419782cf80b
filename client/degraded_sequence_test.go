package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Three of 15 nodes are degraded. The transfer goes to the first of them, and the others are every possible pair.
func TestLoneTransferThatMeetsThreeDegradedNodesKeepsP3(t *testing.T) {
	const nodeCount = 15
	latencies := make([]time.Duration, nodeCount*nodeCount)
	t.Run("degraded", func(t *testing.T) {
		for second := 1; second < nodeCount; second++ {
			for third := second + 1; third < nodeCount; third++ {
				t.Run(fmt.Sprint(second, third), func(t *testing.T) {
					s := newScript(t, nodeCount, 0)
					s.peers[0].isCutOff, s.peers[second].isCutOff, s.peers[third].isCutOff = true, true, true
					s.submit(s.peers[0].node)
					latencies[second*nodeCount+third] = s.finish(0)
				})
			}
		}
	})
	require.Less(t, slices.Max(latencies), promisedLatency)
}
