package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestWrongSignatureChecksInGroups(t *testing.T) {
	runSeeds(t, 24, SeedOptions{Family: "sharing", MinNodes: 12, MaxNodes: 36})
}

func TestWrongSignatureChecksInGroupsOfAChangingRoster(t *testing.T) {
	runSeeds(t, 12, SeedOptions{Family: "sharing", MinNodes: 12, MaxNodes: 26, RosterChanges: true})
}

// measureValidatorsPerCheck runs the network, and returns how many signatures of blocks the nodes took as valid for each one that they verified.
// The proposer's checks of forwarded transfers count as those of its blocks.
func (c *Cluster) measureValidatorsPerCheck(duration time.Duration) float64 {
	sumCounters := func() (verified, shared uint64) {
		for _, n := range c.nodes {
			verified, shared = verified+n.status.Counters.VerifiedSignatures, shared+n.status.Counters.SharedSignatures
		}
		return verified, shared
	}
	firstVerified, firstShared := sumCounters()
	c.runFor(duration)
	verified, shared := sumCounters()
	return 1 + float64(shared-firstShared)/float64(verified-firstVerified)
}

func TestOneCheckServesAtMostFourValidatorsAndASixthOfTheRoster(t *testing.T) {
	for _, row := range []struct {
		mode                                    chain.Verification
		nodeCount, perMachine, expectedPerCheck int
	}{
		{chain.VerifyShared, 60, 20, 4}, {chain.VerifyShared, 24, 4, 4}, {chain.VerifyShared, 18, 6, 3}, {chain.VerifyShared, 12, 4, 2},
		{chain.VerifyShared, 11, 4, 1}, {chain.VerifyShared, 24, 1, 1}, {chain.VerifyAll, 24, 4, 1}, {chain.VerifyBudgeted, 24, 4, 1},
	} {
		t.Run(fmt.Sprint(row), func(t *testing.T) {
			t.Parallel()
			c := newZipfCluster(t, 1, row.mode, row.nodeCount, row.perMachine, 0.25)
			c.startLoad(2000, time.Second)
			require.InEpsilon(t, row.expectedPerCheck, c.measureValidatorsPerCheck(2*time.Second), 0.12, "validators for each check")
			require.NoError(t, c.checker.violation)
		})
	}
}

func TestGroupsShrinkWithTheRoster(t *testing.T) {
	c := newZipfCluster(t, 1, chain.VerifyShared, 12, 4, 0.25)
	c.startLoad(2000, time.Second)
	require.Greater(t, c.measureValidatorsPerCheck(time.Second), 1.5)
	c.nodes[11].drain()
	c.runUntil(10*time.Second, func() error {
		if !c.nodes[11].hasLeft {
			return fmt.Errorf("%s has not left", c.nodes[11].name)
		}
		return nil
	})
	require.Equal(t, 1.0, c.measureValidatorsPerCheck(time.Second), "validators for each check")
	require.NoError(t, c.checker.violation)
}

func TestMemberThatStopsDuringACheckCostsOneTimeout(t *testing.T) {
	for name, stop := range map[string]func(*node){"paused": func(n *node) { n.paused = true }, "killed": (*node).crash} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newZipfCluster(t, 1, chain.VerifyShared, 24, 4, 0.25)
			c.startLoad(15_000, time.Second)
			var stopped *node
			c.runInMilliseconds(t, func() bool {
				for _, n := range c.nodes {
					if job := n.verifier.current; job != nil && job.Block != nil && n.machine != c.findProposer().machine {
						stopped = n
					}
				}
				return stopped != nil
			})
			stop(stopped)
			stoppedAt := c.now
			c.runFor(3 * time.Second)
			c.finishLoad(5 * time.Second)
			c.checkPromisedLatency(stoppedAt)
			require.NoError(t, c.checker.violation)
			var timeoutCount uint64
			for _, n := range c.nodes {
				require.LessOrEqual(t, n.status.Counters.SharingTimeouts, uint64(1), n.name)
				timeoutCount += n.status.Counters.SharingTimeouts
			}
			require.NotZero(t, timeoutCount)
		})
	}
}
