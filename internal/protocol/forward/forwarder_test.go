package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/verification"
)

func newForwarder(v *parttest.Validator) *forward.Forwarder {
	return forward.New(v.Context, v.Chain, v.Peers, verification.New(v.Context, v.Chain, v.Peers, nil))
}

func newTransfer(account uint32, nonce uint64) *chain.Transfer {
	return &chain.Transfer{Payment: chain.Payment{From: account, Nonce: nonce}}
}

// runForwarder steps forwarder for duration, and returns the packets that it sends and their receivers.
func runForwarder(v *parttest.Validator, forwarder *forward.Forwarder, duration time.Duration) (receivers []chain.ValidatorID, batches []message.Transfers) {
	for endAt := v.Now + duration; v.Now < endAt; v.Now += time.Millisecond {
		if forwarder.Step(); len(v.Output.VerifyTransfers) > 0 {
			forwarder.ConfirmTransfers(nil)
		}
		ids, bodies := v.PopPackets(message.KindTransfers)
		for i, body := range bodies {
			receivers, batches = append(receivers, ids[i]), append(batches, message.ReadTransfers(body))
		}
	}
	return receivers, batches
}

func TestTransferTakesAnotherRouteUnlessItIsAcknowledged(t *testing.T) {
	for _, isAcknowledged := range []bool{false, true} {
		v := parttest.New(t, 9)
		forwarder := newForwarder(v)
		require.NoError(t, forwarder.Submit(newTransfer(1, 0), 300*time.Millisecond))
		receivers, batches := runForwarder(v, forwarder, 50*time.Millisecond)
		require.Equal(t, []chain.ValidatorID{v.Peers.GetID(v.Peers.GetRoles().Proposers[0])}, receivers)
		require.GreaterOrEqual(t, batches[0].Ages[0], 300*time.Millisecond)
		if isAcknowledged {
			forwarder.NoteAck(message.Ack{Stamp: batches[0].Stamp})
		}
		laterReceivers, _ := runForwarder(v, forwarder, 200*time.Millisecond)
		require.Equal(t, isAcknowledged, len(laterReceivers) == 0)
		require.NotContains(t, laterReceivers, receivers[0])
	}
}

func TestSilentPeersGetFewPackets(t *testing.T) {
	v := parttest.New(t, 300)
	forwarder := newForwarder(v)
	for nonce := range uint64(5000) {
		require.NoError(t, forwarder.Submit(newTransfer(uint32(nonce%50), nonce/50), 0))
	}
	_, batches := runForwarder(v, forwarder, time.Second)
	require.NotEmpty(t, batches)
	require.Less(t, len(batches)*message.TransfersPerDatagram, 5000/2)
}

func TestAcceptedBlockAnswersWinnerAndLoser(t *testing.T) {
	v := parttest.New(t, 9)
	forwarder, winner, loser := newForwarder(v), newTransfer(1, 0), newTransfer(1, 0)
	loser.To = 2
	require.NoError(t, forwarder.Submit(winner, 0))
	require.NoError(t, forwarder.Submit(loser, 0))
	require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{}, *winner)}))
	forwarder.NoteChanges(new(v.Chain.TakeChanges()))
	require.Empty(t, v.SyncLog().Decided, "the acceptance was not durable")
	forwarder.NoteChanges(new(v.Chain.TakeChanges()))
	require.Len(t, v.Output.Decided, 2)
	for _, decision := range v.Output.Decided {
		require.Equal(t, chain.NonceUse{Payment: winner.Payment, Height: 1, Outcome: chain.Accepted}, decision.Use)
	}
	require.ErrorIs(t, forwarder.Submit(loser, 0), forward.ErrNonceSettled)
}

func TestPeersInvalidTransferEntersNoBlock(t *testing.T) {
	v := parttest.New(t, 9)
	forwarder, valid := newForwarder(v), *newTransfer(2, 0)
	forwarder.ReceiveTransfers(1, &message.Transfers{Transfers: []chain.Transfer{*newTransfer(1, 0), valid}, Ages: make([]time.Duration, 2)})
	_, isReady := forwarder.SelectTransfers(v.Chain.GetRoot(), mempool.MaxPending, chain.DefaultBlockTransfers)
	require.False(t, isReady)
	forwarder.ConfirmTransfers([]int{0})
	selection, _ := forwarder.SelectTransfers(v.Chain.GetRoot(), mempool.MaxPending, chain.DefaultBlockTransfers)
	require.Equal(t, []chain.Transfer{valid}, selection.Loose)
}
