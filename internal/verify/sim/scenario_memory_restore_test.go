package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

// buildMemorySnapshots returns copies of the nodes at the beginning of a scenario, by running its seed again.
func (c *Cluster) buildMemorySnapshots(t *testing.T) []*node {
	t.Helper()
	twin, err := NewCluster(c.seed, len(c.nodes), chain.DefaultParameters())
	require.NoError(t, err)
	twin.setLoad(chaosLoad)
	twin.runUntilRecovered(5 * time.Second)
	require.Equal(t, c.now, twin.now)
	return twin.nodes
}

// restoreWithMemory gives the node the disk and the engine of original, its twin in another cluster.
// Unless clockAdvances, its monotonic clock continues from the value that original's has.
func (n *node) restoreWithMemory(original *node, clockAdvances bool) {
	n.restoreUndetected(original.disk)
	// A restored owner may mark a second child. The checker still fails if both are accepted.
	clear(n.cluster.checker.ownedChildren)
	n.process = process{
		engine: original.engine, verifier: original.verifier, socket: original.socket, lastBatch: original.lastBatch, startClock: original.startClock,
		streamOpenAt: map[*node]time.Duration{}, streamArrivalAt: map[*node]time.Duration{},
	}
	if !clockAdvances {
		n.clockOrigin -= n.readClock() - original.readClock()
	}
	n.step()
	n.syncDisk()
	n.supervise()
}

// runMemoryRestoreScenario stops four of five validators, which alone hold the newest blocks. The fifth has heard
// some of their votes since the time at which the nodes in snapshots were frozen.
func runMemoryRestoreScenario(t *testing.T, seedCount uint64, scenario func(t *testing.T, c *Cluster, snapshots []*node)) {
	runScenario(t, seedCount, 5, func(t *testing.T, c *Cluster) {
		snapshots := c.buildMemorySnapshots(t)
		restored, witness := c.nodes[:4], c.nodes[4]
		c.requireProgress(10, 5*time.Second)
		witness.degradation.cannotHear = map[*node]bool{}
		for _, n := range restored {
			witness.degradation.cannotHear[n] = true
		}
		c.requireProgress(10, 10*time.Second)
		for _, n := range restored {
			n.crash()
		}
		c.runFor(5 * time.Second)
		witness.degradation.cannotHear = nil
		scenario(t, c, snapshots[:4])
	})
}

func TestQuorumRestoredWithMemoryDoesNotFork(t *testing.T) {
	for _, clockAdvances := range []bool{true, false} {
		for _, interval := range []time.Duration{0, time.Second} {
			t.Run(fmt.Sprintf("clockAdvances=%t,interval=%s", clockAdvances, interval), func(t *testing.T) {
				runMemoryRestoreScenario(t, 3, func(t *testing.T, c *Cluster, snapshots []*node) {
					for index, snapshot := range snapshots {
						c.nodes[index].restoreWithMemory(snapshot, clockAdvances)
						c.runFor(interval)
					}
					c.runFor(30 * time.Second)
					require.NoError(t, c.checker.violation)
					require.Contains(t, c.describeState(), "remembers votes that this disk lacks")
				})
			})
		}
	}
}

// requireRefutedOrStalledFork requires that n0 refutes the block that was answered at height. If its
// fork stalls below that, n0 must refute the answered block at its own height, report the stall, and confirm no answer.
func (c *Cluster) requireRefutedOrStalledFork(t *testing.T, height uint64) {
	n := c.nodes[0]
	c.checker.continuesAfterViolation = true
	for deadline := c.now + 30*time.Second; c.now < deadline && n.engine.GetState().Height < height; {
		c.runFor(time.Millisecond)
	}
	if forkHeight := n.engine.GetState().Height; forkHeight < height {
		height = forkHeight
		require.Equal(t, engine.Stalled, n.status.Health)
		require.False(t, n.status.IsConfirmed)
	}
	c.requireRefutedBlock(t, height, c.checker.accepted[height-1].ID)
}

// The quorum's next block races with the witness's receipts, and wins in some seeds.
func TestForkOfAQuorumRestoredWithMemoryAndClocksIsReported(t *testing.T) {
	var forkCount atomic.Int32
	t.Cleanup(func() { require.NotZero(t, forkCount.Load(), "no seed forks the chain") })
	runMemoryRestoreScenario(t, 8, func(t *testing.T, c *Cluster, snapshots []*node) {
		require.NoError(t, c.checker.violation)
		answered := c.checker.accepted[len(c.checker.accepted)-1]
		c.nodes[4].degradation.delay = 300 * time.Millisecond
		for index, snapshot := range snapshots {
			c.nodes[index].restoreWithMemory(snapshot, false)
		}
		c.runFor(5 * time.Second)
		if c.checker.violation != nil {
			require.ErrorContains(t, c.checker.violation, "where another node accepted")
			forkCount.Add(1)
			c.requireRefutedOrStalledFork(t, answered.Height)
			c.checker.violation = nil
		}
	})
}

func TestOneNodeRestoredWithMemoryVotesAgain(t *testing.T) {
	runScenario(t, 5, 5, func(t *testing.T, c *Cluster) {
		snapshots, index := c.buildMemorySnapshots(t), c.random.IntN(len(c.nodes))
		c.runFor(c.drawDuration(500*time.Millisecond, 8*time.Second))
		c.nodes[index].crash()
		c.nodes[index].restoreWithMemory(snapshots[index], c.random.IntN(2) == 0)
		c.requireProgress(40, 20*time.Second)
		c.requireVoting(20*time.Second, c.nodes...)
	})
}

// The quorum needs the resumed nodes, whose disk gates also wait for the fifth that stays paused.
func TestResumedNodeVotesSoonBesideAPausedFifth(t *testing.T) {
	for _, nodeCount := range []int{5, 10} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			runScenario(t, 5, nodeCount, func(t *testing.T, c *Cluster) {
				for _, n := range c.nodes[1:] {
					n.paused = true
				}
				c.runFor(c.drawDuration(1600*time.Millisecond, 6*time.Second))
				resumed := c.nodes[1 : nodeCount-nodeCount/5]
				for _, n := range resumed {
					n.resume()
				}
				c.runFor(time.Second)
				for _, n := range resumed {
					require.True(t, n.status.Voting, n.name)
				}
				c.requireProgress(1, time.Second)
			})
		})
	}
}

func TestResumedNodesKeepP3AlthoughALiveMemberCannotAnswerThem(t *testing.T) {
	runScenario(t, 3, 5, func(t *testing.T, c *Cluster) {
		c.nodes[4].degradation.cannotHear = map[*node]bool{c.nodes[0]: true, c.nodes[1]: true}
		c.nodes[0].paused, c.nodes[1].paused = true, true
		c.runFor(2 * time.Second)
		c.nodes[0].resume()
		c.nodes[1].resume()
		resumedAt := c.now
		c.startLoad(100, 3*time.Second)
		require.NoError(t, c.findLateTransfer(t, resumedAt))
	})
}
