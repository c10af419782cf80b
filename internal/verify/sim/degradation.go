package sim

import (
	"time"
)

// degradation is a fault that leaves a node's process alive. The zero value is a healthy node.
type degradation struct {
	// damagesChunks changes one byte of each chunk that the node sends.
	damagesChunks bool
	// The node's link delays and loses packets in both directions, and takes byteTime for each byte of a stream.
	delay, byteTime time.Duration
	loss            float64
	// The node cannot send to the peers in cannotSendTo, nor hear those in cannotHear.
	cannotSendTo, cannotHear map[*node]bool
	// dropsMessages and dropsTransfers discard the node's outgoing stream messages, and its outgoing datagrams with transfers.
	dropsMessages, dropsTransfers bool
	// maxDatagramSize and maxMessageSize, unless they are 0, discard larger incoming datagrams and stream messages.
	maxDatagramSize, maxMessageSize int
	// omittedPercent of the transfers that peers forward to the node never reach its pool. It is always the same ones.
	omittedPercent int
	syncDelay      time.Duration
	// minBusyShare is the least load that the node measures.
	minBusyShare float64
	// rewriteDatagram, unless it is nil, returns what is sent for each outgoing datagram, like a release with another encoding.
	rewriteDatagram func(payload []byte) []byte
}

// cutFromPeers cuts the links between n and the peers that match, in one direction or in both.
func (c *Cluster) cutFromPeers(n *node, matches func(*node) bool) {
	peers := map[*node]bool{}
	for _, peer := range c.nodes {
		peers[peer] = matches(peer)
	}
	direction := c.random.IntN(4)
	if direction != 0 {
		n.degradation.cannotSendTo = peers
	}
	if direction != 1 {
		n.degradation.cannotHear = peers
	}
}

// endDegradation ends every fault of the node, and starts its process if necessary.
func (n *node) endDegradation() {
	n.degradation, n.machine.slowdown, n.machine.commitTime = degradation{}, 1, 0
	n.rollBackRelease()
	n.start()
	n.resume()
}
