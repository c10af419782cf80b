package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/step"
)

// runWithoutClientResends runs for duration, in which clients try another node only if theirs stops serving.
func (c *Cluster) runWithoutClientResends(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.runFor(2 * clientCheckInterval) {
		for _, r := range c.clients.open {
			r.resendCount = 1 + maxDoublings
		}
	}
}

func (c *Cluster) findMaxLatency(since time.Duration) time.Duration {
	c.finishLoad(recoveryTimeout)
	latencies, _, _ := listLatencies(c.clients.listRequests(since, c.now+1))
	return slices.Max(latencies)
}

// A racer's last block of a term can arrive before its acknowledgement of the transfers in it, and then lose.
func TestTransferInALosingBlockAtATermsEndIsSentAgain(t *testing.T) {
	t.Parallel()
	config := newReferenceConfig(1, 20)
	config.parameters.Proposers, config.parameters.SignatureBudget, config.parameters.ShortTerms = siteCount, 5, true
	c, err := newCluster(config)
	require.NoError(t, err)
	c.startLoad(300, 2*time.Second)
	since := c.now
	c.runWithoutClientResends(12 * time.Second)
	require.Less(t, c.findMaxLatency(since), time.Second)
	require.NoError(t, c.checker.violation)
}

func (c *Cluster) countResentTransfers() (count uint64) {
	for _, n := range c.nodes {
		count += n.status.Counters.ResentTransfers
	}
	return count
}

// listBlocksSince returns the blocks in order of their proposal.
func (c *Cluster) listBlocksSince(since time.Duration) []*blockHistory {
	blocks := slices.DeleteFunc(slices.Collect(maps.Values(c.checker.blocks)), func(history *blockHistory) bool { return history.proposedAt < since })
	slices.SortFunc(blocks, func(a, b *blockHistory) int { return cmp.Compare(a.proposedAt, b.proposedAt) })
	return blocks
}

func TestTakeoverAboveTheBudgetSendsTheBacklogOnce(t *testing.T) {
	const rate = 2000
	// Busy machines detect the failure later, when the holders' timeouts have expired.
	for _, extraDelay := range []time.Duration{0, 250 * time.Millisecond} {
		t.Run(fmt.Sprint("extraDelay=", extraDelay), func(t *testing.T) {
			t.Parallel()
			config := newReferenceConfig(1, 60)
			config.timingSettings = []string{fmt.Sprint("MaxLateness=", step.DefaultTiming().MaxLateness+extraDelay)}
			config.parameters.SignatureBudget, config.hardware.CostScale = rate/4, 0.3
			c, err := newCluster(config)
			require.NoError(t, err)
			c.startLoad(rate, 2*time.Second)
			since, resentCount, failed := c.now, c.countResentTransfers(), c.findProposer()
			c.injectFault([]*node{failed}, pauseProcess)
			c.runFor(1500 * time.Millisecond)

			blocks := slices.DeleteFunc(c.listBlocksSince(since), func(history *blockHistory) bool { return history.block.Proposer == failed.disk.id })
			gap, resentCount := blocks[0].proposedAt-since, c.countResentTransfers()-resentCount
			t.Logf("the first block came after %s with %d transfers, and %d were resent", gap, len(blocks[0].block.Transfers), resentCount)
			require.Less(t, gap, 550*time.Millisecond+extraDelay)
			require.Greater(t, float64(len(blocks[0].block.Transfers)), 0.75*rate*gap.Seconds(), "the backlog has not reached the backup")
			require.Less(t, float64(resentCount), 1.1*rate*gap.Seconds(), "the backlog was sent twice")
			require.Less(t, c.findMaxLatency(since), time.Second+extraDelay)
			require.NoError(t, c.checker.violation)
		})
	}
}

func TestRolesAndClientsAvoidLoadedMachines(t *testing.T) {
	t.Parallel()
	config := newReferenceConfig(1, 66)
	config.hardware.CostScale = 0.2
	c, err := newCluster(config)
	require.NoError(t, err)
	c.startLoad(200, time.Second)
	incumbent := c.findProposer()
	loaded := c.drawNodes(3, func(n *node) bool {
		return n.name == incumbent.status.Backup || slices.Contains(incumbent.status.Collectors, n.name)
	})
	for _, n := range loaded {
		n.degradation.minBusyShare = 1
	}
	c.runFor(4 * time.Second)
	for _, n := range loaded {
		require.NotEqual(t, n.name, incumbent.status.Backup, "a loaded backup")
		require.NotContains(t, incumbent.status.Collectors, n.name, "a loaded collector")
		require.True(t, n.status.IsBusy)
	}
	require.False(t, incumbent.status.IsBusy)
	require.NoError(t, c.checker.violation)
}

func TestFirstBlockOfATakeoverIsSmallAndHoldsTheOldestTransfers(t *testing.T) {
	t.Parallel()
	config := newReferenceConfig(1, 9)
	config.hasZipfAccounts, config.parameters.SignatureBudget, config.hardware.CostScale = true, 2000, 0.1
	c, err := newCluster(config)
	require.NoError(t, err)
	c.startLoad(15_000, time.Second)
	since, failed := c.now, c.findProposer()
	c.injectFault([]*node{failed}, pauseProcess)
	c.runFor(800 * time.Millisecond)
	blocks := slices.DeleteFunc(c.listBlocksSince(since), func(history *blockHistory) bool { return history.block.Proposer == failed.disk.id })
	require.LessOrEqual(t, len(blocks[0].block.Transfers), 4096+message.TransfersPerMessage, "the first block is large")
	youngCount := 0
	for _, transfer := range blocks[0].block.Transfers {
		if c.clients.requests[getRequestIndex(&transfer)].sentAt > since+300*time.Millisecond {
			youngCount++
		}
	}
	require.Less(t, youngCount, len(blocks[0].block.Transfers)/20, "young transfers have overtaken the backlog")
}

// A needless handover would move the backlog a second time.
func TestBackupHandsOverRightAfterItsTakeoverOnlyIfItFallsBehind(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, fallsBehind := range []bool{false, true} {
			c, err := newCluster(newReferenceConfig(1+seed, 15))
			require.NoError(t, err)
			c.startLoad(2000, 2*time.Second)
			backup, since := c.findNamedNode(func(status *engine.Status) string { return status.Backup }), c.now
			c.injectFault([]*node{c.findProposer()}, pauseProcess)
			isOwnBlock := func(history *blockHistory) bool { return history.block.Proposer == backup.disk.id }
			for c.now < since+time.Second && !slices.ContainsFunc(c.listBlocksSince(since), isOwnBlock) {
				c.runFor(10 * time.Millisecond)
			}
			if fallsBehind {
				backup.machine.busyUntil = backup.machine.getTime() + 200*time.Millisecond
			}
			c.runFor(500 * time.Millisecond)
			blocks := slices.DeleteFunc(c.listBlocksSince(since), func(history *blockHistory) bool { return !isOwnBlock(history) })
			require.NotEmpty(t, blocks)
			require.Equal(t, fallsBehind, blocks[len(blocks)-1].block.Successor != backup.disk.id, "seed %d, fallsBehind=%v", 1+seed, fallsBehind)
		}
	}
}

func TestProposerStaysForAnotherTermAboveTheBudgetUnlessItIsSaturated(t *testing.T) {
	t.Parallel()
	config := newReferenceConfig(1, 9)
	config.parameters.SignatureBudget, config.hardware.CostScale = 50, 0.2
	c, err := newCluster(config)
	require.NoError(t, err)
	c.startLoad(200, time.Second)
	incumbent, termLength := c.findProposer(), int(proposer.GetTermLength(&c.genesis.Parameters))
	for range 3 {
		c.requireProgress(termLength, time.Minute)
		require.Equal(t, incumbent.name, c.findProposer().name, "the role has moved")
	}
	incumbent.degradation.minBusyShare = 1
	c.runFor(2 * time.Second)
	c.requireProgress(termLength, time.Minute)
	require.NotEqual(t, incumbent.name, c.findProposer().name, "a saturated proposer has stayed")
}
