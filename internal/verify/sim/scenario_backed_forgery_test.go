package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
)

// Two of seven machines back a forgery and are repaired, and a third loses its disk. The six that have their keys are a quorum.
func TestChainContinuesAfterTwoMachinesBackAForgeryAndADiskIsLost(t *testing.T) {
	runScenario(t, 1, 7, func(t *testing.T, c *Cluster) {
		faulty, wiped := c.nodes[:2], c.nodes[2]
		for _, n := range faulty {
			n.switchRelease(faultyHardware)
		}
		c.runUntilRecovered(5 * time.Second)
		c.runInMilliseconds(t, func() bool { return c.findProposer() == faulty[0] || c.findProposer() == faulty[1] })
		c.runFor(500 * time.Millisecond)
		wiped.crash()
		for range 10 {
			c.sendForgery()
			c.runFor(100 * time.Millisecond)
		}
		wiped.restartWiped()
		for _, n := range faulty {
			n.rollBackRelease()
		}
		c.setLoad(1)
		c.runFor(5 * time.Second)
		stallHeight := c.checker.acknowledgedHeight
		c.runFor(2 * c.genesis.Parameters.EvictionTimeout())
		require.NoError(t, c.checker.violation)
		var violation error
		if c.checker.acknowledgedHeight == stallHeight {
			violation = fmt.Errorf("the chain stays at height %d, expected a greater height", stallHeight)
		}
		knownissue.ExpectFailure(t, "backed-forgery-beside-lost-key", violation)

		for _, n := range faulty {
			n.buildNumber++
			n.switchRelease(correctRelease)
		}
		c.runFor(10 * time.Second)
		require.Greater(t, c.checker.acknowledgedHeight, stallHeight, "after a restart on another build")
	})
}
