package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/engine"
)

func TestDivergenceOverASignatureOutlastsARestart(t *testing.T) {
	runScenario(t, 3, 6, func(t *testing.T, c *Cluster) {
		faulty := c.nodes[0]
		faulty.switchRelease(&release{rejectsSomeSignatures: true})
		c.runFor(5 * time.Second)
		require.Equal(t, engine.Diverged, faulty.status.Health)
		reason := faulty.status.Reason
		faulty.crash()
		faulty.start()
		c.runFor(3 * time.Second)
		require.Equal(t, reason, faulty.status.Reason)
		faulty.rollBackRelease()
		c.runUntilRecovered(10 * time.Second)
	})
}

func TestStallOverASignatureIsReportedAsADisagreement(t *testing.T) {
	runScenario(t, 3, 5, func(t *testing.T, c *Cluster) {
		c.repeat(forgeryInterval, c.sendForgery)
		proposer := c.findProposer()
		for _, n := range append(c.drawNodes(1, func(n *node) bool { return n != proposer }), proposer) {
			// switchRelease restarts the node, which can end the proposer's term before it has proposed a forgery.
			n.release, n.hasRunFaultyRelease, c.checker.hasSeenFaultyRelease = &release{acceptsForgeries: true}, true, true
			n.engine.SetSignatureCheck(n.release.acceptsSignatures)
		}
		c.runFor(30 * time.Second)
		status := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.release == correctRelease })].status
		require.Equal(t, engine.Stalled, status.Health)
		require.Regexp(t, "releases disagree.*signature", status.Reason)
	})
}

// The lenient validators restart onto their release, and forgeries begin only once one of them proposes.
func TestStallOverASignatureIsReportedAfterAnUpgrade(t *testing.T) {
	runScenario(t, 3, 5, func(t *testing.T, c *Cluster) {
		lenient, observer := c.nodes[:2], c.nodes[2]
		for _, n := range lenient {
			n.switchRelease(&release{acceptsForgeries: true})
		}
		for attempt := 0; ; attempt++ {
			require.Less(t, attempt, 50, "no lenient validator became the proposer")
			c.runUntilRecovered(10 * time.Second)
			c.runFor(3 * time.Second)
			proposer := c.findProposer()
			if slices.Contains(lenient, proposer) {
				break
			}
			proposer.crash()
			c.runFor(3 * time.Second)
			proposer.start()
		}
		c.repeat(forgeryInterval, c.sendForgery)
		c.runFor(30 * time.Second)
		require.Equal(t, engine.Stalled, observer.status.Health)
		require.Regexp(t, "releases disagree.*signature", observer.status.Reason)
	})
}
