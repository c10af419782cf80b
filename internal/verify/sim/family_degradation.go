package sim

import (
	"fmt"
	"slices"
	"time"
)

// degradations has a function for each way in which a node can count among the fifth that is not up.
var degradations = []struct {
	name  string
	begin func(*Cluster, *node)
}{
	{"omits-transfers", func(c *Cluster, n *node) { n.degradation.omittedPercent = []int{10, 50, 100}[c.random.IntN(3)] }},
	{"cannot-forward", func(_ *Cluster, n *node) { n.degradation.dropsTransfers = true }},
	{"cannot-relay", func(_ *Cluster, n *node) { n.degradation.dropsMessages = true }},
	{"slow-link", func(c *Cluster, n *node) { n.degradation.delay = c.drawDuration(50*time.Millisecond, time.Second) }},
	{"narrow-link", func(c *Cluster, n *node) {
		n.degradation.byteTime = c.drawDuration(time.Microsecond, 100*time.Microsecond)
	}},
	{"lossy-link", func(c *Cluster, n *node) { n.degradation.loss = 0.1 + 0.7*c.random.Float64() }},
	{"cut-from-site", func(c *Cluster, n *node) {
		site := c.random.IntN(siteCount)
		c.cutFromPeers(n, func(peer *node) bool { return peer.site == site })
	}},
	{"cut-from-some", func(c *Cluster, n *node) {
		share := c.random.Float64()
		c.cutFromPeers(n, func(*node) bool { return c.drawChance(share) })
	}},
	{"slow-disk", func(c *Cluster, n *node) {
		n.degradation.syncDelay = c.drawDuration(50*time.Millisecond, 2*time.Second)
	}},
	{"slow-core", func(c *Cluster, n *node) { n.machine.slowdown = 4 + 60*c.random.Float64() }},
	{"faulty-release", func(c *Cluster, n *node) { n.switchRelease(faultyReleases[c.random.IntN(len(faultyReleases))]) }},
	{"paused", func(_ *Cluster, n *node) { n.paused = true }},
	{"crashed", func(_ *Cluster, n *node) { n.crash() }},
}

// beginDegradation gives n the degradation at index in degradations.
func (c *Cluster) beginDegradation(n *node, index int) {
	degradations[index].begin(c, n)
	described := n.degradation
	described.cannotSendTo, described.cannotHear = nil, nil
	c.noteFault(fmt.Sprintf("%s %v, slowdown %.0f, with %s as the proposer, on", degradations[index].name, described, n.machine.slowdown, c.findProposer().name), n)
}

// runDegradation makes up to a fifth of the validators degraded, one or two with a role among them, and
// cures them again. P3 must hold throughout.
func runDegradation(c *Cluster, _ SeedOptions) {
	const degradedTime = 5 * time.Second
	c.repeat(forgeryInterval, c.sendForgery)
	c.startLoad(100, c.drawDuration(500*time.Millisecond, 3*time.Second))
	status := c.findProposer().status
	roleNames := append([]string{status.Proposer, status.Proposer, status.Proposer, status.Backup}, status.Collectors[:min(1, len(status.Collectors))]...)
	drawnNames := []string{roleNames[c.random.IntN(len(roleNames))], roleNames[c.random.IntN(len(roleNames))]}
	hasRole := func(n *node) bool { return slices.Contains(drawnNames, n.name) }
	targets := append(c.drawNodes(len(c.nodes), hasRole), c.drawNodes(len(c.nodes), func(n *node) bool { return !hasRole(n) })...)
	targets = targets[:len(c.nodes)/stoppedDivisor]

	index, isUniform := c.random.IntN(len(degradations)), c.drawChance(0.5)
	for _, n := range targets {
		if !isUniform {
			index = c.random.IntN(len(degradations))
		}
		c.beginDegradation(n, index)
	}
	c.runFor(degradedTime)
	c.noteFault("end of the faults")
	for _, n := range targets {
		n.endDegradation()
	}
	c.runUntilRecovered(recoveryTimeout)
	c.finishLoad(recoveryTimeout)
	c.checkPromisedLatency(0)
}
