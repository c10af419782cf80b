package forward_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/step"
)

// deliverTransfers delivers the stream messages of leaver to peer, and the acknowledgements back. It reports whether
// any was a delegation.
func deliverTransfers(leaver, peer *holder) (wasDelegated bool) {
	for _, sent := range leaver.PopOutput().Messages {
		reader := wire.NewReader(sent.Prefix)
		if kind, _ := message.ReadHeader(&reader); len(sent.Prefix) > 0 && kind == message.KindTransfers {
			batch := message.ReadTransfers(&reader)
			wasDelegated = wasDelegated || batch.IsDelegated
			peer.ReceiveTransfers(leaver.Self.ID, &batch)
			_, acks := peer.PopPackets(message.KindAck)
			leaver.NoteAck(message.ReadAck(acks[0]))
		}
	}
	return wasDelegated
}

// runDelegation runs leaver and peer for duration, and delivers the transfers of leaver.
func runDelegation(leaver, peer *holder, duration time.Duration) {
	const stepInterval = 25 * time.Millisecond
	for endAt := leaver.Now + duration; leaver.Now < endAt; leaver.Now += stepInterval {
		leaver.Step()
		deliverTransfers(leaver, peer)
		runForwarder(peer.Validator, peer.Forwarder, stepInterval)
	}
}

func TestSilentPeerDoesNotUseUpTheDelegationTimeout(t *testing.T) {
	const transferCount = 4900
	leaver, peer := newHolderAtGapLimit(t, 6), newHolderAtGapLimit(t, 6)
	for offset := range uint64(transferCount) {
		require.NoError(t, leaver.Submit(newTransfer(1, nextNonceAtLimit+1+offset), overdueAge))
	}
	leaver.BeginDelegation(time.Second)
	var silentID chain.ValidatorID
	for ; !leaver.HasFinished(); leaver.Now += 5 * time.Millisecond {
		leaver.Step()
		leaver.Output.Messages = slices.DeleteFunc(leaver.Output.Messages, func(sent step.Message) bool {
			if len(sent.Prefix) > 0 {
				silentID = cmp.Or(silentID, sent.To)
			}
			return sent.To == silentID
		})
		deliverTransfers(leaver, peer)
		runForwarder(peer.Validator, peer.Forwarder, 5*time.Millisecond)
	}
	runForwarder(peer.Validator, peer.Forwarder, 100*time.Millisecond)
	require.Equal(t, transferCount, peer.CountPending())
}

// fillWithWaiting submits waiting transfers from firstNonce on, until the holder refuses one.
func (h *holder) fillWithWaiting(firstNonce uint64) {
	for nonce := firstNonce; h.Submit(newTransfer(1, nonce), overdueAge) == nil; nonce++ {
	}
}

func TestPeersThatRefuseClientsStillTakeAFullNodesWaitingTransfers(t *testing.T) {
	leaver := newHolderAtGapLimit(t, 4)
	leaver.fillWithWaiting(1 << 20)
	leaver.BeginDelegation(time.Minute)
	takenCount := 0
	for index := range uint64(3) {
		peer := newHolderAtGapLimit(t, 4)
		peer.fillWithWaiting((index + 2) << 20)
		ownCount := peer.CountPending()
		runDelegation(leaver, peer, time.Second)
		takenCount += peer.CountPending() - ownCount
		require.Equal(t, 1000, peer.submit(1000, 1, overdueAge), "another account")
	}
	require.Equal(t, leaver.CountPending(), takenCount)
	require.True(t, leaver.HasFinished())
}

func TestSlowAcknowledgementsCauseFewCopies(t *testing.T) {
	const ackDelay = 2 * time.Second
	leaver := newHolderAtGapLimit(t, 50)
	require.NoError(t, leaver.Submit(newTransfer(1, nextNonceAtLimit+1), overdueAge))
	leaver.BeginDelegation(10 * time.Second)
	acks, copyCount := map[time.Duration]message.Ack{}, 0
	for ; !leaver.HasFinished(); leaver.Now += time.Millisecond {
		leaver.Step()
		for _, sent := range leaver.PopOutput().Messages {
			reader := wire.NewReader(sent.Prefix)
			if kind, _ := message.ReadHeader(&reader); len(sent.Prefix) > 0 && kind == message.KindTransfers {
				acks[leaver.Now+ackDelay] = message.Ack{Stamp: message.ReadTransfers(&reader).Stamp}
				copyCount++
			}
		}
		if ack, isDue := acks[leaver.Now]; isDue {
			leaver.NoteAck(ack)
		}
	}
	require.True(t, leaver.ListPending(leaver.Now)[0].IsDelegated, "a late acknowledgement counts")
	require.LessOrEqual(t, copyCount, 4)
}

func TestDrainKeepsAWaitingTransferThatNoPeerTakes(t *testing.T) {
	earlierLeaver, leaver, peer := newHolderAtGapLimit(t, 4), newHolderAtGapLimit(t, 4), newHolderAtGapLimit(t, 4)
	require.NoError(t, leaver.Submit(newTransfer(1, nextNonceAtLimit+1), overdueAge))
	peer.fillWithWaiting(nextNonceAtLimit + 3)
	earlierLeaver.fillWithWaiting(1 << 20)
	earlierLeaver.BeginDrain()
	runDelegation(earlierLeaver, peer, 2*time.Second)
	leaver.BeginDrain()
	runDelegation(leaver, peer, 2*time.Second)
	require.True(t, leaver.HasFinished())
	require.True(t, leaver.ListPending(leaver.Now)[0].IsDelegated)
	require.True(t, peer.IsPending(newTransfer(1, nextNonceAtLimit+1).Payment))
}

func TestDrainWaitsWhileEveryPeerIsAtItsLimit(t *testing.T) {
	leaver, fullPeer, addedPeer := newHolderAtGapLimit(t, 4), newHolderAtGapLimit(t, 4), newHolderAtGapLimit(t, 4)
	require.NoError(t, leaver.Submit(newTransfer(1, nextNonceAtLimit+1), overdueAge))
	for index := range uint64(forward.MaxAdopted) {
		fullPeer.AdoptPending(&forward.PendingTransfer{Transfer: *newTransfer(1, 1<<20+index), Age: overdueAge, IsAdopted: true})
	}
	leaver.BeginDrain()
	runDelegation(leaver, fullPeer, 12*time.Second)
	require.False(t, leaver.HasFinished())
	require.Equal(t, 1, leaver.CountUndelegated())
	require.Equal(t, 1000, fullPeer.submit(1000, 1, overdueAge), "another account")
	runDelegation(leaver, addedPeer, 2*time.Second)
	require.True(t, leaver.HasFinished())
	require.Equal(t, 1, addedPeer.CountPending())
}

func TestDrainKeepsATransferThatItHasTakenOverAndNotYetVerified(t *testing.T) {
	h := newHolderAtGapLimit(t, 4)
	h.ReceiveTransfers(1, &message.Transfers{IsDelegated: true, Transfers: []chain.Transfer{*newTransfer(1, 1<<20)}, Ages: []time.Duration{0}})
	h.BeginDrain()
	require.False(t, h.HasFinished())
	require.Len(t, h.ListPending(h.Now), 1)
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
