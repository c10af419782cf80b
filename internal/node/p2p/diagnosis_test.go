package p2p

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/credential/credentialtest"
	"rowena.example/snownet/internal/platform/descriptors"
	"rowena.example/snownet/internal/platform/transport"
)

func waitForText(t *testing.T, getText func() string, expected string) {
	t.Helper()
	clocktest.WaitUntil(t, testTimeout, "the node reports "+expected, func() bool { return strings.Contains(getText(), expected) })
}

// startStreamOnlyPeer returns the address of a peer that has no UDP socket, and answers every hello with one of version.
func startStreamOnlyPeer(t *testing.T, version uint8) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return serveHellos(t, listener, version)
}

func serveHellos(t *testing.T, listener net.Listener, version uint8) string {
	listener = tls.NewListener(listener, testCredential.ServerTLSConfig())
	var server sync.WaitGroup
	t.Cleanup(func() { _ = listener.Close(); server.Wait() })
	answer := hello{version: version, genesisHash: testGenesis, purpose: purposeCall, sender: newTestRecord(9, "n9", 1, 9)}
	server.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			if first, err := readFrame(connection, maxHelloSize); err == nil && first.body[0] == 1 {
				_ = writeFrame(connection, 0, [][]byte{answer.encode()})
			}
			_ = connection.Close()
		}
	})
	return listener.Addr().String()
}

func TestIsolatedNodeNamesTheCause(t *testing.T) {
	t.Parallel()
	startOther := func(change func(*Config)) string {
		config := newTestConfig(1)
		change(&config)
		return startNode(t, config).address
	}
	nodes, logDirectory := map[string]*testNode{}, t.TempDir()
	for expected, address := range map[string]string{
		"another credential": startOther(func(c *Config) { c.Credential = credentialtest.NewHost() }),
		"has genesis":        startOther(func(c *Config) { c.GenesisHash[0]++ }),
		"but not over UDP":   startStreamOnlyPeer(t, ProtocolVersion),
		"no peer answers":    listenNode(t, newTestConfig(1)).address,
	} {
		logFile, err := os.Create(filepath.Join(logDirectory, expected))
		require.NoError(t, err)
		t.Cleanup(func() { _ = logFile.Close() })
		config := newTestConfig(2, address)
		config.Logger = slog.New(slog.NewTextHandler(logFile, nil))
		nodes[expected] = startNode(t, config)
	}
	for expected, node := range nodes {
		waitForText(t, node.GetIsolationCause, expected)
		logged, err := os.ReadFile(filepath.Join(logDirectory, expected))
		require.NoError(t, err)
		require.Contains(t, string(logged), "hears from no peer")
	}
}

// withRunningTimeout is context.WithTimeout on a clock that stands still while the process does, like that of startRunningClock.
func withRunningTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	const interval = 50 * time.Millisecond
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		ticks := time.Tick(interval)
		for range timeout / interval {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, cancel
}

func TestPeerWithAnotherProtocolVersionIsNamed(t *testing.T) {
	t.Parallel()
	const expected = "has protocol version 1 and this node has version 3"
	waitForText(t, startNode(t, newTestConfig(2, startStreamOnlyPeer(t, 1))).GetVersionConflict, expected)

	config := newTestConfig(1)
	config.withProbeTimeout = withRunningTimeout
	receiver := startNode(t, config)
	waitForFullMesh(t, receiver, startNode(t, newTestConfig(2, receiver.address)))
	listener, socket := bindTestPort(t)
	known := newTestRecord(9, "n9", 1, 9)
	known.Address = serveHellos(t, listener, 1)
	receiver.updateGossip(func(now time.Duration) { receiver.gossip.book.mergeRecord(now, agedRecord{record: known}) })
	sendOtherVersionDatagram(t, socket, receiver)
	waitForText(t, receiver.GetVersionConflict, expected)
}

func dialTestSocket(t *testing.T, protocol, address string) net.Conn {
	connection, err := net.Dial(protocol, address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestResentDatagramChangesNoRoute(t *testing.T) {
	t.Parallel()
	recorder, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = recorder.Close() }()
	sender := startNode(t, newTestConfig(2, recorder.LocalAddr().String()))
	buffer := make([]byte, maxPacketSize)
	length, _, err := recorder.ReadFrom(buffer)
	require.NoError(t, err)

	// The receiver first sees the recorded datagram as that of an unknown peer, and then of a known one.
	receiver := startNode(t, newTestConfig(1))
	resender := dialTestSocket(t, "udp", receiver.address)
	for range 2 {
		expectedCount := receiver.counters[datagramsReceived].Load() + 3
		for range 3 {
			_, err = resender.Write(buffer[:length])
			require.NoError(t, err)
		}
		receiver.waitForCounter(t, datagramsReceived, expectedCount)
		waitForFullMesh(t, receiver, sender)
		require.Equal(t, sender.address, receiver.findRoute(2).address.String())
	}
	require.NoError(t, resender.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, err = resender.Read(buffer)
	require.Error(t, err, "the receiver answered the resender")
}

// The test is not parallel, because its connections must all open within handshakeTimeout.
func TestIdleConnectionsKeepNoPeerOut(t *testing.T) {
	for _, greeting := range []string{"", "\x16"} {
		server, dialer := startPair(t)
		for range descriptors.GetBudget().PeerHandshakes + 10 {
			_, err := dialTestSocket(t, "tcp", server.address).Write([]byte(greeting))
			require.NoError(t, err)
		}
		dialer.requireEcho(t, server.id)
		// The slots were freed by eviction, and not by the handshake timeout.
		server.waitForCounter(t, handshakesEvicted, 11)
	}
}

func TestWildcardListenerFollowsTheAdvertisedIPVersion(t *testing.T) {
	t.Parallel()
	if !(transport.OS{}).IsLocalIP(netip.IPv6Loopback()) {
		t.Skip("the machine has no IPv6")
	}
	start := func(config Config) *testNode {
		config.ListenAddress, config.Self.Address = "0.0.0.0:0", "[::1]:0"
		return startNode(t, config)
	}
	first := start(newTestConfig(1))
	second := start(newTestConfig(2, first.address))
	waitForFullMesh(t, first, second)
	requireAllServices(t, first, second)
}

func TestUnusableAdvertisedAddressIsReplacedByTheOutboundOne(t *testing.T) {
	const outbound = "192.0.2.9:7000"
	for _, test := range []struct {
		configured, resolved, bound string
		wasLocal, isLocal           bool
		expected                    string
	}{
		{"debian:7000", "127.0.1.1:7000", "0.0.0.0:7000", false, true, outbound},
		{"192.0.2.1:7000", "192.0.2.1:7000", "0.0.0.0:7000", true, false, outbound},
		{"192.0.2.1:7000", "192.0.2.1:7000", "0.0.0.0:7000", false, false, "192.0.2.1:7000"}, // NAT
		{"127.0.0.1:7000", "127.0.0.1:7000", "0.0.0.0:7000", false, true, "127.0.0.1:7000"},
		{"localhost:7000", "127.0.0.1:7000", "127.0.0.1:7000", false, true, "127.0.0.1:7000"},
	} {
		chooser := advertiser{
			configured: test.configured, bound: netip.MustParseAddrPort(test.bound), wasLocal: test.wasLocal,
			resolve:        func(context.Context, string) (netip.AddrPort, error) { return netip.ParseAddrPort(test.resolved) },
			isLocal:        func(netip.Addr) bool { return test.isLocal },
			findOutboundIP: func(netip.AddrPort) netip.Addr { return netip.MustParseAddrPort(outbound).Addr() },
		}
		address, err := chooser.chooseAddress(t.Context(), make([]netip.AddrPort, 1))
		require.NoError(t, err)
		require.Equal(t, test.expected, address.String(), "%+v", test)
	}
}
