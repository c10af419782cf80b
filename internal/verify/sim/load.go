package sim

import (
	"fmt"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

// LoadOptions describe one run of RunLoad.
type LoadOptions struct {
	Seed       uint64
	NodeCount  int
	Parameters chain.Parameters
	Hardware
	// Rate is in transfers a second, and Loss is the share of packets that are lost.
	Rate, Loss float64
	// SpreadsClients sends each transfer to a random node. Otherwise each site has one client.Pool, whose transfers share a pair of nodes.
	// It is off because the SDK does the latter. Turn it on to model many small clients, which cost more queries. See journal/early-and-staggered-rounds.md.
	SpreadsClients bool
	// The load runs for WarmUp, and is then measured for Duration. Answers get DrainTimeout more.
	WarmUp, Duration, DrainTimeout time.Duration
	// Fault is one of ListLoadFaults, or empty. It starts FaultAt into the measurement.
	Fault                  string
	FaultAt, FaultDuration time.Duration
	// BurstRate is the rate that the fault "burst" adds.
	BurstRate float64
	// TimingSettings are for step.ParseTiming.
	TimingSettings []string
	// Verify is by default chain.VerifyBudgeted.
	Verify chain.Verification
}

// RunLoad sends the reference workload to a network whose machines take time for their work, and
// measures it. It uses all cores, and its result does not depend on their number. A violation does
// not end the run, but is part of the report.
func RunLoad(options LoadOptions) (*LoadReport, error) {
	injectFault, isKnown := loadFaults[options.Fault]
	if !isKnown && options.Fault != "" {
		return nil, fmt.Errorf("fault %q is unknown, expected one of %q", options.Fault, ListLoadFaults())
	}
	c, err := newCluster(clusterConfig{
		seed: options.Seed, nodeCount: options.NodeCount, parameters: options.Parameters, hardware: options.Hardware,
		hasZipfAccounts: true, isParallel: true, timingSettings: options.TimingSettings, verifyMode: options.Verify,
	})
	if err != nil {
		return nil, err
	}
	if c.runUntil(recoveryTimeout, func() error { return c.findUnrecovered(-1) }); c.checker.violation != nil {
		return nil, fmt.Errorf("start the network: %w", c.checker.violation)
	}
	c.checker.continuesAfterViolation, c.network.loss = true, options.Loss
	c.clients.sharesPairs = !options.SpreadsClients
	c.setLoad(options.Rate)
	c.runFor(options.WarmUp)

	if isKnown {
		c.schedule(options.FaultAt, func() { c.schedule(options.FaultDuration, injectFault(c, &options)) })
	}
	for _, s := range c.machineShards {
		s.stageTimes = map[engine.Stage][]time.Duration{}
	}
	samples := []sample{c.takeSample()}
	for end := c.now + options.Duration; c.now < end; samples = append(samples, c.takeSample()) {
		c.runFor(min(time.Second, end-c.now))
	}
	stages := c.summarizeStages()
	// The load goes on, so that the last measured transfers meet the same conditions as the others.
	for end := c.now; c.now < end+options.DrainTimeout && c.findOpenRequest(end) != nil; {
		c.runFor(50 * time.Millisecond)
	}
	report := c.buildReport(samples)
	if report.Stages = stages; isKnown {
		report.Recovery = c.summarizeRecovery(samples[0].at+options.FaultAt+options.FaultDuration, samples)
	}
	return report, nil
}
