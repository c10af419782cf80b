package sim

import (
	"math/rand/v2"
	"time"
)

// maxChurnDelay is the longest time from a node's start to the drain or the loss that interrupts its join.
const maxChurnDelay = 1500 * time.Millisecond

func configureChurn(config *clusterConfig, random *rand.Rand, options SeedOptions) {
	options.RosterChanges = true
	configureChaos(config, random, options)
}

// runChurn is runChaos with mostly joins, drains and lost disks, and the faults that hide them from a proposer.
func runChurn(cluster *Cluster, options SeedOptions) {
	options.RosterChanges = true
	c := &chaos{Cluster: cluster, SeedOptions: options}
	c.faults = []func(){
		c.addNode, c.addNode, c.interruptJoin, c.interruptJoin, c.drainNode, c.drainNode, c.drainNode, c.loseDisks, c.loseDisks, c.loseDisks,
		c.rollBackDisks, c.crashNodes, c.crashNodes, c.pauseTargets, c.partition, c.cutLinks, c.degradeNetwork,
	}
	c.run()
}

// interruptJoin adds a node, and soon restarts it with the order to drain, sometimes on an empty disk.
func (c *chaos) interruptJoin() {
	c.addNode()
	n, delay := c.nodes[len(c.nodes)-1], c.drawDuration(0, maxChurnDelay)
	if c.now+delay >= c.endAt {
		return
	}
	c.schedule(delay, func() {
		if !c.canLose(n) {
			return
		}
		if n.crash(); c.drawChance(0.3) {
			c.restoreDetected(n, &disk{id: n.disk.id})
		}
		n.drain()
		c.undoLater(n.start)
	})
}
