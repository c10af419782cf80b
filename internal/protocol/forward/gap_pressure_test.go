package forward_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/parttest"
)

func TestAccountWithManyGapsMustCloseSomeDuringABacklog(t *testing.T) {
	const gapCount = ledger.MaxAccountGaps / 2
	const nextNonce = 2 * gapCount
	h := newHolder(parttest.New(t, 9))
	h.useGaps(t, 1, gapCount)
	h.useGaps(t, 2, 3*gapCount/2)
	require.NoError(t, h.Submit(newTransfer(1, nextNonce+1000), overdueAge), "there is no backlog")

	h.extendChain(t, chain.FlagBacklog)
	require.ErrorIs(t, h.Submit(newTransfer(1, nextNonce+2000), overdueAge), forward.ErrAccountFull)
	require.ErrorIs(t, h.Submit(newTransfer(2, 2*nextNonce), 0), forward.ErrAccountFull)
	require.ErrorIs(t, h.CheckThrottle(newTransfer(2, 2*nextNonce).Payment, 0), forward.ErrAccountFull)
	require.NoError(t, h.Submit(newTransfer(1, nextNonce+2000), 0), "it can still be answered in time")
	require.NoError(t, h.Submit(newTransfer(1, 100), overdueAge), "it closes a gap")
	require.NoError(t, h.Submit(newTransfer(1, nextNonce+256), overdueAge), "it is near the next nonce")
	require.NoError(t, h.Submit(newTransfer(3, nextNonce), overdueAge), "another account")
	for offset := range uint64(300) {
		require.NoError(t, h.Submit(newTransfer(2, 3*gapCount+offset), 0), "the run opens no gap")
	}
}

func TestLargeRosterTakesLittleOfABacklog(t *testing.T) {
	h := newHolder(parttest.New(t, 2000))
	h.extendChain(t, chain.FlagBacklog)
	require.Equal(t, 24, h.submit(100, 100, overdueAge))
	require.Equal(t, 100, h.submit(100, 100, 0), "a burst of new transfers")
}
