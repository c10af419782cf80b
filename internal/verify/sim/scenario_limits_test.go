package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/knownissue"
)

// Four of five nodes run, but the quorum is four keys, and the exposed one no longer counts. chaos.endFaults avoids this case.
func TestChainSurvivesAnOldDiskBesideAPausedFifth(t *testing.T) {
	runScenario(t, 1, 5, func(t *testing.T, c *Cluster) {
		restored, paused := c.nodes[0], c.nodes[1]
		oldDisk := restored.disk.clone()
		c.runFor(2 * time.Second)
		paused.paused = true
		restored.crash()
		restored.restoreUndetected(oldDisk)
		restored.start()
		violation := c.findStallBelow(t, c.nodes[2], c.checker.acknowledgedHeight+c.genesis.Parameters.Depth)
		knownissue.ExpectFailure(t, "lost-key-beside-stopped-fifth", violation)
		paused.resume()
		c.runUntilRecovered(recoveryTimeout)
	})
}

// In this seed, a racer on a saturated machine falls behind unless the race is suspended and the backlog is streamed.
func TestRacingProposersAnswerTheBacklogOfABurst(t *testing.T) {
	t.Parallel()
	require.NoError(t, RunSeed(400112, SeedOptions{Family: "overload", MinNodes: 3, MaxNodes: 9}))
}

// These are the longest and highest bursts that runOverload draws.
func TestRacingProposersAnswerTheBacklogOfLongBurstsInTime(t *testing.T) {
	t.Parallel()
	const backlogTimeout = 30 * time.Second
	for index := range cmp.Or(*scenarioSeedCount, 2) {
		seed := index + 1
		config := clusterConfig{seed: seed, nodeCount: 6, parameters: chain.DefaultParameters()}
		config.parameters.Proposers = siteCount
		configureOverload(&config, nil, SeedOptions{})
		c, err := newCluster(config)
		require.NoError(t, err)
		c.startLoad(1000, 4*time.Second)
		c.setLoad(20_000)
		c.runFor(8 * time.Second)
		c.setLoad(1000)
		endedAt := c.now
		c.runUntil(backlogTimeout, func() error { return c.findOpenRequest(endedAt) })
		require.NoError(t, c.checker.violation)
	}
}
