package forward_test

import (
	"testing"
	"time"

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

// acceptTransfers accepts a block without flags.
func (h *holder) acceptTransfers(t *testing.T, transfers ...chain.Transfer) {
	require.NoError(t, h.Chain.ImportAccepted([]*chain.Block{h.BuildBlock(h.Chain.GetRoot(), chain.Header{}, transfers...)}))
	h.SyncLog()
	h.NoteChanges(new(h.Chain.TakeChanges()))
}

func TestAccountAtItsGapLimitAddsNoWaitingTransfersDuringABacklog(t *testing.T) {
	const nextNonce = 2 * ledger.MaxAccountGaps
	h := newHolder(parttest.New(t, 9))
	h.useGaps(t, 1, ledger.MaxAccountGaps)
	require.NoError(t, h.Submit(newTransfer(1, nextNonce+1000), overdueAge), "there is no backlog")
	h.extendChain(t, chain.FlagBacklog)
	require.ErrorIs(t, h.Submit(newTransfer(1, nextNonce+2000), overdueAge), forward.ErrAccountFull)
	require.NoError(t, h.Submit(newTransfer(1, nextNonce+256), overdueAge), "it is near the next nonce")
}

func TestLeadIsBoundedOnlyWhileAnAccountIsReordered(t *testing.T) {
	const gapCount, nextNonce, farNonce = 3000, 6000, 1 << 40
	h := newHolder(parttest.New(t, 9))
	h.useGaps(t, 1, gapCount)
	h.extendChain(t, chain.FlagBacklog)
	h.acceptTransfers(t, *newTransfer(1, nextNonce-2))
	require.NoError(t, h.Submit(newTransfer(1, farNonce), overdueAge), "the late nonce was near the next one")

	h.acceptTransfers(t, *newTransfer(1, 0))
	require.ErrorIs(t, h.Submit(newTransfer(1, nextNonce+20_000), overdueAge), forward.ErrAccountFull)
	require.ErrorIs(t, h.CheckThrottle(newTransfer(1, nextNonce+20_000).Payment, overdueAge), forward.ErrAccountFull)
	require.NoError(t, h.Submit(newTransfer(1, nextNonce+8000), overdueAge), "the account has gaps to spare for this lead")
	require.NoError(t, h.Submit(newTransfer(1, 2*farNonce), 0), "it can still be answered in time")
	require.NoError(t, h.Submit(newTransfer(2, farNonce), overdueAge), "another account")

	h.Now += 4 * time.Second
	require.NoError(t, h.Submit(newTransfer(1, nextNonce+20_000), overdueAge), "no block has had a late nonce for 4 s")
}

// One worker pays from the first range, and another has begun the second. An overdue transfer then begins the third.
func TestLeasedNonceRangesAreNoReordering(t *testing.T) {
	const rangeSize = 100_000
	for name, test := range map[string]struct {
		oldGapCount      uint64
		timeSinceBacklog time.Duration
	}{
		"few gaps just after a backlog":  {1, 0},
		"many gaps long after a backlog": {ledger.MaxAccountGaps / 2, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHolder(parttest.New(t, 9))
			h.useGaps(t, 1, test.oldGapCount)
			h.extendChain(t, chain.FlagBacklog)
			h.Now += test.timeSinceBacklog
			h.acceptTransfers(t, *newTransfer(1, 2*test.oldGapCount), *newTransfer(1, rangeSize))
			require.NoError(t, h.Submit(newTransfer(1, 2*rangeSize), overdueAge))
		})
	}
}

// Each client has every second nonce, and the leader sends eight times as many. No block after the first has a backlog.
func TestClientsThatShareAnAccountStayAwayFromItsGapLimit(t *testing.T) {
	const leaderCount, laggardCount, blockCount = 1024, 128, 30
	h := newHolder(parttest.New(t, 9))
	h.extendChain(t, chain.FlagBacklog)
	leaderNonce, laggardNonce := uint64(1), uint64(0)
	for range blockCount {
		var transfers []chain.Transfer
		submitTransfers := func(nonce *uint64, count int) (admittedCount int) {
			for ; admittedCount < count && h.Submit(newTransfer(1, *nonce), overdueAge) == nil; admittedCount++ {
				transfers, *nonce = append(transfers, *newTransfer(1, *nonce)), *nonce+2
			}
			return admittedCount
		}
		require.Equal(t, laggardCount, submitTransfers(&laggardNonce, laggardCount), "transfers admitted of the laggard")
		require.Positive(t, submitTransfers(&leaderNonce, leaderCount), "transfers admitted of the leader")
		h.acceptTransfers(t, transfers...)
		require.False(t, h.Chain.GetState().Ledger.IsNearGapLimit(1), "the leader is at nonce %d, and the laggard at %d", leaderNonce, laggardNonce)
		h.Now += 200 * time.Millisecond
	}
}
