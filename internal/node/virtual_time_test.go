package node

import (
	"net/netip"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/transport/virtual"
)

// useVirtualHost gives n the virtual machine with the given number, and returns its address.
func (n *testNode) useVirtualHost(links *virtual.Network, number int) netip.Addr {
	host := links.NewHost(netip.AddrFrom4([4]byte{192, 0, 2, byte(number + 1)}))
	n.transport, n.bootClock = host, clock.NewVirtualBootClock()
	n.config.PeerAddress, n.config.APIAddress = netip.AddrPortFrom(host.GetIP(), 7000).String(), netip.AddrPortFrom(host.GetIP(), 7001).String()
	return host.GetIP()
}

// runInVirtualTime is synctest.Test on one thread, so t must not be parallel. The race detector can crash if two threads
// fire timers of one bubble at once (golang/go#78156).
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

func TestNodesSurviveAPartitionARestartAndAJoinInVirtualTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // The ends of connections are still in flight.
		network, links := createTestNetwork(t, 5, 12), virtual.NewNetwork(20*time.Millisecond)
		var addresses []netip.Addr
		for index, node := range network.nodes {
			addresses = append(addresses, node.useVirtualHost(links, index))
		}
		setLinksOfLast := func(link virtual.Link) {
			for _, other := range addresses[:4] {
				links.SetLink(other, addresses[4], link)
				links.SetLink(addresses[4], other, link)
			}
		}
		first, last := network.nodes[0], network.nodes[4]
		network.startNodes(network.nodes...)
		first.startLoad()

		setLinksOfLast(virtual.Link{IsCut: true})
		last.waitForStatus("it is stalled", func(status client.Status) bool { return status.Health == client.HealthStalled })
		payment := chain.Payment{From: 1, To: 2, Amount: 3}
		result := first.expectResult(payment, client.StatusAccepted, 0)
		setLinksOfLast(virtual.Link{Delay: 20 * time.Millisecond})
		last.expectResult(payment, client.StatusAccepted, result.Height)

		network.stopNodes(network.nodes[1])
		network.startNodes(network.nodes[1])
		joiner := network.createNode()
		joiner.useVirtualHost(links, 5)
		network.startNodes(joiner)
		joiner.expectResult(payment, client.StatusAccepted, result.Height)
		for _, other := range network.nodes[1:] {
			first.expectSameChain(other)
		}
	})
}
