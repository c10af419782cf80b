package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// startJoinerWithSlowDisk returns a new node that can store no block for delay.
func (c *Cluster) startJoinerWithSlowDisk(delay time.Duration) *node {
	c.requireProgress(2*int(c.genesis.Parameters.Depth), 20*time.Second)
	joiner := c.createNode()
	joiner.diskFrozenUntil = c.now + delay
	joiner.start()
	return joiner
}

func TestRosterChangePassesWhileANewNodeCatchesUp(t *testing.T) {
	runScenario(t, 2, 20, func(t *testing.T, c *Cluster) {
		joiner := c.startJoinerWithSlowDisk(4 * time.Second)
		c.runFor(3900 * time.Millisecond)
		require.Equal(t, 21, c.nodes[0].status.RosterSize)
		require.False(t, joiner.status.Voting)
		c.runFor(1500 * time.Millisecond)
		require.True(t, joiner.status.Voting && joiner.status.ServesReads, "the joiner is %s: %s", joiner.status.Health, joiner.status.Reason)
	})
}

func TestNodeThatCannotCatchUpJoinsOnlyOnce(t *testing.T) {
	parameters := chain.DefaultParameters()
	parameters.EvictionTimeoutMs = 3000
	runScenarioWithParameters(t, 1, 20, parameters, func(t *testing.T, c *Cluster) {
		c.startJoinerWithSlowDisk(time.Hour)
		c.runFor(45 * time.Second)
		joinCount := 0
		for _, block := range c.checker.accepted {
			for _, change := range block.Changes {
				if change.Kind == chain.Join {
					joinCount++
				}
			}
		}
		require.Equal(t, 1, joinCount)
		require.Equal(t, 20, c.nodes[0].status.RosterSize)
	})
}

func TestDrainRemovesAnEarlyJoiner(t *testing.T) {
	runScenario(t, 2, 20, func(t *testing.T, c *Cluster) {
		joiner := c.startJoinerWithSlowDisk(time.Second)
		c.runFor(c.drawDuration(100*time.Millisecond, 600*time.Millisecond))
		joiner.drain()
		c.runFor(10 * time.Second)
		require.True(t, joiner.hasLeft)
		require.Equal(t, 20, c.nodes[0].status.RosterSize)
	})
}
