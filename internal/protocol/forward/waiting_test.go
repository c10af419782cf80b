package forward_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/parttest"
)

// fillNonceWindow accepts the even nonces of account 1 until it can open no further gap.
func fillNonceWindow(t *testing.T, v *parttest.Validator) { fillAccountNonceWindow(t, v, 1) }

func fillAccountNonceWindow(t *testing.T, v *parttest.Validator, account uint32) {
	var transfers []chain.Transfer
	for index := range uint64(ledger.MaxAccountGaps + 1) {
		transfers = append(transfers, *newTransfer(account, 2*index))
	}
	for part := range slices.Chunk(transfers, chain.DefaultBlockTransfers) {
		require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{}, part...)}))
		v.SyncLog()
		v.Chain.TakeChanges()
	}
	v.Now += time.Second
}

func TestWaitingTransfersLeaveRoomForTheirPredecessors(t *testing.T) {
	for name, wereUsable := range map[string]bool{"waiting when submitted": false, "waiting since a later block": true} {
		t.Run(name, func(t *testing.T) {
			v := parttest.New(t, 1)
			forwarder := newForwarder(v)
			if !wereUsable {
				fillNonceWindow(t, v)
			}
			for nonce, err := uint64(4*ledger.MaxAccountGaps), error(nil); err == nil; nonce += 2 {
				err = forwarder.Submit(newTransfer(1, nonce), 0)
			}
			if wereUsable {
				fillNonceWindow(t, v)
			}
			waitingCount := forwarder.CountPending()
			for index := range uint64(500) {
				require.NoError(t, forwarder.Submit(newTransfer(1, 2*index+1), time.Minute))
			}
			require.ErrorIs(t, forwarder.Submit(newTransfer(1, 1<<40), 0), forward.ErrAccountFull)
			require.True(t, wereUsable || waitingCount == 4915, "the node held %d waiting transfers", waitingCount)
		})
	}
}

func TestWaitingTransfersAreNoCongestion(t *testing.T) {
	v := parttest.New(t, 6)
	forwarder := newForwarder(v)
	fillNonceWindow(t, v)
	for index := range uint64(3000) {
		require.NoError(t, forwarder.Submit(newTransfer(1, 4*ledger.MaxAccountGaps+2*index), 0))
	}
	v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{Flags: chain.FlagBacklog}))
	require.NoError(t, forwarder.Submit(newTransfer(1, 1), 2*time.Second))
}

func TestOverflowOfWaitingTransfersLeavesRoomForOtherAccounts(t *testing.T) {
	for _, age := range []time.Duration{0, overdueAge} {
		h := newHolder(parttest.New(t, 1))
		// They are usable when they are submitted, so more of them come to wait than a node would take.
		for nonce := uint64(4 * ledger.MaxAccountGaps); h.Submit(newTransfer(1, nonce), 0) == nil; nonce += 2 {
		}
		fillNonceWindow(t, h.Validator)
		for index := range uint64(1000) {
			require.NoError(t, h.Submit(newTransfer(2, index), age), "consecutive nonces")
			require.NoError(t, h.Submit(newTransfer(3, 2*index+1), age), "nonces that alternate between two nodes")
			require.NoError(t, h.Submit(newTransfer(1, nextNonceAtLimit+index/10), age), "consecutive nonces at the gap limit")
		}
		require.ErrorIs(t, h.Submit(newTransfer(1, 1<<40), age), forward.ErrAccountFull)
	}
}

func TestOneAccountCannotTakeAllOfTheReservedRoom(t *testing.T) {
	h := newHolderAtGapLimit(t, 1)
	for nonce := uint64(nextNonceAtLimit); h.Submit(newTransfer(1, nonce), 0) == nil; nonce++ {
	}
	h.Now += time.Second
	require.Equal(t, 3000, h.submit(3000, 1, overdueAge))
}

func TestOneFreeGapDoesNotTurnWaitingTransfersIntoLoad(t *testing.T) {
	h := newHolderAtGapLimit(t, 9)
	for nonce := uint64(1 << 20); h.Submit(newTransfer(1, nonce), overdueAge) == nil; nonce += 2 {
	}
	require.Empty(t, h.forwardAndAcknowledge(time.Second))
	h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{Flags: chain.FlagBacklog}, *newTransfer(1, 1)))
	for nonce := range uint64(1000) {
		require.NoError(t, h.Submit(newTransfer(2, nonce), overdueAge))
	}
}

// useGaps accepts gapCount odd nonces of account, from 1 on.
func (h *holder) useGaps(t *testing.T, account uint32, gapCount uint64) {
	var transfers []chain.Transfer
	for index := range gapCount {
		transfers = append(transfers, *newTransfer(account, 2*index+1))
	}
	for part := range slices.Chunk(transfers, chain.DefaultBlockTransfers) {
		require.NoError(t, h.Chain.ImportAccepted([]*chain.Block{h.BuildBlock(h.Chain.GetRoot(), chain.Header{}, part...)}))
		h.SyncLog()
	}
	h.Chain.TakeChanges()
	h.Now += time.Second
}

// submitSparse submits every second nonce of account from firstNonce on, until the holder refuses one.
func (h *holder) submitSparse(account uint32, firstNonce uint64) {
	for nonce := firstNonce; h.Submit(newTransfer(account, nonce), 0) == nil; nonce += 2 {
	}
}

func TestLookaheadOfManyAccountsLeavesRoomForOtherAccounts(t *testing.T) {
	const accountCount, nextNonce = 9, 2 * ledger.MaxAccountGaps
	h := newHolder(parttest.New(t, 1))
	var extensions []chain.Transfer
	for account := range uint32(accountCount) {
		h.useGaps(t, account, ledger.MaxAccountGaps)
		extensions = append(extensions, *newTransfer(account, nextNonce))
	}
	h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}, extensions...))
	h.NoteChanges(new(h.Chain.TakeChanges()))
	for account := range uint32(accountCount) {
		for nonce := uint64(nextNonce + 100); h.Submit(newTransfer(account, nonce), 0) == nil; nonce++ {
		}
	}
	require.Greater(t, h.CountPending(), 24_000)
	for index := range uint64(1000) {
		require.NoError(t, h.Submit(newTransfer(accountCount, 2*index+1), overdueAge), "nonces that alternate between two nodes")
	}
	for index := range uint64(1000) {
		require.NoError(t, h.Submit(newTransfer(accountCount+1, index), overdueAge), "consecutive nonces")
	}
}

func TestAccountsThatUseUpTheirGapsElsewhereLeaveRoomForConsecutiveNonces(t *testing.T) {
	const accountCount = 12
	h := newHolder(parttest.New(t, 1))
	for account := range uint32(accountCount) {
		h.submitSparse(account, 1<<20)
		h.useGaps(t, account, ledger.MaxAccountGaps)
	}
	require.Greater(t, h.CountPending(), 28_600)
	for index := range uint64(600) {
		require.NoError(t, h.Submit(newTransfer(accountCount, index), overdueAge))
	}
	require.NoError(t, h.Submit(newTransfer(accountCount+1, 1), overdueAge), "a guaranteed gap")
}
