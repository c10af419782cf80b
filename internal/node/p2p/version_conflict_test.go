package p2p

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/transport"
)

func sendOtherVersionDatagram(t *testing.T, socket transport.PacketSocket, receiver *testNode) {
	datagram := newPacketCodec(testCredential, testGenesis).encodePacket(nil, packetHeader{kind: kindPayload, sender: 7, receiver: receiver.id}, nil)
	datagram[0] = 1
	require.Equal(t, 1, socket.SendBatch([]transport.Packet{{Address: netip.MustParseAddrPort(receiver.address), Data: datagram}}))
}

// bindTestPort returns a TCP and a UDP socket with one address.
func bindTestPort(t *testing.T) (transport.StreamListener, transport.PacketSocket) {
	listener, socket, err := transport.OS{}.BindPort(netip.MustParseAddrPort("127.0.0.1:0"))
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = listener.Close(), socket.Close() })
	return listener, socket
}

func TestUnauthenticatedDatagramCausesNoVersionWarning(t *testing.T) {
	receiver, peer := startPair(t)
	_, socket := bindTestPort(t)
	for range 2 { // The receiver has finished the first once it counts the second.
		sendOtherVersionDatagram(t, socket, receiver)
	}
	receiver.waitForCounter(t, datagramsMalformed, 2)
	receiver.confirmVersionConflict(netip.MustParseAddrPort(peer.address))
	require.Empty(t, receiver.GetVersionConflict())
}

func TestBootstrapAddressOfOtherIPVersionIsNamedDespiteOtherPeers(t *testing.T) {
	first := startNode(t, newTestConfig(1))
	second := startNode(t, newTestConfig(2, first.address, "[::1]:1"))
	waitForFullMesh(t, first, second)
	waitForText(t, second.GetIPVersionConflict, "different IP versions")
	require.Empty(t, first.GetIPVersionConflict())
}
