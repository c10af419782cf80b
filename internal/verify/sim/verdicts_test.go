package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestWrongSignatureChecksAboveTheBudget(t *testing.T) {
	runSeeds(t, 40, SeedOptions{Family: "verdicts", MinNodes: 5, MaxNodes: 30})
}

func runScenarioAboveTheBudget(t *testing.T, seedCount uint64, nodeCount int, scenario func(*testing.T, *Cluster)) {
	t.Helper()
	parameters := chain.DefaultParameters()
	parameters.SignatureBudget = 100
	runScenarioWithParameters(t, seedCount, nodeCount, parameters, func(t *testing.T, c *Cluster) {
		c.setLoad(1000)
		c.runFor(2 * time.Second)
		scenario(t, c)
	})
}

// measureVerifiedShare runs the network, and returns the largest share of the signatures that a node outside excluded verified itself.
func (c *Cluster) measureVerifiedShare(duration time.Duration, excluded ...*node) (share float64) {
	earlier := map[*node][2]uint64{}
	for _, n := range c.nodes {
		earlier[n] = [2]uint64{n.status.Counters.VerifiedSignatures, n.status.Counters.CoveredSignatures}
	}
	c.runFor(duration)
	for _, n := range c.nodes {
		if n.isRunning() && !slices.Contains(excluded, n) {
			verified, covered := n.status.Counters.VerifiedSignatures-earlier[n][0], n.status.Counters.CoveredSignatures-earlier[n][1]
			share = max(share, float64(verified)/float64(verified+covered))
		}
	}
	return share
}

func TestModeSwitchesBothWaysWhileTwoMachinesAcceptForgeries(t *testing.T) {
	runScenarioAboveTheBudget(t, 2, 18, func(t *testing.T, c *Cluster) {
		for _, n := range c.nodes[:2] {
			n.switchRelease(faultyHardware)
		}
		c.repeat(forgeryInterval, c.sendForgery)
		for _, mode := range []chain.Verification{chain.VerifyAll, chain.VerifyBudgeted} {
			for _, n := range c.nodes[2:] {
				n.verifyMode = mode
				n.switchRelease(n.release)
				c.runFor(400 * time.Millisecond)
			}
			c.runFor(3 * time.Second)
			share := c.measureVerifiedShare(time.Second, c.nodes[:2]...)
			require.Equal(t, mode == chain.VerifyAll, share == 1, "with mode %s, a node verifies a share of %g", mode, share)
		}
	})
}

func TestEachBuildDividesItsSignaturesDuringARollout(t *testing.T) {
	runScenarioAboveTheBudget(t, 2, 30, func(t *testing.T, c *Cluster) {
		const maxShare = 0.4
		require.Less(t, c.measureVerifiedShare(2*time.Second), maxShare)
		startedAt := c.now
		for wave := range slices.Chunk(c.nodes, 5) {
			for _, n := range wave {
				n.buildNumber++
				n.switchRelease(correctRelease)
			}
			c.runUntilRecovered(5 * time.Second)
			if wave[0] == c.nodes[10] {
				c.runFor(time.Second)
				require.Less(t, c.measureVerifiedShare(2*time.Second), maxShare, "with half of the roster on each build")
			}
		}
		c.finishLoad(5 * time.Second)
		c.checkPromisedLatency(startedAt)
	})
}

func TestLoneCanaryVerifiesEverythingAndTheOthersNoMore(t *testing.T) {
	runScenarioAboveTheBudget(t, 2, 30, func(t *testing.T, c *Cluster) {
		canary := c.findProposer()
		canary.buildNumber++
		canary.switchRelease(correctRelease)
		c.runUntilRecovered(5 * time.Second)
		c.runFor(3 * time.Second)
		require.NotZero(t, canary.status.Counters.VerifiedSignatures)
		require.Zero(t, canary.status.Counters.CoveredSignatures)
		require.Less(t, c.measureVerifiedShare(2*time.Second, canary), 0.4)
	})
}

func TestVerdictsContinueWithAFifthPaused(t *testing.T) {
	runScenarioAboveTheBudget(t, 3, 30, func(t *testing.T, c *Cluster) {
		pausedAt := c.now
		c.pauseNodes(6)
		require.Less(t, c.measureVerifiedShare(3*time.Second), 0.5)
		c.finishLoad(5 * time.Second)
		c.checkPromisedLatency(pausedAt)
	})
}

// This is outside the fault model. The checker still requires one chain.
func TestForgeryWithThreeWrongVerdictsIsReportedAndNeverUndone(t *testing.T) {
	runScenarioAboveTheBudget(t, 4, 12, func(t *testing.T, c *Cluster) {
		c.checker.toleratesForgeries = true
		for _, n := range c.listNodesOfMachines(4) {
			n.switchRelease(faultyHardware)
		}
		c.runUntilRecovered(5 * time.Second)
		c.repeat(forgeryInterval, c.sendForgery)
		c.runUntil(20*time.Second, func() error {
			reporters := c.drawNodes(len(c.nodes), func(n *node) bool { return len(n.status.Forgeries) > 0 })
			if len(reporters) < 4 || !slices.ContainsFunc(c.checker.accepted, hasForgery) {
				return fmt.Errorf("%d nodes report a forgery", len(reporters))
			}
			return nil
		})
		for range 3 {
			for _, n := range c.nodes {
				n.switchRelease(n.release)
			}
			c.runFor(time.Second)
		}
	})
}
