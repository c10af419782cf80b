package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/message"
)

// runDelegation delivers the stream messages of leaver to peer, and the acknowledgements back, for duration.
func runDelegation(leaver, peer *holder, duration time.Duration) {
	const stepInterval = 25 * time.Millisecond
	for endAt := leaver.Now + duration; leaver.Now < endAt; leaver.Now += stepInterval {
		leaver.Step()
		for _, sent := range leaver.PopOutput().Messages {
			reader := wire.NewReader(sent.Prefix)
			if kind, _ := message.ReadHeader(&reader); len(sent.Prefix) > 0 && kind == message.KindTransfers {
				peer.ReceiveTransfers(leaver.Self.ID, new(message.ReadTransfers(&reader)))
				_, acks := peer.PopPackets(message.KindAck)
				leaver.NoteAck(message.ReadAck(acks[0]))
			}
		}
		runForwarder(peer.Validator, peer.Forwarder, stepInterval)
	}
}

func TestLeavingNodeDelegatesItsWaitingTransfers(t *testing.T) {
	const transferCount, timeout = 1200, 2 * time.Second
	for name, isPeerLeaving := range map[string]bool{"the peer stays": false, "the peer leaves too": true} {
		t.Run(name, func(t *testing.T) {
			leaver, peer, expectedCount := newHolderAtGapLimit(t, 4), newHolderAtGapLimit(t, 4), transferCount
			for offset := range uint64(transferCount) {
				require.NoError(t, leaver.Submit(newTransfer(1, nextNonceAtLimit+1+offset), overdueAge))
			}
			if leaver.BeginDelegation(timeout); isPeerLeaving {
				peer.BeginDelegation(timeout)
				expectedCount = 0
			}
			require.False(t, leaver.HasFinished())
			runDelegation(leaver, peer, timeout/2)
			require.Equal(t, !isPeerLeaving, leaver.HasFinished())
			runDelegation(leaver, peer, timeout)
			require.True(t, leaver.HasFinished())
			require.Equal(t, expectedCount, peer.CountPending())
		})
	}
}
