package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/proposer"
)

func (c *Cluster) countDemotions() (count uint64) {
	for _, n := range c.nodes {
		count += n.status.Counters.Demotions
	}
	return count
}

// countTermsBySite runs for termCount terms, and counts the sites of the proposers in the middle of each.
func (c *Cluster) countTermsBySite(termCount int) (counts [siteCount]int) {
	termLength := int(proposer.GetTermLength(&c.genesis.Parameters))
	c.requireProgress(termLength+termLength/2-len(c.checker.accepted)%termLength, time.Minute)
	for range termCount {
		counts[c.findProposer().site]++
		c.requireProgress(termLength, time.Minute)
	}
	return counts
}

// The machine stops for 150 ms in every 400 ms, which its backups would count as a failure within a few seconds.
func TestProposerThatFallsBehindHandsOverBeforeItIsDemoted(t *testing.T) {
	runOnReferenceMachines(t, "stalls", 1, func(t *testing.T, c *Cluster) {
		c.runFor(2 * time.Second)
		slow := c.findProposer()
		for range 5 {
			slow.machine.busyUntil = slow.machine.getTime() + 150*time.Millisecond
			c.runFor(400 * time.Millisecond)
		}
		require.NotEqual(t, slow.name, c.findProposer().name)
		require.Zero(t, c.countDemotions())
	})
}

func TestTermsGoToTheCentralSite(t *testing.T) {
	t.Parallel()
	c := startOnReferenceMachines(t, 1, 1)
	require.Equal(t, [siteCount]int{0, 4, 0}, c.countTermsBySite(4))
}

func TestTermsAvoidBusyMachines(t *testing.T) {
	t.Parallel()
	c := startOnReferenceMachines(t, 1, 1)
	c.repeat(10*time.Millisecond, func() {
		for _, n := range c.nodes {
			if n.site == 1 {
				n.machine.busyUntil = n.machine.getTime() + 7*time.Millisecond
			}
		}
	})
	require.Zero(t, c.countTermsBySite(4)[1])
}

func TestAnotherBuildKeepsItsTermsOutsideTheCentralSite(t *testing.T) {
	t.Parallel()
	c := startOnReferenceMachines(t, 1, 1)
	for _, n := range c.nodes {
		if n.site == 2 {
			n.switchRelease(&release{name: "canary"})
			c.runUntilRecovered(recoveryTimeout)
		}
	}
	require.Positive(t, c.countTermsBySite(8)[2])
}
