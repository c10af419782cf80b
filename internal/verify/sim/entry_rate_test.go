package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// A site of over 16 validators has collectors. With hasSideLoad, the site's other validators get one transfer in otherShare.
func TestP3ThroughOneEntryValidatorWithDelayedCollectors(t *testing.T) {
	const nodeCount, otherShare = 54, 50
	for _, test := range []struct {
		transferRate   int
		collectorDelay time.Duration
		hasSideLoad    bool
	}{
		{5000, 20 * time.Millisecond, false},
		{15000, 0, true}, {5000, 20 * time.Millisecond, true}, {5000, 50 * time.Millisecond, true}, {5000, 100 * time.Millisecond, true},
	} {
		runInBothVerifyModes(t, fmt.Sprintf("rate=%d/delay=%s/side_load=%t", test.transferRate, test.collectorDelay, test.hasSideLoad), func(t *testing.T, mode chain.Verification) {
			c := newZipfCluster(t, 1, mode, nodeCount, 1, 0.25)
			c.startLoad(0, time.Second)
			site := (c.findProposer().site + 1) % siteCount
			isCollector := func(n *node) bool { return slices.Contains(c.nodes[site].status.Collectors, n.name) }
			collectors := c.drawNodes(nodeCount, isCollector)
			require.NotEmpty(t, collectors)
			for _, n := range collectors {
				n.degradation.delay = test.collectorDelay
			}
			entryNodes := c.drawNodes(nodeCount, func(n *node) bool { return n.site == site && !isCollector(n) })
			for index := range 2 * test.transferRate {
				if c.submitWithoutFailover(entryNodes[0]); test.hasSideLoad && index%otherShare == 0 {
					c.submitWithoutFailover(entryNodes[1+index/otherShare%(len(entryNodes)-1)])
				}
				c.runFor(time.Second / time.Duration(test.transferRate))
			}
			c.runFor(promisedLatency)
			require.NoError(t, c.checker.violation)
			latencies, _, pendingCount := listLatencies(c.clients.requests)
			require.Zero(t, pendingCount)
			require.LessOrEqual(t, slices.Max(latencies), promisedLatency)
		})
	}
}
