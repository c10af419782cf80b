package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/protocol/peers"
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

// findFalseDemotion gives one of lenientCount lenient validators a forged transfer, and describes a demotion
// of a correct proposer by a correct validator, if that follows.
func (c *Cluster) findFalseDemotion(t *testing.T, lenientCount int, rate float64) (violation error) {
	t.Helper()
	lenient := c.startLenientNodes(lenientCount)
	isCorrect := func(name string) bool {
		return !slices.ContainsFunc(lenient, func(n *node) bool { return n.name == name })
	}
	c.setLoad(rate)
	require.NoError(t, lenient[0].engine.Submit(lenient[0].readClock(), forgePayment(c.clients.drawPayment(0, 1)), 0))
	c.runFor(8 * time.Second)
	for _, n := range c.nodes {
		for _, demotion := range n.status.Demotions {
			if isCorrect(n.name) && isCorrect(demotion.Name) {
				require.NotEqual(t, peers.Omitting, demotion.Fault)
				violation = fmt.Errorf("%s has demoted the correct proposer %s", n.name, demotion.Name)
			}
		}
	}
	return violation
}

func TestForgedTransferDemotesNoCorrectProposer(t *testing.T) {
	for _, rate := range []float64{0, 100} {
		runOnReferenceMachines(t, fmt.Sprint("rate=", rate), 1, func(t *testing.T, c *Cluster) {
			require.NoError(t, c.findFalseDemotion(t, 1, rate))
		})
	}
}

func TestForgedTransferAmongSeveralLenientValidators(t *testing.T) {
	seeds := []uint64{32, 76, 77} // Few seeds demote a correct proposer without NoteRefutedNotice. These did.
	for index := range cmp.Or(*scenarioSeedCount, 8) {
		seeds = collections.AppendAllUnique(seeds, []uint64{index + 1})
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c, err := newCluster(newReferenceConfig(seed, 15))
			require.NoError(t, err)
			c.startLoad(100, time.Second)
			require.NoError(t, c.findFalseDemotion(t, 3, 100))
			require.NoError(t, c.findLateTransfer(t, 0))
		})
	}
}

// The roots of a site are its first machine and the one in the middle. At this rate a block has several chunks, each with one root.
func TestFalseNoticeToLenientRelayRootsDelaysNoTransfer(t *testing.T) {
	for seed := range cmp.Or(*scenarioSeedCount, 2) {
		t.Run(fmt.Sprint("seed=", 1+seed), func(t *testing.T) {
			t.Parallel()
			config := newReferenceConfig(1+seed, 30)
			config.hasZipfAccounts, config.hardware.CostScale, config.verifyMode = true, 0.3, chain.VerifyShared
			c, err := newCluster(config)
			require.NoError(t, err)
			c.startLoad(0, time.Second)
			incumbent, backup := c.findProposer(), c.startLenientNodes(1)[0]
			site := collections.Filter(c.nodes, func(n *node) bool { return n.site == incumbent.site })
			for _, root := range []*node{site[0], site[len(site)/2]} {
				if root != incumbent {
					root.switchRelease(backup.release)
				}
			}
			c.startLoad(15_000, time.Second)
			since := c.now
			require.NoError(t, backup.engine.Submit(backup.readClock(), forgePayment(c.clients.drawPayment(0, 1)), 0))
			c.runFor(2 * time.Second)
			require.NotZero(t, backup.status.Counters.Demotions, "the backup has sent no notice")
			require.Less(t, c.findMaxLatency(since), 700*time.Millisecond)
			require.NoError(t, c.checker.violation)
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
