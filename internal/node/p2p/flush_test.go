package p2p

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestMessagesThatOverflowTheSocketArriveWholeAndInOrder(t *testing.T) {
	const messageCount = 30
	receiver := listenNode(t, newTestConfig(2))
	received := make(chan []byte)
	receiver.runWithHandlers(t, Handlers{ReceiveMessage: func(_ chain.ValidatorID, payload []byte, _ time.Time) {
		select {
		case received <- payload:
		case <-t.Context().Done():
		}
	}})
	sender := startNode(t, newTestConfig(1))
	sender.introducePeer(receiver)
	sender.SendMessage(2)
	require.Empty(t, <-received)

	for index := range byte(messageCount) { // The receiver reads only the first meanwhile.
		sender.SendMessage(2, []byte{index}, bytes.Repeat([]byte{index}, maxImmediateBytes-1))
	}
	for index := range byte(messageCount) {
		require.True(t, bytes.Equal(bytes.Repeat([]byte{index}, maxImmediateBytes), <-received), "message %d", index)
	}
}
