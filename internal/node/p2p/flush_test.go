package p2p

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMessagesThatOverflowTheSocketArriveWholeAndInOrder(t *testing.T) {
	const messageCount = 30
	receiver := listenNode(t, newTestConfig(2))
	received := make(chan []byte)
	receiver.runWithHandlers(t, Handlers{ReceiveMessage: func(message Message) {
		select {
		case received <- message.Payload:
		case <-t.Context().Done():
		}
	}})
	sender := startNode(t, newTestConfig(1))
	sender.introducePeer(receiver)
	sender.sendMessage(2)
	require.Empty(t, <-received)

	for index := range byte(messageCount) { // The receiver reads only the first meanwhile.
		sender.sendMessage(2, []byte{index}, bytes.Repeat([]byte{index}, maxImmediateBytes-1))
	}
	for index := range byte(messageCount) {
		require.True(t, bytes.Equal(bytes.Repeat([]byte{index}, maxImmediateBytes), <-received), "message %d", index)
	}
}

func TestTailOfALargeMessageIsReadIntoClaimedMemory(t *testing.T) {
	receiver, received, memory := listenNode(t, newTestConfig(2)), make(chan Message, 2), make([]byte, minSplitBytes)
	receiver.runWithHandlers(t, Handlers{ReceiveMessage: func(message Message) { received <- message }, HeadSize: 3, ClaimTail: func(head []byte, _ int) []byte {
		return map[string][]byte{"yes": memory}[string(head)]
	}})
	sender, tail := startNode(t, newTestConfig(1)), bytes.Repeat([]byte{7}, minSplitBytes)
	sender.introducePeer(receiver)
	sender.sendMessage(2, []byte("yes"), tail)
	sender.sendMessage(2, []byte("not"), tail)
	claimed, unclaimed := <-received, <-received
	require.Equal(t, [][]byte{[]byte("yes"), tail, tail}, [][]byte{claimed.Payload, claimed.Tail, memory})
	require.Equal(t, [][]byte{append([]byte("not"), tail...), nil}, [][]byte{unclaimed.Payload, unclaimed.Tail})
}
