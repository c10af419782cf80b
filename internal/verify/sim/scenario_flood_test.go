package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// sendFromOtherClient sends a conflict-free transfer on a connection of its own. So it waits neither for
// the simulated Pool's windows nor behind what that Pool has sent and the node has not read.
func (c *Cluster) sendFromOtherClient() {
	r := c.createRequest(c.clients.drawPayment(c.clients.drawAccount(), 1))
	n := c.nodes[c.random.IntN(len(c.nodes))]
	n.machine.events.push(c.now, event{node: n, engine: n.engine, action: func() { n.submissions = slices.Insert(n.submissions, 0, r) }})
}

// One account offers 50,000 unfunded transfers a second to five validators on reference cores.
func TestFloodOfOneAccountDelaysNoOtherBeyondP3(t *testing.T) {
	t.Parallel()
	const floodAccount = 0
	for seed := range cmp.Or(*scenarioSeedCount, 2) {
		c, err := newCluster(clusterConfig{
			seed: seed, nodeCount: 5, parameters: chain.DefaultParameters(),
			hardware: Hardware{ValidatorsPerMachine: 2, CostScale: 1, ReceiveInterval: 10 * time.Millisecond},
		})
		require.NoError(t, err)
		c.clients.drawAccount = func() uint32 { return 1 + c.random.Uint32N(fewAccountCount-1) }
		c.startLoad(0, time.Second)
		startedAt := c.now
		for range 300 {
			for range 500 {
				c.openRequest(c.clients.drawPayment(floodAccount, 2*openingBalance))
			}
			c.sendFromOtherClient()
			c.runFor(10 * time.Millisecond)
		}
		c.finishLoad(recoveryTimeout)
		require.NoError(t, c.checker.violation)
		var slowest time.Duration
		for _, r := range c.clients.listRequests(startedAt, c.now+1) {
			if r.From != floodAccount {
				slowest = max(slowest, r.latency)
			}
		}
		t.Logf("seed %d: the slowest took %s, and nodes refused %d", seed, slowest, c.clients.throttledCount)
		require.Positive(t, c.clients.throttledCount, "the flood is below the capacity")
		assert.LessOrEqual(t, slowest, promisedLatency, "seed %d", seed)
	}
}
