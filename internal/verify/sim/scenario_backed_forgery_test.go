package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
)

// Two machines back a forgery and are repaired, and a third loses its disk. Those that have their keys are a quorum.
func TestChainContinuesAfterTwoMachinesBackAForgeryAndADiskIsLost(t *testing.T) {
	runScenario(t, 1, 7, func(t *testing.T, c *Cluster) { require.NoError(t, c.findStallAfterBackedForgery(t)) })
}

// Of six, the two backers, the lost key and one undetected restore would be a quorum that has accepted the block.
func TestChainContinuesAfterTwoOfSixBackAForgeryAndADiskIsLost(t *testing.T) {
	runScenario(t, 1, 6, func(t *testing.T, c *Cluster) {
		knownissue.ExpectFailure(t, "backed-forgery-beside-lost-key", c.findStallAfterBackedForgery(t))
		stallHeight := c.checker.acknowledgedHeight
		for _, n := range c.nodes[:2] {
			n.buildNumber++
			n.switchRelease(correctRelease)
		}
		c.runFor(10 * time.Second)
		require.Greater(t, c.checker.acknowledgedHeight, stallHeight, "after a restart on another build")
	})
}

func (c *Cluster) findStallAfterBackedForgery(t *testing.T) error {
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
	if c.checker.acknowledgedHeight == stallHeight {
		return fmt.Errorf("the chain stays at height %d, expected a greater height", stallHeight)
	}
	return nil
}
