package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/step"
)

func delayLinks(nodes []*node, delay time.Duration) {
	for _, n := range nodes {
		n.degradation.delay = delay
	}
}

func (c *Cluster) requireLiveCount(t *testing.T, expected int) {
	t.Helper()
	for _, n := range c.nodes {
		require.Equal(t, expected, n.status.LiveCount, n.name)
	}
}

func TestSlowFifthIsAvoidedButKeepsUpAndStaysInTheRoster(t *testing.T) {
	t.Parallel()
	config := newReferenceConfig(1, 15)
	config.parameters.EvictionTimeoutMs = 3000
	c, err := newCluster(config)
	require.NoError(t, err)
	c.startLoad(100, time.Second)
	slow := c.listBestRanked(3)
	delayLinks(slow, 200*time.Millisecond)
	c.runFor(8 * time.Second)
	c.requireLiveCount(t, 12)
	for _, n := range slow {
		require.Equal(t, engine.Lagging, n.status.Health, n.name)
		require.Equal(t, 15, n.status.RosterSize)
		require.Less(t, len(c.checker.accepted)-int(n.status.DurableHeight), 20, n.name)
	}
	c.endDegradations()
	c.runFor(time.Second)
	c.requireLiveCount(t, 15)
	require.NoError(t, c.findLateTransfer(t, 0))
}

func TestLossyFifthIsAvoidedUntilItsLossEnds(t *testing.T) {
	t.Parallel()
	c := startOnReferenceMachines(t, 1, 1)
	lossy := c.listBestRanked(3)
	for _, n := range lossy {
		n.degradation.loss = 0.25
	}
	c.runFor(4 * time.Second)
	for _, n := range c.nodes {
		isLossy := slices.Contains(lossy, n)
		require.Equal(t, isLossy, n.status.IsBusy, n.name)
		require.True(t, isLossy || n.status.LiveCount == 12, "%s counts %d live validators", n.name, n.status.LiveCount)
	}
	c.endDegradations()
	c.runFor(3 * time.Second)
	c.requireLiveCount(t, 15)
	require.NoError(t, c.findLateTransfer(t, 0))
}

func TestDegradedValidatorsCountOnceTheQuorumNeedsThem(t *testing.T) {
	t.Parallel()
	c := startOnReferenceMachines(t, 1, 1)
	delayLinks(c.nodes[:2], 200*time.Millisecond)
	c.runFor(2 * time.Second)
	c.requireLiveCount(t, 13)
	for _, n := range c.nodes[2:7] {
		n.crash()
	}
	c.requireProgress(20, 15*time.Second)
	require.NoError(t, c.checker.violation)
}

func TestNobodyIsAvoidedIfAllLinksOrAWholeSiteAreSlow(t *testing.T) {
	t.Parallel()
	c := startOnReferenceMachines(t, 1, 1)
	delayLinks(c.nodes, 100*time.Millisecond)
	c.runFor(5 * time.Second)
	c.requireLiveCount(t, 15)

	config := newReferenceConfig(1, 6)
	config.sites = []int{0, 1, 0, 0, 0, 0}
	c, err := newCluster(config)
	require.NoError(t, err)
	delayLinks(c.nodes[1:2], 200*time.Millisecond)
	c.startLoad(100, 5*time.Second)
	c.requireLiveCount(t, 6)
}

// After half of the heartbeat counter's range, each side takes the other's counters for older than those that it knows.
func TestHealAfterHalfAWrapOfTheHeartbeatsKeepsP3(t *testing.T) {
	t.Parallel()
	c, err := newCluster(newReferenceConfig(1, 9))
	require.NoError(t, err)
	c.startLoad(0, time.Second)
	c.partitionSites()
	c.runFor(5 * time.Minute)
	c.heal()
	healedAt := c.now
	c.setLoad(100)
	c.runFor(3 * time.Second)
	c.requireLiveCount(t, 9)
	require.NoError(t, c.findLateTransfer(t, healedAt))
}

// With staggered rounds, a suspicion takes longer than Timing.ShutdownNotice.
func TestPeersRouteAroundARestartBatchBeforeItStops(t *testing.T) {
	t.Parallel()
	c, err := newCluster(newReferenceConfig(1, 120))
	require.NoError(t, err)
	c.startLoad(200, 2*time.Second)
	endUpgrade := c.upgradeInBatches()
	c.runFor(step.DefaultTiming().ShutdownNotice - superviseInterval)
	stopping := slices.DeleteFunc(slices.Clone(c.nodes), (*node).isServing)
	require.Len(t, stopping, 9)
	for _, n := range c.nodes {
		require.Equal(t, len(c.nodes)-len(stopping), n.engine.GetStatus(n.readClock()).LiveCount, n.name)
	}
	endUpgrade()
	c.runFor(idleDelay)
	c.requireLiveCount(t, len(c.nodes))
	require.NoError(t, c.findLateTransfer(t, 0))
}
