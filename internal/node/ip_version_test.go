package node

import (
	"testing"

	"rowena.example/snownet/client"
)

func TestStatusNamesMixedIPVersionsAlthoughAPeerAnswers(t *testing.T) {
	network := newTestNetwork(t, 4)
	node := network.nodes[0]
	node.defaultBootstrapAddresses = []string{"[::1]:1"}
	node.start()
	network.nodes[1].start()
	peerNetwork := node.node.currentSession.Load().network
	node.waitForStatus("it is not isolated", func(client.Status) bool {
		return len(peerNetwork.ListPeers()) > 0 && peerNetwork.GetIsolationCause() == ""
	})
	node.waitForStatus("it names the IP versions", func(status client.Status) bool {
		return hasWarning(status, "different IP versions")
	})
}
