package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
)

// lowSignatureBudget puts chaosLoad above the budget.
const lowSignatureBudget = chaosLoad / 4

// lenientReleases accept forgeries, always or at random.
var lenientReleases = []*release{
	{name: "no-signature-check", acceptsForgeries: true},
	{name: "racy-signature-check", acceptsForgeries: true, skipsAtRandom: true},
}

// faultyHardware is the correct binary on a machine that accepts forgeries, so its verdicts count.
var faultyHardware = &release{name: correctRelease.name, acceptsForgeries: true}

func configureVerdicts(config *clusterConfig, random *rand.Rand, options SeedOptions) {
	configureChaos(config, random, options)
	config.parameters.SignatureBudget = lowSignatureBudget
}

// runVerdicts is runChaos above the signature budget. From the start, two machines or a minority on a lenient release
// accept forgeries, and the faults include rollouts of other correct builds.
func runVerdicts(cluster *Cluster, options SeedOptions) {
	c := newChaos(cluster, options)
	c.faults = append(c.faults, c.rollOutCorrectBuild, c.rollOutCorrectBuild)
	c.startLoad(chaosLoad, 0)
	faulty, targets := lenientReleases[c.random.IntN(len(lenientReleases))], c.nodes
	if c.drawChance(0.5) {
		// Those that have backed a forgery never report it, so the others must be a quorum.
		spareCount := len(c.nodes) - c.checker.getQuorumSize(len(c.nodes))
		targets = c.listNodesOfMachines(2)
		faulty, targets = faultyHardware, targets[:min(len(targets), spareCount)]
	}
	if faulty == faultyHardware && c.verifyMode == chain.VerifyShared {
		faulty = []*release{faultyHardware, racyHardware}[c.random.IntN(2)]
		targets = c.damageMachines(faulty)
	}
	for _, n := range targets {
		if n.release != faulty && c.isFaultyMinority(n) {
			n.switchRelease(faulty)
		}
	}
	c.runFor(time.Second)
	c.repeat(forgeryInterval, c.sendForgery)
	c.runFor(2 * time.Second)
	for _, n := range targets {
		c.schedule(c.drawDuration(0, 2*time.Second), func() {
			// With lost keys, every remaining validator may have to report the forgery, which takes another build.
			if faulty.isHardwareFault() && c.RosterChanges && !n.hasLeft {
				n.buildNumber += 2
				n.switchRelease(correctRelease)
			}
			n.rollBackRelease()
		})
	}
	c.run()
}

// listNodesOfMachines returns the nodes on the first machineCount machines of site 0, which verify each other's batches.
func (c *Cluster) listNodesOfMachines(machineCount int) (nodes []*node) {
	var machines []*machine
	for _, n := range c.nodes {
		if n.site == 0 && len(machines) < machineCount && !slices.Contains(machines, n.machine) {
			machines = append(machines, n.machine)
		}
		if slices.Contains(machines, n.machine) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (c *chaos) rollOutCorrectBuild() {
	for _, n := range c.drawTargets("roll out another correct build on") {
		if !n.hasLeft && n.release == correctRelease {
			n.buildNumber ^= 1
			n.switchRelease(correctRelease)
		}
	}
}
