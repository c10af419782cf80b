package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startLenientNodes gives the first backup and count-1 other validators a release without a signature check.
func (c *Cluster) startLenientNodes(count int) []*node {
	incumbent := c.findProposer()
	isBackup := func(n *node) bool { return n.name == incumbent.status.Backup }
	lenient := append(c.drawNodes(1, isBackup), c.drawNodes(count-1, func(n *node) bool { return n != incumbent && !isBackup(n) })...)
	for _, n := range lenient {
		n.switchRelease(&release{name: "no-signature-check", acceptsForgeries: true})
	}
	c.runUntilRecovered(recoveryTimeout)
	return lenient
}

func TestForgedTransferDemotesNoCorrectProposer(t *testing.T) {
	for _, rate := range []float64{0, 100} {
		runOnReferenceMachines(t, fmt.Sprint("rate=", rate), 1, func(t *testing.T, c *Cluster) {
			lenient := c.startLenientNodes(3)
			c.setLoad(rate)
			require.NoError(t, lenient[0].engine.Submit(lenient[0].readClock(), forgePayment(c.clients.drawPayment(0, 1)), 0))
			c.runFor(8 * time.Second)
			for _, n := range c.drawNodes(len(c.nodes), func(n *node) bool { return !slices.Contains(lenient, n) }) {
				for _, demotion := range n.status.Demotions {
					require.True(t, slices.ContainsFunc(lenient, func(faulty *node) bool { return faulty.name == demotion.Name }), "%s has the demotion %+v", n.name, demotion)
				}
			}
		})
	}
}

func TestValidSignatureReplacesAForgedOneOnALenientNode(t *testing.T) {
	runOnReferenceMachines(t, "entry", 1, func(t *testing.T, c *Cluster) {
		entry, payment := c.startLenientNodes(1)[0], c.clients.drawPayment(0, 1)
		require.NoError(t, entry.engine.Submit(entry.readClock(), forgePayment(payment), 0))
		c.runFor(time.Second)
		r := &request{Transfer: signPayment(payment, len(c.clients.requests)), sentAt: c.now}
		c.clients.requests, c.clients.byPayment[payment] = append(c.clients.requests, r), r
		require.NoError(t, entry.engine.Submit(entry.readClock(), r.Transfer, 0))
		c.runFor(promisedLatency)
		require.True(t, r.isAnswered)
	})
}
