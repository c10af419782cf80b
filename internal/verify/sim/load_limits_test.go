package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/knownissue"
)

// Each test here compares a case with its control on the same seed. Slow machines lower the rates, and thus the tests' CPU time.

// loadLimitSeedCount bounds the search for a seed that shows a known issue.
const loadLimitSeedCount = 30

func runInBothVerifyModes(t *testing.T, name string, run func(*testing.T, chain.Verification)) {
	for _, mode := range []chain.Verification{chain.VerifyAll, chain.VerifyBudgeted} {
		t.Run(fmt.Sprintf("%s/verify=%s", name, mode), func(t *testing.T) {
			t.Parallel()
			run(t, mode)
		})
	}
}

// newZipfCluster returns a network with Zipf senders, on machines that take costScale times as long as the reference ones.
func newZipfCluster(t *testing.T, seed uint64, mode chain.Verification, nodeCount, validatorsPerMachine int, costScale float64) *Cluster {
	t.Helper()
	config := newReferenceConfig(seed, nodeCount)
	config.hasZipfAccounts, config.verifyMode = true, mode
	config.hardware.ValidatorsPerMachine, config.hardware.CostScale = validatorsPerMachine, costScale
	c, err := newCluster(config)
	require.NoError(t, err)
	return c
}

// measureGoodput offers rate for duration, and returns the answers a second until the last one.
func (c *Cluster) measureGoodput(t *testing.T, rate float64, duration time.Duration) float64 {
	t.Helper()
	c.startLoad(1000, time.Second)
	first := c.takeSample()
	c.setLoad(rate)
	c.runFor(duration)
	c.finishLoad(time.Minute)
	require.NoError(t, c.checker.violation)
	return c.summarizeInterval(&first, new(c.takeSample())).AnswerRate
}

func TestOverloadKeepsTheGoodput(t *testing.T) {
	const carriedRate, overloadRate, minGoodputShare = 4500, 9000, 0.9
	runInBothVerifyModes(t, "double load", func(t *testing.T, mode chain.Verification) {
		knownissue.ExpectFailure(t, "overload-lowers-goodput", findViolatingSeed(loadLimitSeedCount, func(seed uint64) error {
			measureGoodput := func(rate float64) float64 {
				return newZipfCluster(t, seed, mode, 12, 4, 2).measureGoodput(t, rate, 8*time.Second)
			}
			if carried, overloaded := measureGoodput(carriedRate), measureGoodput(overloadRate); overloaded < minGoodputShare*carried {
				return fmt.Errorf("the goodput is %.0f/s of %d/s offered, and %.0f/s of %d/s", overloaded, overloadRate, carried, carriedRate)
			}
			return nil
		}))
	})
}

// expectLateOnlyWithFault expects a seed on which scenario misses P3 with its fault, and keeps P3 without it.
func expectLateOnlyWithFault(t *testing.T, mode chain.Verification, scenario func(c *Cluster, hasFault bool) (since time.Duration)) {
	t.Helper()
	knownissue.ExpectFailure(t, "late-on-saturated-cores", findViolatingSeed(loadLimitSeedCount, func(seed uint64) error {
		findLateTransfer := func(hasFault bool) error {
			c := newZipfCluster(t, seed, mode, 24, 4, 2)
			return c.findLateTransfer(t, scenario(c, hasFault))
		}
		if violation := findLateTransfer(true); violation != nil && findLateTransfer(false) == nil {
			return violation
		}
		return nil
	}))
}

func TestP3NearCapacityAcrossARestart(t *testing.T) {
	for name, test := range map[string]struct {
		rate float64
		// applyFault returns at the time from which P3 must hold, for duration.
		applyFault func(*Cluster)
		duration   time.Duration
	}{
		"the proposer is upgraded":     {4500, func(c *Cluster) { c.findProposer().upgradeSlowly() }, idleDelay + time.Second},
		"the proposer's machine fails": {3700, func(c *Cluster) { c.failMachines(1, (*node).crash) }, 4 * time.Second},
		"all machines lose power": {2500, func(c *Cluster) {
			c.failMachines(len(c.machines), (*node).crash)
			c.runFor(3 * time.Second)
			c.endDegradations()
		}, 4 * time.Second},
	} {
		runInBothVerifyModes(t, name, func(t *testing.T, mode chain.Verification) {
			expectLateOnlyWithFault(t, mode, func(c *Cluster, hasFault bool) (since time.Duration) {
				if c.startLoad(test.rate, 2*time.Second); hasFault {
					test.applyFault(c)
				}
				since = c.now
				c.runFor(test.duration)
				return since
			})
		})
	}
}

// Release 4 runs chain.VerifyBudgeted by default.
func TestP3NearCapacityAcrossAnUpgradeFromVerdictsToSharedChecks(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "late-on-saturated-cores", findViolatingSeed(loadLimitSeedCount, func(seed uint64) error {
		findLateTransfer := func(isUpgraded bool) error {
			c := newZipfCluster(t, seed, chain.VerifyBudgeted, 12, 4, 2)
			if c.startLoad(4500, 2*time.Second); isUpgraded {
				for _, n := range c.nodes {
					n.verifyMode = chain.VerifyShared // It applies from the node's next start.
				}
				c.upgradeInBatches()
			}
			since := c.now
			c.runFor(idleDelay + 2*time.Second)
			return c.findLateTransfer(t, since)
		}
		if violation := findLateTransfer(true); violation != nil && findLateTransfer(false) == nil {
			return violation
		}
		return nil
	}))
}

func TestP3NearCapacityWithForgeriesOnLenientValidators(t *testing.T) {
	const lenientCount, forgeryCount, forgeryInterval = 5, 10, 500 * time.Millisecond
	runInBothVerifyModes(t, "a fifth", func(t *testing.T, mode chain.Verification) {
		expectLateOnlyWithFault(t, mode, func(c *Cluster, hasFault bool) (since time.Duration) {
			c.startLoad(0, time.Second)
			lenient := c.startLenientNodes(lenientCount)
			c.startLoad(3700, 2*time.Second)
			since = c.now
			for index := range forgeryCount {
				if n := lenient[index%lenientCount]; hasFault {
					payment := chain.Payment{From: uint32(manyAccountCount - 1 - index), Nonce: 500} // The load does not reach that nonce.
					_ = n.engine.Submit(n.readClock(), forgePayment(payment), 0)                     // A saturated validator may refuse it.
				}
				c.runFor(forgeryInterval)
			}
			return since
		})
	})
}

// The block interval of this seed is still 140 ms when the family measures the p99, 2 s after the backlog has drained.
func TestLatencyReturnsWithinTheSettlingTimeAfterABacklog(t *testing.T) {
	t.Parallel()
	violation := RunSeed(36, SeedOptions{Family: "overload", MinNodes: 3, MaxNodes: 30})
	if violation != nil {
		require.ErrorContains(t, violation, "ms after the overload and was")
	}
	knownissue.ExpectFailure(t, "block-interval-falls-slowly", violation)
}
