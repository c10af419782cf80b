package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
)

// findViolatingSeed returns the violation of the first seed that has one. So an unrelated change of the random
// draws does not hide a miss that shows only in a share of the seeds.
func findViolatingSeed(seedCount uint64, run func(seed uint64) error) error {
	for seed := uint64(1); seed <= seedCount; seed++ {
		if err := run(seed); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}

// findKnownLateTransfer is findLateTransfer. A latency above maxKnownLatency is a regression, and fails the test.
func (c *Cluster) findKnownLateTransfer(t *testing.T, since, maxKnownLatency time.Duration) error {
	t.Helper()
	violation := c.findLateTransfer(t, since)
	latencies, _, _ := listLatencies(c.clients.listRequests(since, c.now+1))
	require.LessOrEqual(t, slices.Max(latencies), maxKnownLatency)
	return violation
}

func TestP3OnSaturatedCores(t *testing.T) {
	for name, test := range map[string]struct {
		fault         string
		proposerCount int
	}{
		"after a heal":        {"three-way", 1},
		"a fifth is paused":   {"pause-fifth", 1},
		"a fifth is slow":     {"slow-fifth", 1},
		"a racer is paused":   {"pause-fifth", 3},
		"load above capacity": {"burst", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownissue.ExpectFailure(t, "late-on-saturated-cores", findViolatingSeed(40, func(seed uint64) error {
				config := newReferenceConfig(seed, 36)
				config.hasZipfAccounts, config.parameters.Proposers, config.hardware.ValidatorsPerMachine = true, test.proposerCount, 6
				c, err := newCluster(config)
				require.NoError(t, err)
				c.startLoad(5000, 2*time.Second)
				since, undo := c.now, loadFaults[test.fault](c, &LoadOptions{Rate: 5000, BurstRate: 5000})
				c.runFor(4 * time.Second)
				if undo(); test.fault == "three-way" {
					since = c.now
					c.runFor(3 * time.Second)
				}
				return c.findKnownLateTransfer(t, since, 12*time.Second)
			}))
		})
	}
}

// The proposer's delay is near its probes' timeout, and stretches the block interval and every timeout.
func TestP3WithAProposerThatBarelyPassesItsProbes(t *testing.T) {
	t.Parallel()
	require.NoError(t, findViolatingSeed(cmp.Or(*scenarioSeedCount, 6), func(seed uint64) error {
		c, err := newCluster(newReferenceConfig(seed, 60))
		require.NoError(t, err)
		c.startLoad(300, c.drawDuration(3*time.Second, 4*time.Second))
		for _, n := range c.listRelayRootFifth() {
			n.degradation = degradation{delay: 90 * time.Millisecond, loss: 0.15}
		}
		c.runFor(6 * time.Second)
		return c.findLateTransfer(t, 0)
	}))
}

// submitWithoutFailover sends a new transfer to n, like an HTTP client that waits for that node's answer.
func (c *Cluster) submitWithoutFailover(n *node) *request {
	r := c.createRequest(c.clients.drawPayment(c.clients.drawAccount(), 1))
	r.entryNodes, c.clients.open = []*node{n}, c.clients.open[:len(c.clients.open)-1]
	n.machine.events.push(c.now, event{node: n, engine: n.engine, action: func() { n.submissions = append(n.submissions, r) }})
	return r
}

// The other sites form the quorum, while the proposer's site peer gets its blocks over the narrow link.
func TestP3AtTheSitePeerOfAProposerWithANarrowLink(t *testing.T) {
	t.Parallel()
	const transferRate, bitsPerSecond, maxQueueDelay = 200, 500_000, 15 * time.Millisecond
	require.NoError(t, findViolatingSeed(cmp.Or(*scenarioSeedCount, 20), func(seed uint64) error {
		c, err := newCluster(newReferenceConfig(seed, 6))
		require.NoError(t, err)
		c.startLoad(transferRate, 2*time.Second)
		c.setLoad(0)
		proposer := c.findProposer()
		proposer.degradation.byteTime = 8 * time.Second / bitsPerSecond
		var peerRequests []*request
		for index := range 4 * transferRate {
			// byteTime applies only to streams. The delay makes datagrams wait behind them too.
			proposer.degradation.delay = min(max(0, proposer.linkFreeAt-c.now), maxQueueDelay)
			n := c.nodes[index%len(c.nodes)]
			if r := c.submitWithoutFailover(n); n != proposer && n.site == proposer.site {
				peerRequests = append(peerRequests, r)
			}
			c.runFor(time.Second / transferRate)
		}
		proposer.degradation = degradation{}
		c.runFor(promisedLatency)
		require.NoError(t, c.checker.violation)
		latencies, _, pendingCount := listLatencies(peerRequests)
		require.Zero(t, pendingCount)
		if maxLatency := slices.Max(latencies); maxLatency > promisedLatency {
			return fmt.Errorf("the slowest transfer through the proposer's site peer took %s, expected at most %s", maxLatency, promisedLatency)
		}
		return nil
	}))
}
