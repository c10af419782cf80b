package sim

import (
	"maps"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/protocol/engine"
)

// loadFault starts a fault, and returns the function that ends it.
type loadFault func(*Cluster, *LoadOptions) (undo func())

var loadFaults = map[string]loadFault{
	"pause-fifth": func(c *Cluster, _ *LoadOptions) func() {
		c.pauseProposerAmong(len(c.nodes) / stoppedDivisor)
		return c.resumeNodes
	},
	"pause-proposer": func(c *Cluster, _ *LoadOptions) func() {
		c.pauseProposerAmong(1)
		return c.resumeNodes
	},
	"proposer-machine": func(c *Cluster, _ *LoadOptions) func() { return c.failMachines(1, (*node).crash) },
	"pause-proposer-machine": func(c *Cluster, _ *LoadOptions) func() {
		c.failMachines(1, func(n *node) { n.paused = true })
		return c.resumeNodes
	},
	// The first backup's machine runs at half speed from then on.
	"slow-successor": func(c *Cluster, _ *LoadOptions) func() {
		c.findNamedNode(func(status *engine.Status) string { return status.Backup }).machine.slowdown = 2
		c.failMachines(1, func(n *node) { n.paused = true })
		return c.resumeNodes
	},
	"site-cut": func(c *Cluster, _ *LoadOptions) func() {
		site := c.findProposer().site
		for _, n := range c.nodes {
			if n.site == site {
				n.side = 1
			}
		}
		return c.joinSides
	},
	"pause-machines": func(c *Cluster, _ *LoadOptions) func() {
		c.failMachines(len(c.machines)/stoppedDivisor, func(n *node) { n.paused = true })
		return c.resumeNodes
	},
	"power-tenth": func(c *Cluster, _ *LoadOptions) func() {
		c.failMachines(len(c.machines)/10, (*node).crash)
		return func() {
			for _, n := range c.nodes {
				n.start()
			}
		}
	},
	"slow-fifth": func(c *Cluster, _ *LoadOptions) func() {
		return c.failMachines(len(c.machines)/stoppedDivisor, func(n *node) { n.degradation.delay, n.degradation.loss = 200*time.Millisecond, 0.05 })
	},
	// A commit takes 9 operations of a disk with 60 IOPS.
	"slow-disks": func(c *Cluster, _ *LoadOptions) func() {
		return c.failMachines(len(c.machines)/stoppedDivisor, func(n *node) { n.machine.commitTime = 150 * time.Millisecond })
	},
	"slow-cores": func(c *Cluster, _ *LoadOptions) func() {
		return c.failMachines(len(c.machines)/stoppedDivisor, func(n *node) { n.machine.slowdown = 3 })
	},
	"lossy-fifth": func(c *Cluster, _ *LoadOptions) func() {
		return c.failMachines(len(c.machines)/stoppedDivisor, func(n *node) { n.degradation.loss = 0.2 })
	},
	"stall": func(c *Cluster, _ *LoadOptions) func() {
		c.pauseNodes(len(c.nodes) / 2)
		return c.resumeNodes
	},
	"site-lost": func(c *Cluster, _ *LoadOptions) func() {
		c.pauseSite(1)
		return c.resumeNodes
	},
	"three-way": func(c *Cluster, _ *LoadOptions) func() {
		c.partitionSites()
		return c.joinSides
	},
	"minority-cut": func(c *Cluster, _ *LoadOptions) func() {
		for _, n := range c.drawNodes(len(c.nodes)*2/5, (*node).isRunning) {
			n.side = 1
		}
		return c.joinSides
	},
	"burst": func(c *Cluster, options *LoadOptions) func() {
		c.setLoad(options.Rate + options.BurstRate)
		return func() { c.setLoad(options.Rate) }
	},
	"slow-machines": func(c *Cluster, _ *LoadOptions) func() {
		for _, m := range c.machines {
			m.slowdown = 1 + 7*c.random.Float64()
		}
		return c.endDegradations
	},
	"preemptions":     func(c *Cluster, _ *LoadOptions) func() { return c.stallMachines() },
	"rolling-upgrade": func(c *Cluster, _ *LoadOptions) func() { return c.upgradeInBatches() },
	"sick-proposer": func(c *Cluster, _ *LoadOptions) func() {
		c.findProposer().degradation.omittedPercent = 10
		return c.endDegradations
	},
	// A tenth of the validators omit transfers, the proposer among them, and a twentieth have slow links.
	"sick-nodes": func(c *Cluster, _ *LoadOptions) func() {
		for _, n := range append(c.drawNodes(len(c.nodes)/10-1, (*node).isRunning), c.findProposer()) {
			n.degradation.omittedPercent = 10
		}
		for _, n := range c.drawNodes(len(c.nodes)/20, func(n *node) bool { return n.degradation.omittedPercent == 0 }) {
			n.degradation.delay = 400 * time.Millisecond
		}
		return c.endDegradations
	},
	"join": func(c *Cluster, _ *LoadOptions) func() {
		const joinerCount = 20
		for range joinerCount {
			c.createNode().start()
		}
		return func() {}
	},
}

// failMachines calls begin for the validators of count machines, of which the proposer's is one.
func (c *Cluster) failMachines(count int, begin func(*node)) (undo func()) {
	isFailed := map[*machine]bool{c.findProposer().machine: true}
	for len(isFailed) < count {
		isFailed[c.machines[c.random.IntN(len(c.machines))]] = true
	}
	for _, n := range c.nodes {
		if isFailed[n.machine] {
			begin(n)
		}
	}
	return c.endDegradations
}

// stallMachines takes the hypervisor's share once more from each machine, in slices that are long enough for timeouts.
func (c *Cluster) stallMachines() (undo func()) {
	const meanSlice = 30 * time.Millisecond
	hasEnded := false
	for _, m := range c.machines {
		share := min(medianStolenShare*math.Exp(stolenShareSigma*c.random.NormFloat64()), maxStolenShare)
		var stealSlice func()
		stealSlice = func() {
			if slice := time.Duration(m.random.ExpFloat64() * float64(meanSlice)); !hasEnded {
				m.busyUntil = m.getTime() + slice
				m.schedule(slice+time.Duration(m.random.ExpFloat64()*float64(meanSlice)*(1-share)/share), stealSlice)
			}
		}
		m.schedule(c.drawDuration(0, time.Second), stealSlice)
	}
	return func() { hasEnded = true }
}

// ListLoadFaults returns the values of LoadOptions.Fault.
func ListLoadFaults() []string { return slices.Sorted(maps.Keys(loadFaults)) }

func (c *Cluster) findProposer() *node {
	return c.findNamedNode(func(status *engine.Status) string { return status.Proposer })
}

// findNamedNode returns the node that the status of the first serving node names, or else the first node.
func (c *Cluster) findNamedNode(getName func(*engine.Status) string) *node {
	observer := c.nodes[max(0, slices.IndexFunc(c.nodes, (*node).isServing))]
	return c.nodes[max(0, slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == getName(&observer.status) }))]
}

func (c *Cluster) pauseNodes(count int) {
	for _, n := range c.drawNodes(count, (*node).isRunning) {
		n.paused = true
	}
}

// pauseProposerAmong pauses count nodes, of which the proposer is one.
func (c *Cluster) pauseProposerAmong(count int) {
	c.findProposer().paused = true
	c.pauseNodes(count - 1)
}

func (c *Cluster) pauseSite(site int) {
	for _, n := range c.nodes {
		n.paused = n.site == site
	}
}

func (c *Cluster) resumeNodes() {
	for _, n := range c.nodes {
		if n.paused {
			n.resume()
		}
	}
}

func (c *Cluster) endDegradations() {
	for _, n := range c.nodes {
		n.endDegradation()
	}
}

func (c *Cluster) partitionSites() {
	for _, n := range c.nodes {
		n.side = n.site
	}
}

func (c *Cluster) joinSides() {
	for _, n := range c.nodes {
		n.side = 0
	}
}
