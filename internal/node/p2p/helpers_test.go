package p2p

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/credential/credentialtest"
)

const testTimeout = 15 * time.Second

var (
	testCredential = credentialtest.NewHost()
	testGenesis    = chain.ComputeHash([]byte("test genesis"))
)

// testNode is a running Network on loopback that records what it receives.
type testNode struct {
	*Network
	address             string
	datagrams, messages chan Datagram
}

func newTestValidator(id chain.ValidatorID) chain.Validator {
	return chain.Validator{ID: id, Name: fmt.Sprintf("n%d", uint64(id)), Site: "site0"}
}

func newTestConfig(id chain.ValidatorID, bootstrapAddresses ...string) Config {
	return Config{
		Credential: testCredential, GenesisHash: testGenesis, Self: Peer{Validator: newTestValidator(id)},
		ListenAddress: "127.0.0.1:0", BootstrapAddresses: bootstrapAddresses,
		connectTimeout: testTimeout,
	}
}

// startRunningClock returns a clock that follows real time, but stands still while the process does,
// since a Ticker drops the ticks that its reader misses.
func startRunningClock(t *testing.T) func() time.Duration {
	const interval = 50 * time.Millisecond
	var tickCount atomic.Int64
	var counter sync.WaitGroup
	counter.Go(func() {
		for ticks := time.Tick(interval); ; tickCount.Add(1) {
			select {
			case <-ticks:
			case <-t.Context().Done():
				return
			}
		}
	})
	t.Cleanup(counter.Wait)
	return func() time.Duration { return time.Duration(tickCount.Load()) * interval }
}

// listenNode returns a node that is bound but does not run, like a paused process.
func listenNode(t testing.TB, config Config) *testNode {
	t.Helper()
	if test, isTest := t.(*testing.T); isTest {
		config.readExpiryClock = startRunningClock(test)
	}
	network, err := Listen(config)
	require.NoError(t, err)
	t.Cleanup(network.Close)
	return &testNode{network, network.GetSelf().Address, make(chan Datagram, 1024), make(chan Datagram, 1024)}
}

func (n *testNode) runWithHandlers(t testing.TB, handlers Handlers) {
	result := make(chan error, 1)
	ctx, cancel := context.WithCancel(context.Background())
	go func() { result <- n.Run(ctx, handlers) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-result)
	})
}

func (n *testNode) runRecording(t testing.TB) *testNode {
	recordPayload := func(destination chan Datagram, from chain.ValidatorID, payload []byte) {
		select {
		case destination <- Datagram{Peer: from, Payload: append([]byte(nil), payload...)}:
		default:
		}
	}
	n.Handle("echo", func(_ context.Context, _ chain.ValidatorID, request []byte) ([]byte, error) { return request, nil })
	n.runWithHandlers(t, Handlers{
		ReceiveDatagrams: func(datagrams []Datagram) {
			for _, datagram := range datagrams {
				recordPayload(n.datagrams, datagram.Peer, datagram.Payload)
			}
		},
		ReceiveMessage: func(message Message) { recordPayload(n.messages, message.From, message.Payload) },
	})
	return n
}

func startNode(t testing.TB, config Config) *testNode {
	t.Helper()
	return listenNode(t, config).runRecording(t)
}

// startPair returns nodes 1 and 2 once each has the other's claimed record version. A stream that is opened
// under a provisional version is replaced after the claim.
func startPair(t testing.TB) (first, second *testNode) {
	t.Helper()
	first = startNode(t, newTestConfig(1))
	second = startNode(t, newTestConfig(2, first.address))
	waitForFullMesh(t, first, second)
	clocktest.WaitUntil(t, testTimeout, "both routes have a claimed version", func() bool {
		return min(first.findRoute(second.id).version, second.findRoute(first.id).version) >= minClaimedVersion
	})
	return first, second
}

// introducePeer gives n the record of peer without any traffic. It first claims the name of peer, so that
// the record's version is final and no later claim replaces a stream to peer.
func (n *testNode) introducePeer(peer *testNode) {
	peer.updateGossip(peer.gossip.claimName)
	introduced := agedRecord{record: *peer.getOwnRecord()}
	n.updateGossip(func(now time.Duration) { n.gossip.book.mergeRecord(now, introduced) })
}

func (n *testNode) sendText(to chain.ValidatorID, text string) {
	n.SendDatagrams([]Datagram{{Peer: to, Payload: []byte(text)}})
}

func (n *testNode) findPeer(name string) Peer {
	for _, peer := range n.ListPeers() {
		if peer.Name == name {
			return peer
		}
	}
	return Peer{}
}

func (n *testNode) requireEcho(t testing.TB, to chain.ValidatorID) {
	t.Helper()
	response, err := n.Call(t.Context(), to, "echo", []byte("request"))
	require.NoError(t, err)
	requireEqual(t, string(response), "request")
}

func (n *testNode) waitForCounter(t testing.TB, which counter, minimum uint64) {
	t.Helper()
	clocktest.WaitUntil(t, testTimeout, fmt.Sprintf("%s >= %d", counterNames[which], minimum), func() bool { return n.GetCounters()[counterNames[which]] >= minimum })
}

// waitForFullMesh waits until each node lists the current key and address of every other.
func waitForFullMesh(t testing.TB, nodes ...*testNode) {
	t.Helper()
	for _, node := range nodes {
		for _, other := range nodes {
			clocktest.WaitUntil(t, testTimeout, fmt.Sprintf("%s lists %s", node.id, other.id), func() bool {
				listed := node.findPeer(other.GetSelf().Name)
				return node == other || (listed.ID == other.id && listed.Address == other.address)
			})
		}
	}
}

func receiveValue[T any](t testing.TB, source <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-source:
	case <-time.After(testTimeout):
		t.Fatal("timeout waiting for a value")
	}
	return value
}

func requireNextPayload(t testing.TB, source <-chan Datagram, expectedSender chain.ValidatorID, expected string) {
	t.Helper()
	if received := receiveValue(t, source); received.Peer != expectedSender || string(received.Payload) != expected {
		t.Fatalf("received %.40q from %s, expected %.40q from %s", received.Payload, received.Peer, expected, expectedSender)
	}
}

func requireErrorContains(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("got error %v, expected one containing %q", err, expected)
	}
}

func requireEqual[T comparable](t testing.TB, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("got %v, expected %v", actual, expected)
	}
}

func generateBytes(length int) []byte {
	data := make([]byte, length)
	requireValue(cryptorand.Read(data))
	return data
}

func (n *testNode) sendMessage(to chain.ValidatorID, parts ...[]byte) {
	n.QueueMessage(to, parts...)
	n.FlushMessages()
}
