package sim

import (
	"fmt"
	"testing"
	"time"
)

// packetOverhead is the size of the IPv4, UDP and transport headers, and of the MAC.
const packetOverhead = 20 + 8 + 42 + 12

// setMTU drops the larger datagrams to n. A black hole also drops the stream messages that need a larger segment.
func (n *node) setMTU(mtu int, isBlackHole bool) {
	if n.degradation.maxDatagramSize = mtu - packetOverhead; isBlackHole {
		n.degradation.maxMessageSize = mtu - packetOverhead
	}
}

func TestProposerWithSmallMTUKeepsP3(t *testing.T) {
	for _, mtu := range []int{1280, 576} {
		for _, isBlackHole := range []bool{false, true} {
			requirePromisedLatency(t, fmt.Sprintf("mtu=%d,black-hole=%t", mtu, isBlackHole), 3, newReferenceConfig(1, 6), 3000, func(c *Cluster) {
				degraded := c.findProposer()
				degraded.setMTU(mtu, isBlackHole)
				c.runFor(3 * time.Second)
			})
		}
	}
}

func TestNetworkWithSmallMTUKeepsP3(t *testing.T) {
	requirePromisedLatency(t, "mtu=1280", 3, newReferenceConfig(1, 6), 3000, func(c *Cluster) {
		for _, n := range c.nodes {
			n.setMTU(1280, false)
		}
		c.runFor(3 * time.Second)
	})
}
