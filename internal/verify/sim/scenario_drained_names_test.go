package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestDrainedNodesRejoinWithinTheRateLimit(t *testing.T) { runDrainedNamesScenario(t, false) }

func TestDrainedNodesRejoinWithinTheRateLimitAfterARestart(t *testing.T) {
	runDrainedNamesScenario(t, true)
}

func runDrainedNamesScenario(t *testing.T, restartsMembers bool) {
	runScenario(t, 3, 8, func(t *testing.T, c *Cluster) {
		drained := c.nodes[4:]
		for _, n := range drained {
			n.drain()
		}
		c.runUntil(time.Minute, func() error {
			if slices.ContainsFunc(drained, func(n *node) bool { return !n.hasLeft }) {
				return errors.New("a node has not finished its drain")
			}
			return nil
		})
		if restartsMembers {
			restartNodes(c.nodes[:4])
		}
		var joinHeights []int
		c.checker.onRosterChanged = func(changes []chain.RosterChange) {
			joinHeights = append(joinHeights, slices.Repeat([]int{len(c.checker.accepted)}, len(changes))...)
		}
		for _, n := range drained {
			n.mustDrain, n.hasLeft = false, false
			n.start()
		}
		c.runUntilRecovered(time.Minute)
		require.Len(t, joinHeights, len(drained))
		for index := range len(drained) - 1 {
			require.GreaterOrEqual(t, joinHeights[index+1]-joinHeights[index], int(c.genesis.Parameters.Depth))
		}
	})
}
