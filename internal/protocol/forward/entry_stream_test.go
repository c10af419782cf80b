package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
)

func TestStreamedTransfersLeaveRoomInTheInboxForDatagrams(t *testing.T) {
	v := parttest.New(t, 300)
	forwarder, nextAccount := newForwarder(v), uint32(0)
	receiveTransfers := func(from chain.ValidatorID, count int) (refusedCount int) {
		batch := message.Transfers{Stamp: 1, Ages: make([]time.Duration, count)}
		for range count {
			batch.Transfers, nextAccount = append(batch.Transfers, *newTransfer(nextAccount%50, uint64(nextAccount/50))), nextAccount+1
		}
		forwarder.ReceiveTransfers(from, &batch)
		_, acks := v.PopPackets(message.KindAck)
		return len(message.ReadAck(acks[0]).Refused)
	}
	for range mempool.MaxPending / message.TransfersPerMessage {
		receiveTransfers(1, message.TransfersPerMessage)
	}
	require.Equal(t, mempool.MaxPending/4, forwarder.CountUnverified())
	require.Zero(t, receiveTransfers(2, message.TransfersPerDatagram))
}
