package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/parttest"
)

const maxRivals = 32

func newRival(nonce, amount uint64) *chain.Transfer {
	return &chain.Transfer{Payment: chain.Payment{From: 1, Nonce: nonce, Amount: amount}}
}

func TestNodeHoldsFewRivalsForOneNonce(t *testing.T) {
	h := newHolderAtGapLimit(t, 1)
	const waitingNonce = 1 << 40
	for amount := range uint64(maxRivals) {
		require.NoError(t, h.Submit(newRival(waitingNonce, amount), 0))
	}
	require.ErrorIs(t, h.Submit(newRival(waitingNonce, maxRivals), 0), forward.ErrAccountFull)
	require.NoError(t, h.Submit(newRival(waitingNonce, 0), 0), "a resend is no further rival")
	h.AdoptPending(&forward.PendingTransfer{Transfer: *newRival(waitingNonce, maxRivals), IsAdopted: true})
	require.Equal(t, maxRivals, h.CountPending())
}

func TestPoolHoldsFewRivalsForOneNonce(t *testing.T) {
	h := newHolder(parttest.New(t, 9))
	for amount := range uint64(10 * maxRivals) {
		h.receiveTransfer(newRival(0, amount), 0)
	}
	runForwarder(h.Validator, h.Forwarder, 100*time.Millisecond)
	require.Equal(t, maxRivals, h.CountPooled())
}

func TestRivalsThatAwaitAKeyDoNotKeepOutAUsableOne(t *testing.T) {
	_, forwarder := startReplacement(t)
	for amount := range uint64(maxRivals) {
		require.NoError(t, forwarder.Submit(signWithSecondKey(newRival(1, amount)), 0))
	}
	require.ErrorIs(t, forwarder.Submit(signWithSecondKey(newRival(1, maxRivals)), 0), forward.ErrAccountFull)
	require.NoError(t, forwarder.Submit(newRival(1, maxRivals), 0))
}
