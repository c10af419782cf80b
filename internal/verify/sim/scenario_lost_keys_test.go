package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/knownissue"
)

// restartWiped restarts the node on an empty disk.
func (n *node) restartWiped() {
	n.crash()
	n.replaceDisk(&disk{id: n.disk.id})
	n.replaceKey()
	n.start()
}

// runUntilRosterChange returns the height from which the next accepted roster change applies.
func (c *Cluster) runUntilRosterChange(t *testing.T) (effectiveHeight uint64) {
	c.checker.onRosterChanged = func([]chain.RosterChange) {
		effectiveHeight, c.checker.onRosterChanged = uint64(len(c.checker.accepted))+c.genesis.Parameters.Depth, nil
	}
	c.runInMilliseconds(t, func() bool { return effectiveHeight > 0 })
	return effectiveHeight
}

// runInMilliseconds stops within a millisecond of isDone becoming true.
func (c *Cluster) runInMilliseconds(t *testing.T, isDone func() bool) {
	for deadline := c.now + time.Minute; !isDone(); c.runFor(time.Millisecond) {
		require.NoError(t, c.checker.violation)
		require.Less(t, c.now, deadline)
	}
}

// findStallBelow runs for twice the eviction timeout, and returns an error unless n has then passed height.
// A stall with another cause than a missing quorum fails the test.
func (c *Cluster) findStallBelow(t *testing.T, n *node, height uint64) error {
	c.setLoad(1)
	if c.runFor(2 * c.genesis.Parameters.EvictionTimeout()); n.status.DurableHeight <= height {
		require.Contains(t, n.status.Reason, "ready to vote, and a quorum is")
		return fmt.Errorf("%s is %s at height %d (%s), expected a height above %d", n.name, n.status.Health, n.status.DurableHeight, n.status.Reason, height)
	}
	return nil
}

func TestChainSurvivesADiskLossDuringADrain(t *testing.T) {
	for _, proposerCount := range []int{1, 3} {
		t.Run(fmt.Sprint("proposers=", proposerCount), func(t *testing.T) {
			parameters := chain.DefaultParameters()
			parameters.Proposers = proposerCount
			runScenarioWithParameters(t, 8, 3, parameters, func(t *testing.T, c *Cluster) {
				wiped, drained := c.nodes[c.random.IntN(2)], c.nodes[2]
				drained.drain()
				lossHeight := c.runUntilRosterChange(t) - 4 - c.random.Uint64N(parameters.Depth-3)
				c.runInMilliseconds(t, func() bool { return uint64(len(c.checker.accepted)) >= lossHeight })
				wiped.crash()
				c.runFor(c.drawDuration(0, 8*time.Second))
				wiped.restartWiped()
				for range c.random.IntN(5) {
					c.runFor(c.drawDuration(0, 3*time.Second))
					if c.drawChance(0.5) {
						c.drawPartition()
					} else {
						restartNodes(c.nodes[c.random.IntN(3):][:1])
					}
				}
				c.heal()
				c.runUntilRecovered(30 * time.Second)
				require.True(t, drained.hasLeft)
			})
		})
	}
}

// The replaced key still runs, so all three pairs of voters can decide.
func TestSpareVotesBesideARunningDuplicateDoNotFork(t *testing.T) {
	runScenario(t, 8, 3, func(t *testing.T, c *Cluster) {
		c.nodes[2].drain()
		effectiveHeight := c.runUntilRosterChange(t)
		c.nodes[1].side = 1
		duplicate := c.createNode()
		duplicate.name = c.nodes[1].name
		duplicate.start()
		c.runInMilliseconds(t, func() bool { return uint64(len(c.checker.accepted)) >= effectiveHeight })
		for range 20 {
			c.drawPartition()
			c.runFor(c.drawDuration(0, 2*time.Second))
		}
	})
}

func TestDrainedValidatorCastsNoVoteForAStoppedMember(t *testing.T) {
	runScenario(t, 1, 3, func(t *testing.T, c *Cluster) {
		c.nodes[2].drain()
		effectiveHeight := c.runUntilRosterChange(t)
		c.nodes[1].crash()
		c.runFor(20 * time.Second)
		require.Len(t, c.checker.accepted, int(effectiveHeight-1))
		c.nodes[1].start()
		c.runUntilRecovered(10 * time.Second)
	})
}

func TestChainSurvivesADiskLossDuringTheSecondValidatorsJoin(t *testing.T) {
	runScenario(t, 1, 1, func(t *testing.T, c *Cluster) {
		joiner := c.createNode()
		joiner.start()
		effectiveHeight := c.runUntilRosterChange(t)
		joiner.restartWiped()
		knownissue.ExpectFailure(t, "disk-loss-during-roster-change", c.findStallBelow(t, c.nodes[0], effectiveHeight))
	})
}

func TestChainSurvivesADiskLossAtTheLastHeightOfALostKey(t *testing.T) {
	runScenario(t, 1, 3, func(t *testing.T, c *Cluster) {
		c.nodes[1].restartWiped()
		lastHeight := c.runUntilRosterChange(t) - 1
		first, second := c.nodes[0], c.nodes[2]
		c.runInMilliseconds(t, func() bool { return uint64(len(c.checker.accepted)) >= lastHeight-3 })
		if c.findProposer() == second {
			first, second = second, first
		}
		// The second node accepts lastHeight on its own lock, and no peer hears of either.
		c.runInMilliseconds(t, func() bool { return second.disk.records[len(second.disk.records)-1].Height >= lastHeight })
		second.degradation.cannotSendTo = map[*node]bool{first: true, c.nodes[1]: true}
		c.runInMilliseconds(t, func() bool { return second.disk.acceptedHeight >= lastHeight })
		second.degradation = degradation{}
		second.restartWiped()
		knownissue.ExpectFailure(t, "disk-loss-during-roster-change", c.findStallBelow(t, first, lastHeight))
	})
}

// The quorum is four keys of five. One is lost, and the old disk's may not vote until the chain has advanced.
func TestChainSurvivesADiskLossWhileAnOldDiskAbstains(t *testing.T) {
	runScenario(t, 1, 5, func(t *testing.T, c *Cluster) {
		restored := c.nodes[0]
		oldDisk := restored.disk.clone()
		c.runFor(2 * time.Second)
		restored.crash()
		restored.restoreUndetected(oldDisk)
		restored.start()
		c.nodes[1].restartWiped()
		violation := c.findStallBelow(t, c.nodes[2], c.checker.acknowledgedHeight+c.genesis.Parameters.Depth)
		if violation != nil {
			require.Contains(t, restored.status.Reason, "remembers votes that this disk lacks")
		}
		knownissue.ExpectFailure(t, "disk-loss-during-roster-change", violation)
	})
}

func TestChainSurvivesASecondDiskLossOnceTheReplacementVotes(t *testing.T) {
	runScenario(t, 5, 3, func(t *testing.T, c *Cluster) {
		replaced := c.nodes[1]
		replaced.restartWiped()
		c.runInMilliseconds(t, func() bool { return replaced.engine.GetStatus(replaced.readClock()).Voting })
		c.nodes[2].restartWiped()
		c.runUntilRecovered(time.Minute)
	})
}

func TestDelayedJoinOfAWipedNodeDoesNotStopTheOnlyValidator(t *testing.T) {
	runScenario(t, 2, 1, func(_ *testing.T, c *Cluster) {
		member, joiner := c.nodes[0], c.createNode()
		join := chain.RosterChange{Kind: chain.Join, RequestHeight: c.checker.acknowledgedHeight, Validator: joiner.getValidator()}
		joiner.replaceKey()
		c.runFor(3 * time.Second)
		member.engine.SubmitChange(member.readClock(), join)
		c.runFor(time.Second)
		joiner.start()
		c.runUntilRecovered(20 * time.Second)
	})
}
