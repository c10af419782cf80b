package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// The roster is large enough to accept on samples. One that counts locks needs none of the slow validators.
func TestSlowDisksKeepTheMedianLatency(t *testing.T) {
	const nodeCount, syncDelay, window, maxFactor = 504, 500 * time.Millisecond, 700 * time.Millisecond, 1.5
	// Peers avoid a fifth. A third is too many for that, so there only the count of locks keeps the latency.
	const fifth, third = nodeCount / stoppedDivisor, nodeCount / 3
	for _, test := range []struct {
		slowCount int
		seed      uint64
	}{{fifth, 1}, {fifth, 2}, {fifth, 3}, {third, 1}} {
		t.Run(fmt.Sprintf("slow=%d/seed=%d", test.slowCount, test.seed), func(t *testing.T) {
			t.Parallel()
			c := newZipfCluster(t, test.seed, chain.VerifyAll, nodeCount, 4, 0.5)
			c.startLoad(200, window+300*time.Millisecond)
			faultAt, proposer := c.now, c.findProposer()
			for _, n := range c.drawNodes(test.slowCount, func(n *node) bool { return n != proposer }) {
				n.degradation.syncDelay = syncDelay
			}
			c.runFor(2 * window)
			for _, n := range c.nodes {
				if n.degradation.syncDelay > 0 {
					require.Contains(t, n.status.Slowness, "its disk", n.name)
				} else {
					require.Empty(t, n.status.Slowness, n.name)
				}
			}
			c.finishLoad(recoveryTimeout)
			require.NoError(t, c.checker.violation)
			measureMedian := func(start time.Duration) float64 {
				// A client of a slow validator may wait for that validator's own disk.
				requests := slices.DeleteFunc(slices.Clone(c.clients.listRequests(start, start+window)), func(r *request) bool { return r.entryNodes[0].degradation.syncDelay > 0 })
				require.NotEmpty(t, requests)
				return summarizeRequests(requests).ConflictFreeMs.P50
			}
			require.LessOrEqual(t, measureMedian(faultAt+window), maxFactor*measureMedian(faultAt-window))
		})
	}
}

func TestOnlyValidatorsThatAreSlowerThanTheirPeersAreAvoided(t *testing.T) {
	const nodeCount = 24
	slowDisk := func(n *node) { n.degradation.syncDelay = 300 * time.Millisecond }
	for name, test := range map[string]struct {
		slowCount, avoidedCount int
		slowDown                func(*node)
		cause                   string
	}{
		"four disks": {4, 4, slowDisk, "its disk"},
		"four cores": {4, 4, func(n *node) { n.machine.slowdown = 16 }, "its CPU"},
		"every disk": {nodeCount, 0, slowDisk, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newZipfCluster(t, 1, chain.VerifyAll, nodeCount, 1, 1)
			c.startLoad(5000, time.Second)
			proposer := c.findProposer()
			slow := append(c.drawNodes(test.slowCount-1, func(n *node) bool { return n != proposer }), proposer)
			for _, n := range slow {
				test.slowDown(n)
			}
			c.runFor(4 * time.Second)
			for _, n := range c.nodes {
				if slices.Contains(slow[:test.avoidedCount], n) {
					require.Contains(t, n.status.Slowness, test.cause, n.name)
					require.True(t, n.status.IsBusy, n.name)
					require.NotSame(t, n, c.findProposer())
				} else {
					require.Empty(t, n.status.Slowness, n.name)
					require.Equal(t, nodeCount-test.avoidedCount, n.status.LiveCount, n.name)
				}
			}
			c.endDegradations()
			c.runFor(6 * time.Second)
			for _, n := range c.nodes {
				require.Empty(t, n.status.Slowness, n.name)
				require.Equal(t, nodeCount, n.status.LiveCount, n.name)
			}
			require.NoError(t, c.checker.violation)
		})
	}
}

// A validator that lacks an accepted block stops its heartbeat, so it counts as silent although its process runs.
func TestValidatorThatLagsForTheEvictionTimeoutIsEvictedAndRejoinsUnderLoad(t *testing.T) {
	t.Parallel()
	const nodeCount, evictionTimeout = 12, 3 * time.Second
	config := newReferenceConfig(1, nodeCount)
	config.verifyMode, config.parameters.EvictionTimeoutMs = chain.VerifyAll, 3000
	c, err := newCluster(config)
	require.NoError(t, err)
	c.startLoad(2000, time.Second)
	proposer := c.findProposer()
	slow := c.drawNodes(1, func(n *node) bool { return n != proposer })[0]
	waitForRosterSize := func(expected int) {
		c.runUntil(recoveryTimeout, func() error {
			if size := proposer.status.RosterSize; size != expected {
				return fmt.Errorf("the roster has %d members, expected %d", size, expected)
			}
			return nil
		})
		require.NoError(t, c.checker.violation)
	}

	slowedAt := c.now
	slow.machine.slowdown = 64
	waitForRosterSize(nodeCount - 1)
	require.Greater(t, c.now-slowedAt, evictionTimeout)

	c.endDegradations()
	waitForRosterSize(nodeCount)
	c.runFor(2 * evictionTimeout)
	c.requireLiveCount(t, nodeCount)
	require.NoError(t, c.checker.violation)
}

func TestP3NearCapacityWhenTheProposersCoreSlowsDown(t *testing.T) {
	t.Parallel()
	expectLateOnlyWithFault(t, chain.VerifyAll, func(c *Cluster, hasFault bool) (since time.Duration) {
		if c.startLoad(3700, 2*time.Second); hasFault {
			c.findProposer().machine.slowdown = 3
		}
		since = c.now
		c.runFor(3 * time.Second)
		return since
	})
}
