package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/relay"
)

// These tests aim a fault at the fifth of the validators whose loss costs the most time, and check P3.

func newReferenceConfig(seed uint64, nodeCount int) clusterConfig {
	return clusterConfig{
		seed: seed, nodeCount: nodeCount, parameters: chain.DefaultParameters(),
		hardware: Hardware{ValidatorsPerMachine: 1, CostScale: 1, ReceiveInterval: 10 * time.Millisecond},
	}
}

// findLateTransfer ends the load, and describes the slowest conflict-free transfer from since on if that missed P3.
func (c *Cluster) findLateTransfer(t *testing.T, since time.Duration) error {
	t.Helper()
	c.finishLoad(recoveryTimeout)
	require.NoError(t, c.checker.violation)
	latencies, _, _ := listLatencies(c.clients.listRequests(since, c.now+1))
	maxLatency := slices.Max(latencies)
	if t.Logf("maximum latency: %d ms", maxLatency.Milliseconds()); maxLatency > promisedLatency {
		return fmt.Errorf("the slowest of %d conflict-free transfers took %s, expected at most %s", len(latencies), maxLatency, promisedLatency)
	}
	return nil
}

// requirePromisedLatency runs scenario on a serving network under rate transfers a second, for each of seedCount seeds.
func requirePromisedLatency(t *testing.T, name string, seedCount uint64, config clusterConfig, rate float64, scenario func(*Cluster)) {
	t.Helper()
	for index := range cmp.Or(*scenarioSeedCount, seedCount) {
		t.Run(fmt.Sprintf("%s/seed=%d", name, config.seed+index), func(t *testing.T) {
			t.Parallel()
			seeded := config
			seeded.seed += index
			c, err := newCluster(seeded)
			require.NoError(t, err)
			c.startLoad(rate, c.drawDuration(3*time.Second, 4*time.Second))
			since := c.now
			scenario(c)
			require.NoError(t, c.findLateTransfer(t, since))
		})
	}
}

// listBestRanked returns the proposer and the count-1 validators that follow it in rank.
func (c *Cluster) listBestRanked(count int) []*node {
	incumbent := c.findProposer()
	return c.drawNodes(count, func(n *node) bool {
		getStanding := func(roster.Slot) proposer.Standing { return proposer.Fit }
		return proposer.AssignRoles(c.genesis, c.checker.getRoster(), incumbent.status.DecidedHeight+1, n.getValidator(), incumbent.disk.id, getStanding, proposer.Placement{}).Rank < count
	})
}

// listRelayRootFifth returns the proposer and the validators in the lowest slots, a fifth in all.
func (c *Cluster) listRelayRootFifth() []*node {
	incumbent := c.findProposer()
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == incumbent })
	return append(others[:len(c.nodes)/stoppedDivisor-1], incumbent)
}

// injectFault applies begin to targets, and keeps the clients from using them as entry nodes.
func (c *Cluster) injectFault(targets []*node, begin func(*node)) {
	for _, n := range targets {
		n.endpoint.suspendedUntil = c.now + time.Hour
		begin(n)
	}
}

func pauseProcess(n *node) { n.paused = true }

func degradeLink(n *node) { n.degradation.delay, n.degradation.loss = 200*time.Millisecond, 0.1 }

func cutInboundLinks(n *node) {
	n.degradation.cannotHear = map[*node]bool{}
	for _, peer := range n.cluster.nodes {
		n.degradation.cannotHear[peer] = true
	}
}

// sendSingleTransfer sends one transfer whose client tries another node only if its entry node stops serving.
func (c *Cluster) sendSingleTransfer() {
	r := c.openRequest(c.clients.drawPayment(0, 1))
	r.resendCount = 1 + maxDoublings
	c.runFor(time.Second)
}

func TestFailureOfTheProposerAndAllBackupsKeepsP3(t *testing.T) {
	for name, begin := range map[string]func(*node){"paused": pauseProcess, "inbound-cut": cutInboundLinks} {
		for _, nodeCount := range []int{25, 100} {
			for _, rate := range []float64{0, 50} {
				requirePromisedLatency(t, fmt.Sprintf("%s,nodes=%d,rate=%.0f", name, nodeCount, rate), 3, newReferenceConfig(1, nodeCount), rate, func(c *Cluster) {
					c.injectFault(c.listBestRanked(nodeCount/stoppedDivisor), begin)
					c.sendSingleTransfer()
				})
			}
		}
	}
}

func TestPausedRelayRootsKeepP3(t *testing.T) {
	requirePromisedLatency(t, "idle", 3, newReferenceConfig(1, 600), 0, func(c *Cluster) {
		c.injectFault(c.listRelayRootFifth(), pauseProcess)
		c.sendSingleTransfer()
	})
}

func TestSlowAndLossyRelayRootsKeepP3(t *testing.T) {
	requirePromisedLatency(t, "slow-and-lossy", 3, newReferenceConfig(1, 102), 200, func(c *Cluster) {
		c.injectFault(c.listRelayRootFifth(), degradeLink)
		c.runFor(4 * time.Second)
	})
}

func TestSuccessiveDegradedFifthsKeepP3(t *testing.T) {
	requirePromisedLatency(t, "loaded", 3, newReferenceConfig(1, 20), 500, func(c *Cluster) {
		for _, fault := range slices.Repeat([]degradation{{delay: 150 * time.Millisecond}, {loss: 0.2}, {delay: 75 * time.Millisecond}, {loss: 0.2}}, 2) {
			status := c.findProposer().status
			hasRole := func(n *node) bool { return n.name == status.Proposer || n.name == status.Backup }
			for _, n := range append(c.drawNodes(2, hasRole), c.drawNodes(2, func(n *node) bool { return !hasRole(n) })...) {
				n.degradation = fault
			}
			c.runFor(3 * time.Second)
			c.endDegradations()
			c.runFor(1400 * time.Millisecond)
		}
	})
}

func TestSlowProposerAloneInItsSiteIsReplaced(t *testing.T) {
	config := newReferenceConfig(1, 6)
	config.sites = []int{0, 1, 0, 0, 0, 0}
	requirePromisedLatency(t, "rising-delay", 3, config, 100, func(c *Cluster) {
		remote := c.nodes[1]
		for _, isProposer := range []bool{false, true} {
			c.runUntil(10*time.Minute, func() error {
				if current := c.findProposer(); (current == remote) != isProposer {
					return fmt.Errorf("the proposer is %s", current.name)
				}
				return nil
			})
		}
		for range 3 {
			c.injectFault([]*node{remote}, func(n *node) { n.degradation.delay += 200 * time.Millisecond })
			c.runFor(time.Second)
		}
		c.requireDemotion(remote, time.Second)
		c.runFor(3 * time.Second)
	})
}

// drawFifthWithAllRoots returns the proposer, both relay roots of every site and random others, a fifth in all.
func (c *Cluster) drawFifthWithAllRoots() []*node {
	targets := []*node{c.findProposer()}
	for site := range siteCount {
		topology := relay.Topology{Self: chain.MaxRosterSize}
		for slot := site; slot < len(c.nodes); slot += siteCount {
			topology.LocalSite = append(topology.LocalSite, relay.Member{Slot: roster.Slot(slot), Live: true})
		}
		for _, hop := range topology.PlanProposal(relay.Route{Origin: chain.MaxRosterSize}) {
			if root := c.nodes[hop.To]; root != targets[0] {
				targets = append(targets, root)
			}
		}
	}
	return append(targets, c.drawNodes(len(c.nodes)/stoppedDivisor-len(targets), func(n *node) bool { return !slices.Contains(targets, n) })...)
}

func TestFaultsOfAllRelayRootsKeepP3(t *testing.T) {
	requirePromisedLatency(t, "paused", 3, newReferenceConfig(1, 102), 0, func(c *Cluster) {
		c.injectFault(c.drawFifthWithAllRoots(), pauseProcess)
		c.sendSingleTransfer()
	})
	requirePromisedLatency(t, "slow-and-lossy", 3, newReferenceConfig(1, 102), 200, func(c *Cluster) {
		c.injectFault(c.drawFifthWithAllRoots(), degradeLink)
		c.runFor(4 * time.Second)
	})
}
