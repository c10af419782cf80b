package sim

import (
	"cmp"
	"flag"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

// These tests hold the waits of minutes and hours that would be too slow on real processes.

var scenarioSeedCount = flag.Uint64("scenario-seeds", 0, "seeds of each scenario, instead of its default")

// runScenario runs scenario on a serving network under load, once for each of seedCount seeds.
func runScenario(t *testing.T, seedCount uint64, nodeCount int, scenario func(*testing.T, *Cluster)) {
	t.Helper()
	runScenarioWithParameters(t, seedCount, nodeCount, chain.DefaultParameters(), scenario)
}

func runScenarioWithParameters(t *testing.T, seedCount uint64, nodeCount int, parameters chain.Parameters, scenario func(*testing.T, *Cluster)) {
	t.Helper()
	t.Parallel()
	for index := range cmp.Or(*scenarioSeedCount, seedCount) {
		t.Run(fmt.Sprintf("seed=%d", index+1), func(t *testing.T) {
			t.Parallel()
			c, err := NewCluster(index+1, nodeCount, parameters)
			require.NoError(t, err)
			defer func() { assert.NoError(t, c.checker.violation, c.describeState()) }()
			c.setLoad(chaosLoad)
			c.runUntilRecovered(5 * time.Second)
			scenario(t, c)
		})
	}
}

func findCase(name string) Case {
	cases := ListCases()
	return cases[slices.IndexFunc(cases, func(candidate Case) bool { return candidate.Name == name })]
}

func TestSameSeedGivesTheSameRun(t *testing.T) {
	measure := func() Measurement {
		measurement, err := Measure(7, findCase("paused-unsuspected-rivals"), 20, 200, chain.DefaultParameters())
		if err != nil {
			t.Fatal(err)
		}
		return measurement
	}
	if first, second := measure(), measure(); !reflect.DeepEqual(first, second) || first.TransferMs.Max == 0 {
		t.Errorf("two runs gave %+v and %+v", first, second)
	}
}

func TestP3WithAFifthPausedAndUnsuspected(t *testing.T) {
	measurement, err := Measure(1, findCase("paused-unsuspected"), 60, 100, chain.DefaultParameters())
	if err != nil || measurement.Pending > 0 || measurement.TransferMs.Max > 2000 {
		t.Errorf("got %+v, error %v, expected every transfer within 2000 ms", measurement, err)
	}
}

func TestPausedProposerLeavesSlackUnderP3(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		measurement, err := Measure(seed, findCase("paused-proposer"), 150, 300, chain.DefaultParameters())
		if err != nil || measurement.Pending > 0 || measurement.TransferMs.Max > 1250 {
			t.Errorf("seed %d: %+v, error %v, expected every transfer within 1250 ms", seed, measurement, err)
		}
	}
}

// Each racer's block holds every transfer, but within a site only the first travels whole.
func TestRacingProposersCostFewBytesAndDatagrams(t *testing.T) {
	t.Parallel()
	measure := func(proposerCount int) Measurement {
		parameters := chain.DefaultParameters()
		parameters.Proposers = proposerCount
		measurement, err := Measure(1, findCase("healthy"), 30, 3000, parameters)
		require.NoError(t, err)
		return measurement
	}
	single, racing := measure(1), measure(siteCount)
	assert.LessOrEqual(t, racing.ByteRate, 2*single.ByteRate)
	assert.LessOrEqual(t, racing.DatagramRate, 380.0)
}

func TestResumedNodeStaysSuspectedUntilItHasCaughtUp(t *testing.T) {
	runScenario(t, 3, 30, func(t *testing.T, c *Cluster) {
		target, observer := c.nodes[0], c.nodes[1]
		target.paused = true
		c.runFor(2 * time.Second)
		missedHeight := observer.status.DurableHeight
		target.resume()
		for observer.engine.GetStatus(observer.readClock()).LiveCount < len(c.nodes) && c.now < time.Minute {
			c.runFor(time.Millisecond)
		}
		if missed := c.checker.blocks[c.checker.accepted[missedHeight-1].ID]; !missed.holders[target] || c.now >= time.Minute {
			t.Errorf("at %s the resumed node holds block %d: %t, expected it to count as live only after that", c.now, missedHeight, missed.holders[target])
		}
	})
}

// Above 110 validators, a burst of rounds cannot hear a quorum one by one.
func TestSampledEvidenceUnderChaos(t *testing.T) {
	runSeeds(t, 4, SeedOptions{Family: DefaultFamily, MinNodes: 150, MaxNodes: 200})
}

func TestCutOffNodeStaysUnderItsCapsIsEvictedAndRejoins(t *testing.T) {
	runScenario(t, 1, 5, func(t *testing.T, c *Cluster) {
		c.setLoad(1)
		isolated := c.nodes[0]
		isolated.side = 1
		c.runFor(10 * time.Minute) // The checker enforces the query rate throughout.
		if status := isolated.status; status.Health != engine.Stalled || status.OpenRounds > 64 || c.nodes[1].status.RosterSize != 4 {
			t.Fatalf("the isolated node is %s with %d open rounds, and the roster has %d members", status.Health, status.OpenRounds, c.nodes[1].status.RosterSize)
		}
		c.heal()
		c.runFor(time.Second)
		c.runUntilRecovered(10 * time.Second)
	})
}

func TestNetworkResumesAfterAStallBeyondEveryTimeout(t *testing.T) {
	runScenario(t, 1, 6, func(t *testing.T, c *Cluster) {
		for i, n := range c.nodes {
			n.side = i % 2
		}
		c.runFor(time.Second)
		stalledHeight := c.checker.acknowledgedHeight
		c.runFor(3 * time.Minute)
		// The side without the proposer may lose its quorum before a backup proposes.
		undecidedCount := max(c.nodes[0].status.UndecidedBlocks, c.nodes[1].status.UndecidedBlocks)
		if c.checker.acknowledgedHeight != stalledHeight || undecidedCount == 0 {
			t.Fatalf("the height moved from %d to %d, with %d blocks undecided", stalledHeight, c.checker.acknowledgedHeight, undecidedCount)
		}
		c.heal()
		c.runUntilRecovered(3 * time.Second)
		if size := c.checker.getRoster().GetSize(c.checker.acknowledgedHeight + 100); size != 6 {
			t.Errorf("the roster has %d members after the stall, expected nobody evicted", size)
		}
	})
}

// Each site has its own child of the last accepted block, and every round after healing is a tie.
func TestThreeEqualSidesResumeSoonAfterHealing(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1163, 1255, 1475} {
		c, err := NewCluster(seed, 2*siteCount, chain.DefaultParameters())
		if err != nil {
			t.Fatal(err)
		}
		c.setLoad(100)
		c.runUntilRecovered(5 * time.Second)
		c.runFor(time.Duration(seed*7919%200) * time.Millisecond)
		for _, n := range c.nodes {
			n.side = n.site
		}
		c.runFor(8 * time.Second)
		c.heal()
		if c.runUntilRecovered(3 * time.Second); c.checker.violation != nil {
			t.Errorf("seed %d: %v", seed, c.checker.violation)
		}
	}
}

// requireReadiness fails the run as soon as a node does not serve or vote.
func (c *Cluster) requireReadiness() {
	c.repeat(superviseInterval, func() {
		if err := c.findUnrecovered(-1); err != nil {
			c.checker.fail("in a healthy network: %w", err)
		}
	})
}

func TestNodesStayReadyAfterTheirStart(t *testing.T) {
	runScenario(t, 100, 4, func(_ *testing.T, c *Cluster) {
		c.finishLoad(2 * time.Second)
		c.requireReadiness()
		c.runFor(3 * time.Second)
	})
}

func TestNodesStayReadyThroughAnIdleHour(t *testing.T) {
	runScenario(t, 1, 4, func(_ *testing.T, c *Cluster) {
		c.finishLoad(2 * time.Second)
		c.requireReadiness()
		c.runFor(time.Hour)
		idleUntil := c.now
		c.sendTransfer()
		c.finishLoad(500 * time.Millisecond)
		c.checkPromisedLatency(idleUntil)
	})
}

func TestOldDiskIsFoundInARosterWithoutSlack(t *testing.T) {
	runScenario(t, 10, 3, func(t *testing.T, c *Cluster) {
		target := c.nodes[0]
		oldDisk := target.disk.clone()
		oldID := oldDisk.id
		c.runFor(time.Second)
		target.crash()
		target.restoreUndetected(oldDisk)
		target.start()
		c.runUntilRecovered(15 * time.Second)
		if target.disk.id == oldID {
			t.Error("the node votes again under the key of its old disk")
		}
	})
}

func TestGrowFromOneValidatorAndReplaceIt(t *testing.T) {
	runScenario(t, 5, 1, func(t *testing.T, c *Cluster) {
		for range 7 {
			c.createNode().start()
		}
		c.runUntilRecovered(time.Minute)
		for _, n := range c.nodes[:5] {
			n.mustDrain = true
			n.engine.BeginDrain(n.readClock())
		}
		c.runFor(superviseInterval)
		c.runUntilRecovered(time.Minute)
		c.finishLoad(2 * time.Second)
		if c.checkPromisedLatency(0); c.nodes[7].status.RosterSize != 3 {
			t.Errorf("the roster has %d members, expected 3", c.nodes[7].status.RosterSize)
		}
	})
}

func TestDrainOfAWipedNodeRemovesItsPreviousKey(t *testing.T) {
	runScenario(t, 5, 5, func(_ *testing.T, c *Cluster) {
		wiped := c.nodes[0]
		wiped.crash()
		*wiped.disk = disk{id: wiped.disk.id}
		wiped.replaceKey()
		wiped.mustDrain = true
		wiped.start()
		c.runUntil(c.genesis.Parameters.EvictionTimeout()/2, func() error {
			if size := c.nodes[1].status.RosterSize; !wiped.hasLeft || size != 4 {
				return fmt.Errorf("the roster has %d members, and hasLeft is %t", size, wiped.hasLeft)
			}
			return nil
		})
	})
}

func TestBacklogOfAStallDoesNotDelayNewTransfers(t *testing.T) {
	runScenario(t, 1, 20, func(_ *testing.T, c *Cluster) {
		for i, n := range c.nodes {
			n.side = i % 2
		}
		c.runFor(superviseInterval)
		for range 80_000 {
			c.sendTransfer()
		}
		c.setLoad(0)
		c.runFor(5 * time.Second)
		c.heal()
		c.runFor(500 * time.Millisecond)
		healedAt := c.now
		c.setLoad(1000)
		c.runFor(2 * time.Second)
		c.finishLoad(20 * time.Second)
		c.checkPromisedLatency(healedAt)
	})
}

// measureDetection returns the share of false suspects at 1% loss under load, and then how long it
// takes until 90% of the running nodes suspect as many peers as have been paused.
func measureDetection(c *Cluster) (falseShare float64, detectionTime time.Duration) {
	const sampleCount = 20
	nodeCount := len(c.nodes)
	c.network.loss = 0.01
	for range sampleCount {
		c.runFor(superviseInterval)
		for _, n := range c.nodes {
			falseShare += float64(nodeCount-n.status.LiveCount) / float64(sampleCount*nodeCount*nodeCount)
		}
	}
	pausedAt, runningCount := c.now, nodeCount-nodeCount/stoppedDivisor
	c.pauseNodes(nodeCount - runningCount)
	c.runUntil(promisedLatency, func() error {
		informed := c.drawNodes(nodeCount, func(n *node) bool {
			return n.isRunning() && n.engine.GetStatus(n.readClock()).LiveCount <= runningCount
		})
		if 10*len(informed) < 9*runningCount {
			return fmt.Errorf("%d of %d nodes know of the pause", len(informed), runningCount)
		}
		return nil
	})
	return falseShare, c.now - pausedAt
}

var detectionNodeCount = flag.Int("detection-nodes", 150, "validators in TestFailureDetection")

func TestFailureDetection(t *testing.T) {
	runScenario(t, 1, *detectionNodeCount, func(t *testing.T, c *Cluster) {
		falseShare, detectionTime := measureDetection(c)
		t.Logf("%.3f%% false suspects; 90%% of the nodes knew after %s", 100*falseShare, detectionTime)
		if falseShare >= 0.01 || detectionTime > 700*time.Millisecond {
			t.Error("expected under 1% and at most 700ms")
		}
	})
}

func TestP3AppliesAgainOnceLostMembersAreEvicted(t *testing.T) {
	runScenario(t, 1, 6, func(t *testing.T, c *Cluster) {
		c.setLoad(1)
		for _, n := range c.nodes[:2] {
			n.crash()
		}
		if c.countStoppable() != -1 || c.findOverdueEviction() == nil {
			t.Fatalf("with 2 of 6 members stopped, %d more may stop and no eviction is overdue", c.countStoppable())
		}
		c.runUntil(2*c.genesis.Parameters.EvictionTimeout(), c.findOverdueEviction)
		if count := c.countStoppable(); count != 0 {
			t.Errorf("%d more members may stop after the evictions, expected 0", count)
		}
	})
}

// The blocks of one site arrive after their height is decided, so no other proposer sees their transfers.
func TestLateRacingProposerDoesNotStarveItsSite(t *testing.T) {
	parameters := chain.DefaultParameters()
	parameters.Proposers = siteCount
	runScenarioWithParameters(t, 3, 3*siteCount, parameters, func(_ *testing.T, c *Cluster) {
		c.repeat(10*time.Millisecond, func() {
			for _, n := range c.nodes {
				if n.site == 0 {
					n.linkFreeAt = c.now + 600*time.Millisecond
				}
			}
		})
		c.setLoad(300)
		c.runFor(5 * time.Second)
		c.finishLoad(20 * time.Second)
		c.checkPromisedLatency(0)
	})
}
