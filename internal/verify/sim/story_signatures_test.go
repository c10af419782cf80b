package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/engine"
)

func TestDivergenceOverASignatureOutlastsARestart(t *testing.T) {
	runStory(t, 3, 6, func(t *testing.T, c *Cluster) {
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
	runStory(t, 3, 5, func(t *testing.T, c *Cluster) {
		c.repeat(forgeryInterval, c.sendForgery)
		proposer := c.findProposer()
		for _, n := range append(c.drawNodes(1, func(n *node) bool { return n != proposer }), proposer) {
			n.switchRelease(&release{acceptsForgeries: true})
		}
		// The chain stalls only once both lenient validators have locked a forged block, which takes a random number of terms.
		observer := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.release == correctRelease })]
		for deadline := c.now + 20*time.Minute; c.now < deadline && !c.checker.isStopped(); {
			height := observer.status.DecidedHeight
			if c.runFor(10 * time.Second); observer.status.DecidedHeight == height {
				break
			}
		}
		status := observer.status
		require.Equal(t, engine.Stalled, status.Health)
		require.Regexp(t, "releases disagree.*signature", status.Reason)
	})
}
