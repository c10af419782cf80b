package sim

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
)

// DefaultFamily mixes every fault of the fault model.
const DefaultFamily = "chaos"

// family draws a network and its faults from a seed.
type family struct {
	// configure changes the default parameters and hardware.
	configure func(config *clusterConfig, random *rand.Rand, options SeedOptions)
	// run reports what it finds to the checker.
	run func(*Cluster, SeedOptions)
}

var families = map[string]family{
	DefaultFamily: {configureChaos, runChaos},
	"sickness":    {configureHealthy, runSickness},
	"heal":        {configureHealthy, runHeal},
	"overload":    {configureOverload, runOverload},
}

// ListFamilies returns the values of SeedOptions.Family.
func ListFamilies() []string { return slices.Sorted(maps.Keys(families)) }

// SeedOptions describe a family of runs. The seed picks the member.
type SeedOptions struct {
	Family string
	// The number of validators is drawn between these, evenly on a logarithmic scale.
	MinNodes, MaxNodes int
	// RosterChanges adds joins, drains, evictions and the loss of any number of disks to the faults of DefaultFamily.
	RosterChanges bool
}

// RunSeed runs one seed, and returns the first violation or stall.
func RunSeed(seed uint64, options SeedOptions) error {
	chosen, isKnown := families[options.Family]
	if !isKnown {
		return fmt.Errorf("family %q is unknown, expected one of %q", options.Family, ListFamilies())
	}
	random := rand.New(rand.NewPCG(seed, 0))
	nodeCount := int(float64(options.MinNodes) * math.Pow(float64(options.MaxNodes+1)/float64(options.MinNodes), random.Float64()))
	config := clusterConfig{seed: seed, nodeCount: nodeCount, parameters: chain.DefaultParameters()}
	config.parameters.Proposers = []int{1, 1, siteCount}[random.IntN(3)]
	chosen.configure(&config, random, options)
	c, err := newCluster(config)
	if err != nil {
		return err
	}
	if chosen.run(c, options); c.checker.violation != nil {
		return fmt.Errorf("%d validators, depth %d, %d proposers: %w\n%s",
			nodeCount, config.parameters.Depth, config.parameters.Proposers, c.checker.violation, c.describeState())
	}
	return nil
}

// configureHealthy gives each validator a reference machine of its own.
func configureHealthy(config *clusterConfig, random *rand.Rand, _ SeedOptions) {
	config.hardware = Hardware{ValidatorsPerMachine: 1, CostScale: 1, ReceiveInterval: time.Duration(5+random.IntN(6)) * time.Millisecond}
}

// startLoad waits until the network serves, and then runs it under load for warmUp.
func (c *Cluster) startLoad(rate float64, warmUp time.Duration) {
	c.runUntil(recoveryTimeout, func() error { return c.findUnrecovered(-1) })
	c.setLoad(rate)
	c.runFor(warmUp)
}

func (c *Cluster) runUntilRecovered(timeout time.Duration) {
	since := c.now
	c.runUntil(timeout, func() error { return c.findUnrecovered(since) })
}

// runSickness makes up to a fifth of the validators sick, one or two with a role among them, and
// cures them again. P3 must hold throughout.
func runSickness(c *Cluster, _ SeedOptions) {
	const sickTime = 5 * time.Second
	c.repeat(forgeryInterval, c.sendForgery)
	c.startLoad(100, c.drawDuration(500*time.Millisecond, 3*time.Second))
	status := c.findProposer().status
	roleNames := append([]string{status.Proposer, status.Proposer, status.Proposer, status.Backup}, status.Collectors[:min(1, len(status.Collectors))]...)
	drawnNames := []string{roleNames[c.random.IntN(len(roleNames))], roleNames[c.random.IntN(len(roleNames))]}
	hasRole := func(n *node) bool { return slices.Contains(drawnNames, n.name) }
	targets := append(c.drawNodes(len(c.nodes), hasRole), c.drawNodes(len(c.nodes), func(n *node) bool { return !hasRole(n) })...)
	targets = targets[:len(c.nodes)/stoppedDivisor]

	index, isUniform := c.random.IntN(len(sicknesses)), c.drawChance(0.5)
	for _, n := range targets {
		if !isUniform {
			index = c.random.IntN(len(sicknesses))
		}
		c.beginSickness(n, index)
	}
	c.runFor(sickTime)
	c.noteFault("end of the faults")
	for _, n := range targets {
		n.endSickness()
	}
	c.runUntilRecovered(recoveryTimeout)
	c.finishLoad(recoveryTimeout)
	c.checkPromisedLatency(0)
}

// runHeal partitions the network and heals it. P3 must hold from the instant of the heal.
func runHeal(c *Cluster, _ SeedOptions) {
	const backlogTimeout = 8 * time.Second
	c.startLoad(100, c.drawDuration(500*time.Millisecond, 2*time.Second))
	c.drawPartition()
	c.runFor(c.drawDuration(0, []time.Duration{time.Second, 4 * time.Second, 16 * time.Second}[c.random.IntN(3)]))
	c.heal()
	c.noteFault("heal")
	healedAt := c.now
	c.runUntilRecovered(backlogTimeout)
	c.runFor(max(0, healedAt+promisedLatency-c.now))
	c.finishLoad(recoveryTimeout)
	c.checkPromisedLatency(healedAt)
}

// configureOverload puts each site's validators on one machine, on which each gets a third of a reference core.
func configureOverload(config *clusterConfig, _ *rand.Rand, _ SeedOptions) {
	perMachine := (config.nodeCount + siteCount - 1) / siteCount
	config.hardware = Hardware{ValidatorsPerMachine: perMachine, CostScale: 3 / float64(perMachine), ReceiveInterval: 10 * time.Millisecond}
	config.hasZipfAccounts = true
}

// runOverload adds bursts, stalls and slow machines to a steady load. The backlog must drain, and
// then the p99 must return to its earlier value, give or take the noise of a short window.
func runOverload(c *Cluster, _ SeedOptions) {
	const rate, window, backlogTimeout, settlingTime = 1000, 3 * time.Second, 30 * time.Second, 2 * time.Second
	measureP99 := func() float64 {
		start := c.now
		c.runFor(window)
		c.runUntil(backlogTimeout, func() error { return c.findOpenRequest(start + window) })
		return summarizeRequests(c.clients.listRequests(start, start+window)).ConflictFreeMs.P99
	}
	c.startLoad(rate, time.Second)
	earlierP99 := measureP99()
	options := LoadOptions{Rate: rate, BurstRate: 5000 + 15_000*c.random.Float64()}
	for range 1 + c.random.IntN(2) {
		name := []string{"burst", "burst", "stall", "slow-machines", "three-way"}[c.random.IntN(5)]
		c.noteFault(fmt.Sprintf("%s, with a burst rate of %.0f", name, options.BurstRate))
		undo := loadFaults[name](c, &options)
		c.runFor(c.drawDuration(500*time.Millisecond, 4*time.Second))
		undo()
	}
	c.noteFault("end of the faults")
	c.runUntilRecovered(backlogTimeout)
	c.runFor(settlingTime)
	if p99, limit := measureP99(), 1.25*earlierP99+100; p99 > limit {
		c.checker.fail("the p99 is %.0f ms after the overload and was %.0f ms before, expected at most %.0f ms", p99, earlierP99, limit)
	}
}
