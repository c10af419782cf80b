package sim

import (
	"flag"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

var outageNodeCount = flag.Int("outage-nodes", 60, "validators in TestChainResumesAfterAStreamOutage")

// requireProgress fails the run unless blockCount more blocks are accepted within timeout.
func (c *Cluster) requireProgress(blockCount int, timeout time.Duration) {
	expectedHeight := len(c.checker.accepted) + blockCount
	c.runUntil(timeout, func() error {
		if height := len(c.checker.accepted); height < expectedHeight {
			return fmt.Errorf("the height is %d, expected %d; n0 is %s (%s)", height, expectedHeight, c.nodes[0].status.Health, c.nodes[0].status.Reason)
		}
		return nil
	})
}

// Each site's proposers keep building blocks that nobody else gets.
func TestChainResumesAfterAStreamOutage(t *testing.T) {
	for _, proposerCount := range []int{1, siteCount} {
		parameters := chain.DefaultParameters()
		parameters.Proposers = proposerCount
		t.Run("proposers="+strconv.Itoa(proposerCount), func(t *testing.T) {
			runScenarioWithParameters(t, 1, *outageNodeCount, parameters, func(_ *testing.T, c *Cluster) {
				c.network.dropsMessages = true
				c.runFor(10 * time.Second)
				c.heal()
				c.requireProgress(40, 20*time.Second)
			})
		})
	}
}

// The restored node was in the last quorum, and starts together with all nodes that were not.
func TestOldDiskDoesNotForkASmallRoster(t *testing.T) {
	for nodeCount := minRosterWithSlack; nodeCount <= 11; nodeCount++ {
		t.Run("nodes="+strconv.Itoa(nodeCount), func(t *testing.T) {
			runScenario(t, 2, nodeCount, func(_ *testing.T, c *Cluster) {
				// Whatever the engine takes for a quorum, it must not be satisfied with a bare majority of an odd roster.
				majority, restored := c.nodes[:nodeCount/2+1], c.nodes[0]
				for _, n := range c.nodes[len(majority):] {
					n.side = 1
				}
				c.runFor(300 * time.Millisecond)
				oldDisk := restored.disk.clone()
				c.runFor(3 * time.Second)
				for _, n := range majority {
					n.crash()
				}
				c.runFor(time.Second)
				restored.restoreUndetected(oldDisk)
				c.heal()
				restored.start()
				c.runFor(10 * time.Second)
				for _, n := range majority {
					n.start()
				}
				c.runUntilRecovered(20 * time.Second)
			})
		})
	}
}

// A restart of the peers erases their memory of the restored node's votes.
func TestOldDiskAfterANetworkRestart(t *testing.T) {
	runScenario(t, 5, 12, func(_ *testing.T, c *Cluster) {
		oldDisk := c.nodes[0].disk.clone()
		c.runFor(3 * time.Second)
		for _, n := range c.nodes {
			n.crash()
		}
		c.runFor(time.Second) // Datagrams in flight carry the last sequence number.
		c.nodes[0].restoreUndetected(oldDisk)
		for _, n := range c.nodes {
			n.start()
		}
		c.runUntilRecovered(20 * time.Second)
	})
}

// One of three validators is stopped. A node requests its join and then loses its disk.
func TestJoinDoesNotRemoveTheQuorum(t *testing.T) {
	runScenario(t, 2, 3, func(_ *testing.T, c *Cluster) {
		c.nodes[2].crash()
		joiner := c.createNode()
		joiner.start()
		c.runUntil(10*time.Second, func() error {
			if !joiner.status.ServesReads {
				return fmt.Errorf("%s does not serve reads", joiner.name)
			}
			return nil
		})
		c.runFor(100 * time.Millisecond)
		joiner.crash()
		c.runFor(2 * time.Minute)
		c.requireProgress(1, 5*time.Second)
	})
}

func TestEvictedNodeDoesNotReportServing(t *testing.T) {
	runScenario(t, 1, 5, func(t *testing.T, c *Cluster) {
		c.setLoad(1)
		isolated := c.nodes[0]
		isolated.side = 1
		c.runFor(2 * c.genesis.Parameters.EvictionTimeout())
		require.Equal(t, 4, c.nodes[1].status.RosterSize)
		require.Equal(t, engine.Stalled, isolated.status.Health)
	})
}

func TestResumedNodeServesNoReadBelowAnAcknowledgedHeight(t *testing.T) {
	runScenario(t, 2, 12, func(t *testing.T, c *Cluster) {
		for _, pause := range []time.Duration{1600 * time.Millisecond, 10 * time.Second} {
			target := c.nodes[0]
			target.paused = true
			c.runFor(pause)
			floor := c.checker.acknowledgedHeight
			target.resume()
			for deadline := c.now + time.Minute; c.now < deadline && c.checker.violation == nil; c.runFor(time.Millisecond) {
				if status := target.engine.GetStatus(target.readClock()); status.ServesReads {
					require.GreaterOrEqual(t, status.DurableHeight, floor, "after a pause of %s", pause)
					break
				}
			}
			c.runUntilRecovered(time.Minute)
		}
	})
}

// Neither release has a quorum, so the chain stops at the first block on which they disagree.
func TestRollbackResumesAChainThatHalfOfTheNodesDispute(t *testing.T) {
	for name, faulty := range map[string]*release{
		"outcomes": {pay: refuseSomePayments}, "balances": {pay: payToWrongAccount}, "signatures": {acceptsForgeries: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 6, func(t *testing.T, c *Cluster) {
				c.repeat(forgeryInterval, c.sendForgery)
				disputing := c.drawNodes(3, (*node).isRunning)
				for _, n := range disputing {
					n.switchRelease(faulty)
				}
				c.runFor(5 * time.Second)
				stalledHeight := len(c.checker.accepted)
				if c.runFor(5 * time.Second); faulty.pay != nil {
					require.Error(t, c.findOpenRequest(c.now-5*time.Second), "the height went from %d to %d", stalledHeight, len(c.checker.accepted))
				}
				for _, n := range disputing {
					n.rollBackRelease()
					c.runFor(c.drawDuration(0, time.Second))
				}
				c.runUntilRecovered(10 * time.Second)
				c.finishLoad(2 * time.Second)
			})
		})
	}
}

func TestFaultyNodeDivergesUntilItIsRolledBack(t *testing.T) {
	runScenario(t, 5, 6, func(t *testing.T, c *Cluster) {
		faulty := c.findProposer()
		faulty.switchRelease(&release{pay: refuseSomePayments})
		c.runFor(5 * time.Second)
		require.Equal(t, engine.Diverged, faulty.status.Health)
		faulty.rollBackRelease()
		c.runUntilRecovered(10 * time.Second)
	})
}

func TestForgedTransfersDelayNobody(t *testing.T) {
	runScenario(t, 5, 6, func(_ *testing.T, c *Cluster) {
		c.nodes[c.random.IntN(len(c.nodes))].switchRelease(&release{acceptsForgeries: true})
		c.runUntilRecovered(5 * time.Second)
		c.sendForgery()
		c.requireProgress(30, 10*time.Second)
	})
}
