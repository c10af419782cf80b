package p2p

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

func (n *testNode) countStreams() int {
	n.streams.mutex.Lock()
	defer n.streams.mutex.Unlock()
	return n.streams.count
}

func TestOneRelayStreamServesBothDirectionsUntilIdle(t *testing.T) {
	first, second := startPair(t)
	largest := generateBytes(MaxMessageSize)
	first.sendMessage(2, largest, []byte{0})
	first.sendMessage(2, largest[:10], largest[10:])
	requireNextPayload(t, second.messages, 1, string(largest))
	second.sendMessage(1, []byte("reply"))
	requireNextPayload(t, first.messages, 2, "reply")
	requireEqual(t, second.counters[streamsOpened].Load(), 1)
	requireEqual(t, first.counters[messagesDropped].Load(), 1)

	first.requireEcho(t, 2)
	first.streams.closeUnusedSince(0)
	requireEqual(t, first.countStreams(), 2)
	first.streams.closeUnusedSince(first.getTime() + 1)
	clocktest.WaitUntil(t, testTimeout, "the peer has closed its ends", func() bool { return second.countStreams() == 0 })
	requireAllServices(t, second, first)
}

func TestPausedPeersDoNotBlockOthers(t *testing.T) {
	t.Parallel()
	sender, healthy := startPair(t)
	// One peer never completes the handshake, and one stops reading after it.
	unaccepting, unreading := listenNode(t, newTestConfig(3)), listenNode(t, newTestConfig(4))
	resume := make(chan struct{})
	unreading.runWithHandlers(t, Handlers{ReceiveMessage: func(message Message) {
		from, payload := message.From, message.Payload
		if <-resume; len(payload) < 100 {
			unreading.messages <- Datagram{Peer: from, Payload: payload}
		}
	}})
	resumeReading := sync.OnceFunc(func() { close(resume) })
	defer resumeReading()
	sender.introducePeer(unaccepting)
	sender.introducePeer(unreading)

	block := make([]byte, 400<<10)
	for index := range 200 {
		sender.sendMessage(3, block)
		sender.sendMessage(4, block)
		sender.sendMessage(2, []byte(fmt.Sprint(index)))
		requireNextPayload(t, healthy.messages, sender.id, fmt.Sprint(index))
	}
	sender.waitForCounter(t, messagesDropped, 200)

	resumeReading()
	clocktest.WaitUntil(t, testTimeout, "the resumed peer receives messages", func() bool {
		sender.sendMessage(4, []byte("new"))
		return len(unreading.messages) > 0
	})
	clocktest.WaitUntil(t, testTimeout, "all queues are deleted", func() bool {
		sender.relay.mutex.Lock()
		defer sender.relay.mutex.Unlock()
		return len(sender.relay.byPeer) == 0
	})
}

func TestUndeliverableMessageExpiresByDefault(t *testing.T) {
	t.Parallel()
	sender, sentAt := listenNode(t, newTestConfig(1)), time.Now()
	sender.config.readExpiryClock = nil
	sender.sendMessage(2, []byte("message"))
	sender.waitForCounter(t, messagesDropped, 1)
	require.GreaterOrEqual(t, time.Since(sentAt), messageExpiry)
}

func TestQueuedMessageFollowsAPeerThatMoves(t *testing.T) {
	sender, old := startPair(t)
	old.Close()
	sender.sendMessage(2, []byte("queued"))
	sender.waitForCounter(t, dialFailures, 1)
	requireNextPayload(t, startNode(t, newTestConfig(2, sender.address)).messages, 1, "queued")
}

func TestStreamDialedWithAnOutdatedRecordIsReused(t *testing.T) {
	client, server := listenNode(t, newTestConfig(1)), startNode(t, newTestConfig(2))
	client.introducePeer(server)
	server.SetArchive(true) // It raises the record's version.
	client.requireEcho(t, 2)
	client.requireEcho(t, 2)
	requireEqual(t, client.counters[streamsOpened].Load(), 1)
}

func TestRelayQueueDropsOldestAndExpiredMessages(t *testing.T) {
	queue := &relayQueue{}
	for index := range maxQueuedMessages + 5 {
		queue.messages = append(queue.messages, &queuedMessage{queuedAt: time.Duration(index)})
	}
	requireEqual(t, queue.dropExcess(0), 5)
	requireEqual(t, queue.dropExcess(messageExpiry+7), 3)
	requireEqual(t, queue.messages[0].queuedAt, 8)
}

func TestStreamTableClosesTheLeastRecentlyUsedStream(t *testing.T) {
	const maxStreams = 20
	table := streamTable{byPeer: map[chain.ValidatorID][]*stream{}, capacity: maxStreams}
	var closed []int
	for index := range maxStreams + 1 {
		added := &stream{peer: chain.ValidatorID(index % 100), close: func() { closed = append(closed, index) }}
		added.usedAt.Store(int64(index ^ 7))
		requireEqual(t, table.addStream(added), index == maxStreams)
	}
	requireEqual(t, fmt.Sprint(closed, table.count), fmt.Sprint([]int{7}, maxStreams))
}

func TestCallLimitsAndErrors(t *testing.T) {
	client, server := startPair(t)
	largest := generateBytes(MaxResponseSize + 1)
	server.Handle("bulk", func(_ context.Context, from chain.ValidatorID, request []byte) ([]byte, error) {
		if len(request) > 1 {
			return nil, fmt.Errorf("%d bytes from %s", len(request), from)
		}
		return largest[:MaxResponseSize+len(request)], nil
	})
	response, err := client.Call(t.Context(), 2, "bulk", nil)
	require.NoError(t, err)
	requireEqual(t, bytes.Equal(response, largest[:MaxResponseSize]), true)

	for _, test := range []struct {
		method      string
		requestSize int
		expected    string
		isRemote    bool
	}{
		{"bulk", 1, "exceeds the limit", true},
		{"bulk", MaxRequestSize, "1048576 bytes from 0000000000000001", true},
		{"bulk", MaxRequestSize + 1, "must not exceed", false},
		{"missing", 0, `no method "missing"`, true},
	} {
		_, err := client.Call(t.Context(), 2, test.method, largest[:test.requestSize])
		requireErrorContains(t, err, test.expected)
		_, isRemote := errors.AsType[*RemoteError](err)
		requireEqual(t, isRemote, test.isRemote)
		require.NotErrorIs(t, err, ErrBusy)
	}
	server.Handle("busy", func(context.Context, chain.ValidatorID, []byte) ([]byte, error) {
		return nil, fmt.Errorf("%w: try later", ErrBusy)
	})
	_, err = client.Call(t.Context(), 2, "busy", nil)
	require.ErrorIs(t, err, ErrBusy)
	requireEqual(t, client.counters[streamsOpened].Load(), 1)
	_, err = client.Call(t.Context(), 42, "echo", nil)
	requireEqual(t, errors.Is(err, ErrUnknownPeer), true)

	// The idle stream is dead when the next call uses it.
	server.streams.closeUnusedSince(server.getTime() + 1)
	client.requireEcho(t, 2)
	client.Close()
	_, err = client.Call(t.Context(), 2, "echo", nil)
	requireEqual(t, errors.Is(err, ErrClosed), true)
}

func TestBusyServerRefusesCallsButServesOtherTraffic(t *testing.T) {
	t.Parallel()
	client, server := startPair(t)
	server.Handle("block", func(ctx context.Context, _ chain.ValidatorID, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan error, maxServedCalls+1)
	for range cap(results) {
		go func() {
			_, err := client.Call(ctx, 2, "block", nil)
			results <- err
		}()
	}
	requireErrorContains(t, receiveValue(t, results), "busy")
	requireEqual(t, server.counters[callsServed].Load(), maxServedCalls)
	client.sendMessage(2, []byte("message"))
	requireNextPayload(t, server.messages, 1, "message")
	client.sendText(2, "datagram")
	requireNextPayload(t, server.datagrams, 1, "datagram")

	cancel()
	for range maxServedCalls {
		requireEqual(t, errors.Is(receiveValue(t, results), context.Canceled), true)
	}
	clocktest.WaitUntil(t, testTimeout, "the canceled calls have freed their slots", func() bool { return len(server.calls.slots) == 0 })
	client.requireEcho(t, 2)
}
