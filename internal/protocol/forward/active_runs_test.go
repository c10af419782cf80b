package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/mempool"
)

// attachNonces extends the preferred chain by a block that uses nonces of account 1.
func (h *holder) attachNonces(nonces ...uint64) {
	var transfers []chain.Transfer
	for _, nonce := range nonces {
		transfers = append(transfers, *newTransfer(1, nonce))
	}
	h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}, transfers...))
	h.NoteChanges(new(h.Chain.TakeChanges()))
}

func TestSpreadRunIsForwardedOnceABlockExtendsIt(t *testing.T) {
	const shareLength, nodeCount = 200, 4
	for name, hasFreeGap := range map[string]bool{"at the gap limit": false, "with one free gap": true} {
		t.Run(name, func(t *testing.T) {
			h := newHolderAtGapLimit(t, 9)
			for index := range uint64(shareLength) {
				require.NoError(t, h.Submit(newTransfer(1, nextNonceAtLimit+nodeCount*(index+1)), overdueAge))
			}
			require.Empty(t, h.forwardAndAcknowledge(time.Second))
			if hasFreeGap {
				h.attachNonces(1, nextNonceAtLimit)
			} else {
				require.NoError(t, h.Submit(newTransfer(1, nextNonceAtLimit+10_000), overdueAge), "beyond the lookahead")
				h.attachNonces(nextNonceAtLimit)
			}
			require.Len(t, h.forwardAndAcknowledge(300*time.Millisecond), shareLength)
			h.attachNonces(nextNonceAtLimit+1, nextNonceAtLimit+20_000)
			require.Empty(t, h.forwardAndAcknowledge(300*time.Millisecond), "within the lookahead interval")
			require.Len(t, h.forwardAndAcknowledge(2*time.Second), shareLength, "the run has grown since the last send")
			require.Empty(t, h.forwardAndAcknowledge(5*time.Second), "the run has stopped")
		})
	}
}

func TestFullNodeAdmitsTheLookaheadOfAnActiveRun(t *testing.T) {
	h := newHolderAtGapLimit(t, 9)
	for nonce := uint64(1 << 20); h.Submit(newTransfer(1, nonce), overdueAge) == nil; nonce++ {
	}
	require.ErrorIs(t, h.Submit(newTransfer(1, nextNonceAtLimit+2), overdueAge), forward.ErrAccountFull)
	h.attachNonces(nextNonceAtLimit)
	for offset := range uint64(2000) {
		require.NoError(t, h.Submit(newTransfer(1, nextNonceAtLimit+2+offset), overdueAge))
	}
	require.ErrorIs(t, h.Submit(newTransfer(1, nextNonceAtLimit+10_000), overdueAge), forward.ErrAccountFull)
	h.Now += time.Minute
	require.ErrorIs(t, h.Submit(newTransfer(1, nextNonceAtLimit+2010), overdueAge), forward.ErrAccountFull)
}

func TestPoolFullOfWaitingTransfersAdmitsTheLookaheadOfAnActiveRun(t *testing.T) {
	const runLength = 100
	h := newHolderAtGapLimit(t, 1)
	for offset := range uint64(mempool.MaxPooled / 2) {
		if h.receiveTransfer(newTransfer(1, 1<<20+2*offset), 0); offset%1024 == 0 {
			runForwarder(h.Validator, h.Forwarder, time.Millisecond)
		}
	}
	h.attachNonces(nextNonceAtLimit)
	for offset := range uint64(runLength) {
		h.receiveTransfer(newTransfer(1, nextNonceAtLimit+1+offset), 0)
	}
	runForwarder(h.Validator, h.Forwarder, 10*time.Millisecond)
	require.Len(t, h.buildNextBlock().Transfers, runLength)
}

// selectSpreadRun returns how many of runLength consecutive nonces of account 1 the proposer's next block holds, if they
// arrive from two entry validators after otherAccountCount other accounts have each sent a lookahead of 2,000.
func selectSpreadRun(t *testing.T, otherAccountCount uint32, runLength uint64) int {
	h := newHolderAtGapLimit(t, 1)
	extensions := []chain.Transfer{*newTransfer(1, nextNonceAtLimit)}
	for index := range otherAccountCount {
		fillAccountNonceWindow(t, h.Validator, 2+index)
		extensions = append(extensions, *newTransfer(2+index, nextNonceAtLimit))
	}
	h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}, extensions...))
	h.NoteChanges(new(h.Chain.TakeChanges()))
	for index := range otherAccountCount {
		for offset := range uint64(2000) {
			h.receiveTransfer(newTransfer(2+index, nextNonceAtLimit+200+offset), overdueAge)
		}
		runForwarder(h.Validator, h.Forwarder, 10*time.Millisecond)
	}
	require.Empty(t, h.buildNextBlock().Transfers)
	for firstOffset := range uint64(2) {
		for offset := firstOffset; offset < runLength; offset += 2 {
			h.receiveTransfer(newTransfer(1, nextNonceAtLimit+1+offset), 0)
		}
	}
	runForwarder(h.Validator, h.Forwarder, 10*time.Millisecond)
	return len(h.buildNextBlock().Transfers)
}

func TestOtherAccountsLookaheadLeavesRoomForASpreadRun(t *testing.T) {
	const runLength = 200
	require.Equal(t, runLength, selectSpreadRun(t, 7, runLength))
	require.Equal(t, runLength, selectSpreadRun(t, 9, runLength))
	require.Equal(t, runLength, selectSpreadRun(t, 20, runLength))
}

func TestLookaheadIsNoBacklogAtTheProposer(t *testing.T) {
	const runCount, runSpacing, overdueCount = 9, 1 << 20, 1000
	for name, hasFreeGap := range map[string]bool{"at the gap limit": false, "with one free gap": true} {
		t.Run(name, func(t *testing.T) {
			h := newHolderAtGapLimit(t, 1)
			for run := range uint64(runCount) {
				h.attachNonces(2*run+1, (run+1)*runSpacing, (run+1)*runSpacing+1)
			}
			for run := range uint64(runCount) {
				for offset := range uint64(2000) {
					h.receiveTransfer(newTransfer(1, (run+1)*runSpacing+100+offset), overdueAge)
				}
				runForwarder(h.Validator, h.Forwarder, 10*time.Millisecond)
			}
			require.Empty(t, h.buildNextBlock().Transfers)
			require.Equal(t, mempool.MaxPooled/2, h.CountPooled())
			if hasFreeGap {
				h.attachNonces(2*runCount + 1)
			}
			h.Now += time.Second
			for nonce := range uint64(overdueCount) {
				h.receiveTransfer(newTransfer(2, nonce), overdueAge)
			}
			require.Equal(t, overdueCount, h.CountUnverified())
		})
	}
}
