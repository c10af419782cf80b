package sim

import (
	"fmt"
	"time"
)

// sickness is a fault that leaves a node's process alive. The zero value is a healthy node.
type sickness struct {
	// The node's link delays and loses packets in both directions, and takes byteTime for each byte of a stream.
	delay, byteTime time.Duration
	loss            float64
	// The node cannot send to the peers in cannotSendTo, nor hear those in cannotHear.
	cannotSendTo, cannotHear map[*node]bool
	// dropsMessages and dropsTransfers discard the node's outgoing stream messages, and its outgoing datagrams with transfers.
	dropsMessages, dropsTransfers bool
	// omittedPercent of the transfers that peers forward to the node never reach its pool. It is always the same ones.
	omittedPercent int
	syncDelay      time.Duration
}

// sicknesses has a function for each way in which a node can count among the fifth that is not up.
var sicknesses = []struct {
	name  string
	begin func(*Cluster, *node)
}{
	{"omits-transfers", func(c *Cluster, n *node) { n.sickness.omittedPercent = []int{10, 50, 100}[c.random.IntN(3)] }},
	{"cannot-forward", func(_ *Cluster, n *node) { n.sickness.dropsTransfers = true }},
	{"cannot-relay", func(_ *Cluster, n *node) { n.sickness.dropsMessages = true }},
	{"slow-link", func(c *Cluster, n *node) { n.sickness.delay = c.drawDuration(50*time.Millisecond, time.Second) }},
	{"narrow-link", func(c *Cluster, n *node) {
		n.sickness.byteTime = c.drawDuration(time.Microsecond, 100*time.Microsecond)
	}},
	{"lossy-link", func(c *Cluster, n *node) { n.sickness.loss = 0.1 + 0.7*c.random.Float64() }},
	{"cut-from-site", func(c *Cluster, n *node) {
		site := c.random.IntN(siteCount)
		c.cutFromPeers(n, func(peer *node) bool { return peer.site == site })
	}},
	{"cut-from-some", func(c *Cluster, n *node) {
		share := c.random.Float64()
		c.cutFromPeers(n, func(*node) bool { return c.drawChance(share) })
	}},
	{"slow-disk", func(c *Cluster, n *node) { n.sickness.syncDelay = c.drawDuration(50*time.Millisecond, 2*time.Second) }},
	{"slow-core", func(c *Cluster, n *node) { n.machine.slowdown = 4 + 60*c.random.Float64() }},
	{"faulty-release", func(c *Cluster, n *node) { n.switchRelease(faultyReleases[c.random.IntN(len(faultyReleases))]) }},
	{"paused", func(_ *Cluster, n *node) { n.paused = true }},
	{"crashed", func(_ *Cluster, n *node) { n.crash() }},
}

// cutFromPeers cuts the links between n and the peers that match, in one direction or in both.
func (c *Cluster) cutFromPeers(n *node, matches func(*node) bool) {
	peers := map[*node]bool{}
	for _, peer := range c.nodes {
		peers[peer] = matches(peer)
	}
	direction := c.random.IntN(4)
	if direction != 0 {
		n.sickness.cannotSendTo = peers
	}
	if direction != 1 {
		n.sickness.cannotHear = peers
	}
}

// beginSickness gives n the sickness at index in sicknesses.
func (c *Cluster) beginSickness(n *node, index int) {
	sicknesses[index].begin(c, n)
	described := n.sickness
	described.cannotSendTo, described.cannotHear = nil, nil
	c.noteFault(fmt.Sprintf("%s %v, slowdown %.0f, with %s as the proposer, on", sicknesses[index].name, described, n.machine.slowdown, c.findProposer().name), n)
}

// endSickness ends every fault of the node, and starts its process if necessary.
func (n *node) endSickness() {
	n.sickness, n.machine.slowdown = sickness{}, 1
	n.rollBackRelease()
	n.start()
	n.resume()
}
