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
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/proposer"
)

func startOnReferenceMachines(t *testing.T, seed uint64, proposerCount int) *Cluster {
	config := clusterConfig{
		seed: seed, nodeCount: 15, parameters: chain.DefaultParameters(),
		hardware: Hardware{ValidatorsPerMachine: 1, CostScale: 1, ReceiveInterval: 10 * time.Millisecond},
	}
	config.parameters.Proposers = proposerCount
	c, err := newCluster(config)
	require.NoError(t, err)
	c.startLoad(100, time.Second)
	return c
}

// runOnReferenceMachines runs scenario under load on 15 validators, each with a machine of its own.
func runOnReferenceMachines(t *testing.T, name string, proposerCount int, scenario func(*testing.T, *Cluster)) {
	t.Helper()
	for index := range cmp.Or(*scenarioSeedCount, 3) {
		t.Run(fmt.Sprintf("%s/seed=%d", name, index+1), func(t *testing.T) {
			t.Parallel()
			c := startOnReferenceMachines(t, index+1, proposerCount)
			scenario(t, c)
			require.NoError(t, c.checker.violation, c.describeState())
		})
	}
}

// requireDemotion fails the run unless most nodes have demoted target within timeout.
func (c *Cluster) requireDemotion(target *node, timeout time.Duration) {
	c.runUntil(timeout, func() error {
		demoters := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
			return !slices.ContainsFunc(n.status.Demotions, func(demotion peers.Demotion) bool { return demotion.Name == target.name })
		})
		if 2*len(demoters) <= len(c.nodes) {
			return fmt.Errorf("only [%s] have demoted %s", formatNodes(demoters), target.name)
		}
		return nil
	})
}

// requireReplacement fails the run unless most nodes follow another proposer than target within timeout.
func (c *Cluster) requireReplacement(target *node, timeout time.Duration) {
	c.runUntil(timeout, func() error {
		if followers := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.status.Proposer != target.name }); 2*len(followers) >= len(c.nodes) {
			return fmt.Errorf("[%s] still follow %s", formatNodes(followers), target.name)
		}
		return nil
	})
}

func TestDegradedProposerIsReplacedInTime(t *testing.T) {
	for name, begin := range map[string]func(*node){
		"slow-core":   func(n *node) { n.machine.slowdown = 35 },
		"slow-link":   func(n *node) { n.degradation.delay = 200 * time.Millisecond },
		"narrow-link": func(n *node) { n.degradation.byteTime = 50 * time.Microsecond },
		"lossy-link":  func(n *node) { n.degradation.loss = 0.5 },
		"omits-all":   func(n *node) { n.degradation.omittedPercent = 100 },
	} {
		runOnReferenceMachines(t, name, 1, func(t *testing.T, c *Cluster) {
			degraded, since := c.findProposer(), c.now
			begin(degraded)
			if name == "slow-core" { // It may hand over first.
				c.requireReplacement(degraded, 1200*time.Millisecond)
			} else {
				c.requireDemotion(degraded, 1200*time.Millisecond)
			}
			c.runFor(time.Second)
			c.finishLoad(promisedLatency)
			require.Less(t, summarizeRequests(c.clients.listRequests(since, c.now)).ConflictFreeMs.Max, 1500.0)
		})
	}
}

func TestOmittingRacerIsDemoted(t *testing.T) {
	runOnReferenceMachines(t, "half", siteCount, func(_ *testing.T, c *Cluster) {
		degraded := c.findProposer()
		degraded.degradation.omittedPercent = 50
		c.requireDemotion(degraded, 3*time.Second)
	})
}

func (c *Cluster) dropMessagesOfRacers() (racers []*node) {
	racers = c.drawNodes(len(c.nodes), func(n *node) bool { return n.status.Counters.ProposedBlocks > 0 })
	for _, n := range racers {
		n.degradation.dropsMessages = true
	}
	return racers
}

// The racer that makes room is the first whose acknowledgement the backup that steps in has missed, or else the first of all.
func TestRacersThatAllCannotRelayMakeRoom(t *testing.T) {
	runOnReferenceMachines(t, "all", siteCount, func(t *testing.T, c *Cluster) {
		racers, since := c.dropMessagesOfRacers(), c.now
		var backups []*node
		c.runInMilliseconds(t, func() bool {
			backups = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return len(n.engine.GetStatus(n.readClock()).Demotions) == 0 })
			return len(backups) > 0
		})
		require.Len(t, backups, 1)
		require.False(t, slices.Contains(racers, backups[0]), "the racer %s sent the notice", backups[0].name)

		members, first := c.checker.getRoster(), c.findProposer()
		order := proposer.AssignRoles(c.genesis, members, c.checker.acknowledgedHeight+1, first.getValidator(), first.disk.id, func(roster.Slot) proposer.Standing { return proposer.Fit }, proposer.Placement{})
		index := slices.IndexFunc(order.Proposers, func(slot roster.Slot) bool { return backups[0].engine.HasMissedAck(members.GetMember(slot).ID) })
		c.requireDemotion(c.nodesByID[members.GetMember(order.Proposers[max(index, 0)]).ID], since+2*time.Second-c.now)
		require.LessOrEqual(t, c.now-since, 2*time.Second)
		require.NoError(t, c.findLateTransfer(t, since))
	})
}

// In seeds 3, 152, 298 and 388, a transfer is late unless backups that take turns demote a racer.
func TestRacersThatAllCannotRelayDelayNoTransfer(t *testing.T) {
	t.Parallel()
	seeds := []uint64{152, 298, 388}
	for index := range uint64(120) {
		seeds = append(seeds, index+1)
	}
	for _, seed := range seeds {
		c := startOnReferenceMachines(t, seed, siteCount)
		since := c.now
		c.dropMessagesOfRacers()
		c.runFor(promisedLatency)
		require.NoError(t, c.findLateTransfer(t, since), "seed %d", seed)
	}
}

// The degraded backups drop the evidence of an omission, as the proposer has dropped the transfers.
func TestOmissionIsShownToEveryBackup(t *testing.T) {
	runOnReferenceMachines(t, "all", 1, func(_ *testing.T, c *Cluster) {
		degraded := c.findProposer()
		order := proposer.AssignRoles(c.genesis, c.checker.getRoster(), 1, degraded.getValidator(), degraded.disk.id, func(roster.Slot) proposer.Standing { return proposer.Fit }, proposer.Placement{})
		degraded.degradation.omittedPercent = 10
		for _, slot := range order.Backups[:peers.StandbyCount] {
			c.nodesByID[c.checker.getRoster().GetMember(slot).ID].degradation.omittedPercent = 10
		}
		c.requireDemotion(degraded, time.Second)
	})
}

func TestProposerOpensStreamsForAHandover(t *testing.T) {
	runOnReferenceMachines(t, "healthy", 1, func(t *testing.T, c *Cluster) {
		sender := c.findProposer()
		backups := c.drawNodes(1, func(n *node) bool { return n.name == sender.status.Backup })
		require.Contains(t, sender.streamOpenAt, backups[0])
	})
}

func TestDegradedEntryNodeSaysSoInItsHealth(t *testing.T) {
	for name, begin := range map[string]func(*node){
		"cannot-forward": func(n *node) { n.degradation.dropsTransfers = true },
		"lossy-link":     func(n *node) { n.degradation.loss = 0.5 },
	} {
		runOnReferenceMachines(t, name, 1, func(_ *testing.T, c *Cluster) {
			degraded := c.drawNodes(1, func(n *node) bool { return n != c.findProposer() })[0]
			begin(degraded)
			if degraded.degradation.dropsTransfers {
				c.setLoad(500) // The node needs a transfer to find out.
			} else {
				degraded.endpoint.suspendedUntil = c.now + time.Minute
			}
			c.runUntil(time.Second, func() error {
				if degraded.status.Health != engine.Lagging {
					return fmt.Errorf("%s is %s, expected %s", degraded.name, degraded.status.Health, engine.Lagging)
				}
				return nil
			})
		})
	}
}

func TestStallAndItsBacklogDemoteNobody(t *testing.T) {
	runOnReferenceMachines(t, "three-way", 1, func(t *testing.T, c *Cluster) {
		c.setLoad(2000)
		c.partitionSites()
		c.runFor(4 * time.Second)
		c.heal()
		c.runUntilRecovered(10 * time.Second)
		require.Zero(t, c.countDemotions())
	})
}

func TestShortTermsBoundADegradedProposersHarm(t *testing.T) {
	runSeeds(t, 12, SeedOptions{Family: "sickness", MinNodes: 5, MaxNodes: 20, ShortTerms: true})
}
