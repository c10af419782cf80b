package p2p

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
)

// The bounds on time are lower ones, which a slow machine cannot violate.
func TestSlowLinkDelaysEveryServiceInBothDirections(t *testing.T) {
	t.Parallel()
	const delay = 40 * time.Millisecond
	slow, healthy := startPair(t)
	slow.SetLinkFaults([]nodeconfig.LinkFault{{DelayMs: 10}, {DelayMs: 30}})
	for _, pair := range [][2]*testNode{{slow, healthy}, {healthy, slow}} {
		startedAt := time.Now()
		requireAllServices(t, pair[0], pair[1])
		require.GreaterOrEqual(t, time.Since(startedAt), 4*(delay-timerSlack))
	}
}

func TestSlowLinkLimitsTheRate(t *testing.T) {
	t.Parallel()
	slow, healthy := startPair(t)
	slow.SetLinkFaults([]nodeconfig.LinkFault{{RateMbit: 8}})
	message := string(make([]byte, 200_000))
	for _, pair := range [][2]*testNode{{slow, healthy}, {healthy, slow}} {
		startedAt := time.Now()
		pair[0].sendMessage(pair[1].id, []byte(message))
		requireNextPayload(t, pair[1].messages, pair[0].id, message)
		require.GreaterOrEqual(t, time.Since(startedAt), 200*time.Millisecond-timerSlack)
	}
}

func TestLinkDropsDatagramsByLossAndByQueueTime(t *testing.T) {
	const count = 10_000
	node := listenNode(t, newTestConfig(1))
	countPassed := func(faults ...nodeconfig.LinkFault) (passedCount int) {
		link := newFaultyLink(faults, nodeconfig.Inbound)
		for range count {
			if _, passes := node.passDatagram(link, 0, 2, 1000); passes {
				passedCount++
			}
		}
		return passedCount
	}
	require.InDelta(t, count/4, countPassed(nodeconfig.LinkFault{Loss: 0.5}, nodeconfig.LinkFault{Loss: 0.5}), 8*math.Sqrt(count)/2)
	require.Equal(t, 201, countPassed(nodeconfig.LinkFault{RateMbit: 8}, nodeconfig.LinkFault{RateMbit: 80}))
	_, isDelivered := (&faultyLink{loss: 1}).drawRetransmissionStall(1)
	require.False(t, isDelivered)
}

func TestCutDropsOneDirectionOfSomePeers(t *testing.T) {
	t.Parallel()
	cut, kept := startPair(t)
	config := newTestConfig(3, cut.address)
	config.Self.Site = "site1"
	dropped := startNode(t, config)
	waitForFullMesh(t, cut, kept, dropped)
	for _, fault := range []nodeconfig.LinkFault{
		{IsCut: true, Direction: nodeconfig.Inbound, Peers: []string{"n3"}},
		{IsCut: true, Direction: nodeconfig.Outbound, Sites: []string{"site1"}},
		{IsCut: true, Direction: nodeconfig.Outbound, ExceptPeers: []string{"n1", "n2"}},
	} {
		cut.SetLinkFaults([]nodeconfig.LinkFault{fault})
		requireAllServices(t, cut, kept)
		requireAllServices(t, kept, cut)
		sender, receiver := dropped, cut
		if fault.Direction == nodeconfig.Outbound {
			sender, receiver = cut, dropped
		}
		sender.sendText(receiver.id, "cut")
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err := sender.Call(ctx, receiver.id, "echo", nil)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		receiver.sendText(sender.id, "other direction")
		requireNextPayload(t, sender.datagrams, receiver.id, "other direction")
		// The socket keeps the order, so this datagram shows that the dropped one has been read.
		kept.sendText(cut.id, "later")
		requireNextPayload(t, cut.datagrams, kept.id, "later")
		cut.SetLinkFaults(nil)
		requireAllServices(t, sender, receiver)
	}
}

func TestHealEndsTheWaitForANarrowLink(t *testing.T) {
	t.Parallel()
	slow, _ := startPair(t)
	slow.SetLinkFaults([]nodeconfig.LinkFault{{RateMbit: 0.001}}) // One window takes 116 s.
	link, result := slow.inboundLink.Load(), make(chan error, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	go func() {
		_, err := slow.passFrame(ctx, link, 0, windowSize)
		result <- err
	}()
	require.Eventually(t, func() bool {
		link.mutex.Lock()
		defer link.mutex.Unlock()
		return link.freeAt > slow.getTime()+time.Minute
	}, 20*time.Second, time.Millisecond)
	slow.SetLinkFaults(nil)
	require.NoError(t, <-result)
}
