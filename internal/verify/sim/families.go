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
	"accounts":    {configureAccounts, runAccounts},
	"churn":       {configureChurn, runChurn},
	"heal":        {configureHealthy, runHeal},
	"sickness":    {configureHealthy, runDegradation},
	"overload":    {configureOverload, runOverload},
	"verdicts":    {configureVerdicts, runVerdicts},
	"sharing":     {configureSharing, runVerdicts},
	"snapshots":   {configureSnapshotSteps, runChaos},
	"upgrade":     {configureChaos, runUpgrade},
	"takeovers":   {configureTakeovers, runTakeovers},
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
	// ShortTerms sets chain.Parameters.ShortTerms.
	ShortTerms bool
	// HasHypervisor sets Hardware.HasHypervisor.
	HasHypervisor bool
	// TimingSettings are for step.ParseTiming.
	TimingSettings []string
	// Verify is by default chain.VerifyBudgeted, which runs more of the engine.
	Verify chain.Verification
}

// RunSeed runs one seed, and returns the first violation or stall.
func RunSeed(seed uint64, options SeedOptions) error {
	chosen, isKnown := families[options.Family]
	if !isKnown {
		return fmt.Errorf("family %q is unknown, expected one of %q", options.Family, ListFamilies())
	}
	random := rand.New(rand.NewPCG(seed, 0))
	nodeCount := int(float64(options.MinNodes) * math.Pow(float64(options.MaxNodes+1)/float64(options.MinNodes), random.Float64()))
	config := clusterConfig{seed: seed, nodeCount: nodeCount, parameters: chain.DefaultParameters(), timingSettings: options.TimingSettings, verifyMode: options.Verify}
	config.parameters.Proposers = []int{1, 1, siteCount}[random.IntN(3)]
	config.parameters.ShortTerms = options.ShortTerms
	chosen.configure(&config, random, options)
	config.hardware.HasHypervisor = options.HasHypervisor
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
