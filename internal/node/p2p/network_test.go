package p2p

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/credential/credentialtest"
	"rowena.example/snownet/internal/platform/transport"
)

// requireAllServices checks a datagram, a message and a call from sender to receiver.
func requireAllServices(t *testing.T, sender, receiver *testNode) {
	t.Helper()
	sender.sendText(receiver.id, "datagram")
	requireNextPayload(t, receiver.datagrams, sender.id, "datagram")
	sender.sendMessage(receiver.id, []byte("mess"), nil, []byte("age"))
	requireNextPayload(t, receiver.messages, sender.id, "message")
	sender.requireEcho(t, receiver.id)
}

func TestNodesFindEachOtherThroughOneLateBootstrapNode(t *testing.T) {
	t.Parallel()
	dead, late := listenNode(t, newTestConfig(99)), listenNode(t, newTestConfig(1))
	nodes := []*testNode{late}
	for id := chain.ValidatorID(2); id <= 12; id++ {
		nodes = append(nodes, startNode(t, newTestConfig(id, dead.address, late.address)))
	}
	nodes[1].waitForCounter(t, gossipPacketsSent, 4)
	late.runRecording(t)
	waitForFullMesh(t, nodes...)
	requireAllServices(t, nodes[3], nodes[7])

	nodes[3].SetArchive(true)
	clocktest.WaitUntil(t, testTimeout, "the archive flag has spread", func() bool { return nodes[7].findPeer("n4").Archive })
	requireAllServices(t, nodes[7], nodes[3])
	requireEqual(t, slices.IsSortedFunc(late.ListPeers(), func(a, b Peer) int { return b.LastHeard.Compare(a.LastHeard) }), true)
}

func TestListenNamesATakenPort(t *testing.T) {
	for _, protocol := range []string{"tcp", "udp"} {
		listener, connection, err := transport.OS{}.BindPort(netip.MustParseAddrPort("127.0.0.1:0"))
		require.NoError(t, err)
		address := transport.GetBoundAddress(listener)
		occupied, released := io.Closer(listener), io.Closer(connection)
		if protocol == "udp" {
			occupied, released = released, occupied
		}
		require.NoError(t, released.Close())
		config := newTestConfig(1)
		config.ListenAddress = address.String()
		_, err = Listen(config)
		requireErrorContains(t, err, fmt.Sprintf("port %d", address.Port()))
		requireErrorContains(t, err, "listen "+protocol)
		require.NoError(t, occupied.Close())
	}
}

func TestListenRefusesInvalidConfig(t *testing.T) {
	for expected, change := range map[string]func(*Config){
		"needs a credential":     func(c *Config) { c.Credential = nil },
		"invalid bootstrap":      func(c *Config) { c.BootstrapAddresses = []string{"127.0.0.1"} },
		"port from 0 to 65535":   func(c *Config) { c.ListenAddress = "127.0.0.1:70000" },
		"host to advertise":      func(c *Config) { c.Self.Address = ":0" },
		"receive interval 1s":    func(c *Config) { c.ReceiveInterval = time.Second },
		"has ID 0":               func(c *Config) { c.Self.ID = 0 },
		"at most 255 bytes":      func(c *Config) { c.Self.Release = strings.Repeat("r", 256) },
		"emulated round trip -1": func(c *Config) { c.EmulatedRoundTrips = map[string]time.Duration{"site1": -1} },
	} {
		config := newTestConfig(1)
		change(&config)
		_, err := Listen(config)
		requireErrorContains(t, err, expected)
	}
}

func TestOtherNetworksNeverJoin(t *testing.T) {
	for expected, change := range map[string]func(*Config){
		"another network": func(c *Config) { c.GenesisHash[0]++ },
		"certificate":     func(c *Config) { c.Credential = credentialtest.NewHost() },
	} {
		member := startNode(t, newTestConfig(1))
		config := newTestConfig(2, member.address)
		change(&config)
		outsider := startNode(t, config)
		member.waitForCounter(t, datagramsUnauthenticated, 1)

		outsider.introducePeer(member)
		_, err := outsider.Call(t.Context(), 1, "echo", nil)
		requireErrorContains(t, err, expected)
		outsider.sendMessage(1, []byte("message"))
		member.waitForCounter(t, streamsRefused, 2)
		requireEqual(t, len(member.ListPeers())+len(member.messages)+len(member.datagrams), 0)
	}
}

func TestInvalidDatagramsAreDroppedAndCounted(t *testing.T) {
	receiver, sender := startPair(t)
	client, err := net.Dial("udp", receiver.address)
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	codec := newPacketCodec(testCredential, testGenesis)
	valid := codec.encodePacket(nil, packetHeader{kind: kindPayload, sender: 7, receiver: 1}, []byte("payload"))
	for _, data := range [][]byte{
		{}, valid[:20], append(valid, make([]byte, 2000)...), valid[:len(valid)-1],
		codec.encodePacket(nil, packetHeader{kind: 200, sender: 7, receiver: 1}, nil),
		codec.encodePacket(nil, packetHeader{kind: kindPayload, sender: 7, receiver: 3}, nil),
		codec.encodePacket(nil, packetHeader{kind: kindPayload, sender: 7}, nil),
	} {
		_, err := client.Write(data)
		require.NoError(t, err)
	}
	receiver.waitForCounter(t, datagramsMalformed, 4)
	receiver.waitForCounter(t, datagramsUnauthenticated, 1)
	receiver.waitForCounter(t, datagramsMisaddressed, 2)

	largest := strings.Repeat("x", MaxDatagramSize)
	sender.SendDatagrams([]Datagram{{Peer: 1, Payload: []byte(largest + "x")}, {Peer: 42}, {Peer: 1, Payload: []byte(largest)}})
	requireNextPayload(t, receiver.datagrams, 2, largest)
	sender.waitForCounter(t, datagramsUnsent, 1)
	sender.waitForCounter(t, datagramsUnroutable, 1)
}

func TestBurstLongerThanABatchArrivesWithoutAllocation(t *testing.T) {
	receiver, sender := listenNode(t, newTestConfig(1)), listenNode(t, newTestConfig(2))
	sender.introducePeer(receiver)
	var burst []Datagram
	for index := range 2*transport.BatchSize + 3 {
		burst = append(burst, Datagram{Peer: 1, Payload: []byte(fmt.Sprint(index))})
	}
	sender.SendDatagrams(burst)
	receiver.runRecording(t)
	for _, expected := range burst {
		requireNextPayload(t, receiver.datagrams, 2, string(expected.Payload))
	}

	silent, delivered := listenNode(t, newTestConfig(3)), make(chan struct{})
	sender.introducePeer(silent)
	silent.runWithHandlers(t, Handlers{ReceiveDatagrams: func([]Datagram) { delivered <- struct{}{} }})
	single := []Datagram{{Peer: 3, Payload: make([]byte, MaxDatagramSize)}}
	requireEqual(t, testing.AllocsPerRun(2000, func() { sender.SendDatagrams(single); <-delivered }), 0)
}

func TestReceiveIntervalLosesNoDatagram(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 10 * time.Millisecond} {
		config := newTestConfig(1)
		config.ReceiveInterval, config.EmulatedRoundTrips = time.Millisecond, map[string]time.Duration{"site0": roundTrip}
		receiver, sender := startNode(t, config), listenNode(t, newTestConfig(2))
		sender.introducePeer(receiver)
		for burstSize := range 2 * transport.BatchSize {
			sender.SendDatagrams(slices.Repeat([]Datagram{{Peer: 1, Payload: []byte(fmt.Sprint(burstSize))}}, burstSize))
			for range burstSize {
				requireNextPayload(t, receiver.datagrams, 2, fmt.Sprint(burstSize))
			}
		}
	}
}

func TestAlarmFiresWithoutTrafficAndReplacesALaterOne(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Millisecond} {
		config := newTestConfig(1)
		config.ReceiveInterval = interval
		node, fired := listenNode(t, config), make(chan time.Time, 1)
		node.runWithHandlers(t, Handlers{HandleAlarm: func() { fired <- time.Now() }})
		for _, delay := range []time.Duration{0, 100 * time.Microsecond, 5 * time.Millisecond, -time.Second} {
			node.SetAlarm(time.Hour)
			earliest := time.Now().Add(delay)
			node.SetAlarm(delay)
			requireEqual(t, (<-fired).Before(earliest), false)
		}
	}
}

func TestReplyReachesAPeerWithoutARecord(t *testing.T) {
	receiver, sender := startNode(t, newTestConfig(1)), listenNode(t, newTestConfig(2))
	sender.introducePeer(receiver)
	sender.sendText(1, "query")
	requireNextPayload(t, receiver.datagrams, 2, "query")
	requireEqual(t, len(receiver.ListPeers()), 0)
	receiver.sendText(2, "answer")
	requireNextPayload(t, sender.runRecording(t).datagrams, 1, "answer")
}

func TestRestartedNodeReplacesItsPredecessor(t *testing.T) {
	for name, change := range map[string]func(config *Config, oldAddress string){
		"same port":   func(c *Config, oldAddress string) { c.ListenAddress = oldAddress },
		"new address": func(*Config, string) {},
		"new key":     func(c *Config, _ string) { c.Self.ID = 30 },
	} {
		for _, clockOffset := range []time.Duration{0, -time.Hour} {
			t.Run(fmt.Sprint(name, " clock offset ", clockOffset), func(t *testing.T) {
				first, second := startPair(t)
				old := startNode(t, newTestConfig(3, first.address))
				waitForFullMesh(t, first, second, old)
				requireAllServices(t, second, old)
				old.Close()

				config := newTestConfig(3, first.address)
				config.Self.Release = "restarted"
				config.readWallClock = func() time.Time { return time.Now().Add(clockOffset) }
				change(&config, old.address)
				restarted := startNode(t, config)
				clocktest.WaitUntil(t, testTimeout, "the new record has spread", func() bool { return second.findPeer("n3").Release == "restarted" })
				requireAllServices(t, second, restarted)
				requireEqual(t, len(second.ListPeers()), 2)
			})
		}
	}
}

func TestPeerFileReplacesBootstrapAddresses(t *testing.T) {
	t.Parallel()
	bootstrap, survivor := startPair(t)
	config := newTestConfig(3, bootstrap.address)
	config.PeerFile = filepath.Join(t.TempDir(), "peers.json")
	require.NoError(t, os.WriteFile(config.PeerFile, []byte("{damaged"), 0o600))
	node := startNode(t, config)
	clocktest.WaitUntil(t, testTimeout, "the running node has saved both peers", func() bool {
		data, _ := os.ReadFile(config.PeerFile)
		records, _ := parsePeerFile(data, testGenesis)
		return len(records) == 2
	})
	node.Close()
	bootstrap.Close()

	config.BootstrapAddresses = nil
	node = startNode(t, config)
	waitForFullMesh(t, node, survivor)
	requireAllServices(t, survivor, node)

	config.GenesisHash[0]++
	requireEqual(t, listenNode(t, config).findRoute(2), route{})
}

func TestSkewedClocksJoinAndAreReported(t *testing.T) {
	t.Parallel()
	first, second := startPair(t)
	var offset atomic.Int64
	config := newTestConfig(3, first.address)
	config.readWallClock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	skewed := startNode(t, config)
	for _, expected := range []time.Duration{5 * time.Minute, -5 * time.Minute} {
		offset.Store(int64(expected))
		clocktest.WaitUntil(t, testTimeout, "only the skewed node reports a skew", func() bool {
			return (skewed.GetClockSkew()-expected).Abs() < time.Second && first.GetClockSkew().Abs() < time.Second
		})
		waitForFullMesh(t, first, second, skewed)
		requireAllServices(t, skewed, second)
	}
}

func TestPartitionDropsAllTrafficUntilHealed(t *testing.T) {
	t.Parallel()
	first, second := startPair(t)
	requireAllServices(t, first, second)
	second.SetPartitionSide(5)
	newcomer := listenNode(t, newTestConfig(3, first.address, second.address))
	newcomer.SetPartitionSide(5)
	waitForFullMesh(t, second, newcomer.runRecording(t))

	for _, pair := range [][2]*testNode{{first, second}, {second, first}} {
		sender, receiver := pair[0], pair[1]
		expectedBytes := receiver.counters[streamBytesReceived].Load() + 1000
		sender.sendText(receiver.id, "cut")
		sender.sendMessage(receiver.id, make([]byte, 1000))
		receiver.waitForCounter(t, streamBytesReceived, expectedBytes)
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err := sender.Call(ctx, receiver.id, "echo", nil)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	requireEqual(t, first.findPeer("n3"), Peer{})

	second.SetPartitionSide(0)
	newcomer.SetPartitionSide(0)
	requireAllServices(t, first, second)
	requireAllServices(t, second, first)
	waitForFullMesh(t, first, second, newcomer)
}

// startRemotePair returns two nodes in different sites with an emulated round trip.
func startRemotePair(t testing.TB, roundTrip time.Duration) (first, second *testNode) {
	firstConfig := newTestConfig(1)
	firstConfig.EmulatedRoundTrips = map[string]time.Duration{"site1": roundTrip}
	first = startNode(t, firstConfig)
	secondConfig := newTestConfig(2, first.address)
	secondConfig.Self.Site, secondConfig.EmulatedRoundTrips = "site1", map[string]time.Duration{"site0": roundTrip}
	second = startNode(t, secondConfig)
	waitForFullMesh(t, first, second)
	return first, second
}

// The bound is a lower one, which a slow machine cannot violate.
func TestEmulatedRoundTripDelaysEveryService(t *testing.T) {
	t.Parallel()
	const roundTrip = 100 * time.Millisecond
	first, second := startRemotePair(t, roundTrip)
	startedAt := time.Now()
	requireAllServices(t, first, second)
	requireAllServices(t, second, first)
	if elapsed, minimum := time.Since(startedAt), 8*(roundTrip/2-timerSlack); elapsed < minimum {
		t.Fatalf("eight one-way trips took %v, expected at least %v", elapsed, minimum)
	}
	for index := range 50 {
		first.sendText(2, fmt.Sprint(index))
		first.sendMessage(2, []byte(fmt.Sprint(index)))
	}
	for index := range 50 {
		requireNextPayload(t, second.datagrams, 1, fmt.Sprint(index))
		requireNextPayload(t, second.messages, 1, fmt.Sprint(index))
	}
}
