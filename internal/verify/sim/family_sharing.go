package sim

import (
	"math/rand/v2"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/collections"
)

// racyHardware is faultyHardware that accepts a forgery only at random.
var racyHardware = &release{name: correctRelease.name, acceptsForgeries: true, skipsAtRandom: true}

func (r *release) isHardwareFault() bool { return r != correctRelease && r.name == correctRelease.name }

// configureSharing puts two to six validators on each machine, which share their checks in a roster of 12 or more.
func configureSharing(config *clusterConfig, random *rand.Rand, options SeedOptions) {
	configureChaos(config, random, options)
	config.verifyMode, config.hardware.ValidatorsPerMachine = chain.VerifyShared, 2+random.IntN(5)
}

func (c *Cluster) listMachineNodes(m *machine) []*node {
	return collections.Filter(c.nodes, func(n *node) bool { return n.machine == m })
}

// damageMachines gives fault to as many whole machines as leave a quorum on the others, and returns their nodes.
// Those that have backed a forgery never report it.
func (c *Cluster) damageMachines(fault *release) (damaged []*node) {
	spareCount := min(len(c.nodes)-c.checker.getQuorumSize(len(c.nodes)), (len(c.nodes)-1)/2)
	for _, index := range c.random.Perm(len(c.machines)) {
		if nodes := c.listMachineNodes(c.machines[index]); len(damaged)+len(nodes) <= spareCount {
			damaged = append(damaged, nodes...)
		}
	}
	for _, n := range damaged {
		n.switchRelease(fault)
	}
	return damaged
}

// repairMachine precedes the start of n. Validators that share checks share the faults of their machine too, so
// the fault ends for all of them once one computes correctly.
func (n *node) repairMachine() {
	if n.release != correctRelease || n.verifyMode != chain.VerifyShared {
		return
	}
	for _, other := range n.cluster.listMachineNodes(n.machine) {
		if other.release.isHardwareFault() {
			other.switchRelease(correctRelease)
		}
	}
}
