package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/snow"
)

// Most of the reachable validators lock each block at once, but they are one fewer than a quorum. The
// checker fails the run if a node takes its draws for evidence before a slow disk has synced a lock.
func TestBackersJustBelowAQuorumWaitForASlowDisk(t *testing.T) {
	const pausedCount = 6
	runScenario(t, 5, 20, func(t *testing.T, c *Cluster) {
		c.pauseNodes(pausedCount)
		c.runFor(2 * time.Second)
		proposer, quorumSize := c.findProposer(), snow.GetQuorumSize(c.genesis.Parameters.Theta, len(c.nodes))
		for _, n := range c.drawNodes(len(c.nodes)-pausedCount-(quorumSize-1), func(n *node) bool { return n != proposer && n.isRunning() }) {
			n.degradation.syncDelay = 600 * time.Millisecond
		}
		c.runFor(5 * time.Second)
		height := c.checker.acknowledgedHeight
		c.runFor(5 * time.Second)
		require.Greater(t, c.checker.acknowledgedHeight, height)
	})
}

func TestLargeRosterAcceptsOnItsOwnSamplesWithFewQueries(t *testing.T) {
	t.Parallel()
	options := newLoadOptions()
	options.NodeCount, options.Rate, options.SpreadsClients, options.CostScale, options.Duration = 504, 100, false, 0.5, time.Second
	report, counters := runLoad(t, options), map[string]float64{}
	for _, counter := range report.Counters {
		counters[counter.Name] = counter.Value
	}
	require.Zero(t, report.Pending)
	require.Greater(t, counters["SampledAcceptances"], 4*(counters["CountedAcceptances"]+counters["AdoptedAcceptances"]))
	require.Less(t, counters["Queries"]/counters["SampledAcceptances"], float64(options.Parameters.SampleSize)/2, "queries for each acceptance")
}
