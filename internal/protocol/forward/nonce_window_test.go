package forward_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
)

// nextNonceAtLimit is the next nonce of account 1 after fillNonceWindow.
const nextNonceAtLimit = 2*ledger.MaxAccountGaps + 1

func newHolderAtGapLimit(t *testing.T, rosterSize int) *holder {
	h := newHolder(parttest.New(t, rosterSize))
	fillNonceWindow(t, h.Validator)
	h.Chain.TakeChanges()
	return h
}

func (h *holder) receiveTransfer(transfer *chain.Transfer, age time.Duration) {
	h.ReceiveTransfers(1, &message.Transfers{Transfers: []chain.Transfer{*transfer}, Ages: []time.Duration{age}})
}

// buildNextBlock returns the block that the holder would propose on its tip.
func (h *holder) buildNextBlock() *chain.Block {
	for {
		if selection, isReady := h.SelectTransfers(h.Chain.GetTip(), chain.DefaultBlockTransfers, chain.DefaultBlockTransfers); isReady {
			return h.BuildBlock(h.Chain.GetTip(), chain.Header{}, selection.Loose...)
		}
		h.ConfirmTransfers(nil)
	}
}

// forwardAndAcknowledge returns the transfers that the holder sends within duration. Each is promised for the next block.
func (h *holder) forwardAndAcknowledge(duration time.Duration) (sent []chain.Transfer) {
	for endAt := h.Now + duration; h.Now < endAt; {
		_, batches := runForwarder(h.Validator, h.Forwarder, time.Millisecond)
		for _, batch := range batches {
			sent = append(sent, batch.Transfers...)
			ack := message.Ack{Stamp: batch.Stamp, NextHeight: h.Chain.GetTip().Height + 1}
			h.NoteAck(ack)
		}
	}
	return sent
}

func TestClosedGapReleasesWaitingTransfersOneAtATime(t *testing.T) {
	h := newHolderAtGapLimit(t, 9)
	for index := range uint64(1000) {
		require.NoError(t, h.Submit(newTransfer(1, nextNonceAtLimit+10+2*index), 0))
	}
	h.forwardAndAcknowledge(3 * time.Second)
	h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}, *newTransfer(1, 3)))
	h.NoteChanges(new(h.Chain.TakeChanges()))
	require.Len(t, h.forwardAndAcknowledge(100*time.Millisecond), 1, "one block interval")
	selection, _ := h.SelectTransfers(h.Chain.GetTip(), 0, chain.DefaultBlockTransfers)
	require.Len(t, selection.Loose, 2, "the forwarded transfer, and the one that the selection releases")
	require.Zero(t, selection.Flags)
}

func TestClosedGapReleasesARunOfNoncesThatArrivedInDescendingOrder(t *testing.T) {
	const runLength = 200
	h := newHolderAtGapLimit(t, 1)
	for index := range uint64(runLength) {
		require.NoError(t, h.Submit(newTransfer(1, nextNonceAtLimit+runLength-index), 0))
	}
	h.forwardAndAcknowledge(3 * time.Second)
	require.Empty(t, h.buildNextBlock().Transfers)
	h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}, *newTransfer(1, 3)))
	h.NoteChanges(new(h.Chain.TakeChanges()))
	h.forwardAndAcknowledge(100 * time.Millisecond)
	require.Len(t, h.buildNextBlock().Transfers, runLength)
}

func TestProposerIsAccusedOnlyIfTheNonceWasUsableThroughoutItsBlock(t *testing.T) {
	closesGap, opensGap := *newTransfer(1, 1), *newTransfer(1, nextNonceAtLimit+10)
	for name, test := range map[string]struct {
		promised          *chain.Transfer
		included          []chain.Transfer
		expectsAccusation bool
	}{
		"the block took the last gap and closed another": {newTransfer(1, nextNonceAtLimit+20), []chain.Transfer{opensGap, closesGap}, false},
		"the block used the adjacent nonce":              {newTransfer(1, opensGap.Nonce-1), []chain.Transfer{opensGap}, false},
		"the last gap stayed available":                  {&opensGap, nil, true},
		"the transfer opens no gap":                      {newTransfer(1, 5), []chain.Transfer{opensGap, closesGap}, true},
		"another account opens a gap":                    {newTransfer(2, 7), []chain.Transfer{opensGap, closesGap}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHolderAtGapLimit(t, 3)
			incumbent := h.Peers.GetID(h.Peers.GetRoles().Proposers[0])
			h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}, *newTransfer(1, 3)))
			require.NoError(t, h.Submit(test.promised, 0))
			require.NotEmpty(t, h.forwardAndAcknowledge(50*time.Millisecond))
			h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{Proposer: incumbent}, test.included...))
			h.NoteChanges(new(h.Chain.TakeChanges()))
			h.Step()
			require.Equal(t, test.expectsAccusation, h.TakeOmission() == incumbent)
		})
	}
}

func TestOneBlockHoldsConsecutiveNoncesAtTheGapLimit(t *testing.T) {
	const transferCount = 300
	for _, age := range []time.Duration{0, overdueAge} {
		h := newHolderAtGapLimit(t, 1)
		for _, offset := range h.Random.Perm(transferCount) {
			h.receiveTransfer(newTransfer(1, nextNonceAtLimit+uint64(offset)), age)
		}
		h.receiveTransfer(newTransfer(1, nextNonceAtLimit+transferCount+1), age)
		runForwarder(h.Validator, h.Forwarder, 10*time.Millisecond)
		require.Equal(t, transferCount, len(h.buildNextBlock().Transfers))
	}
}

func TestWaitingTransfersAreForwardedWithTheirPredecessor(t *testing.T) {
	h := newHolderAtGapLimit(t, 9)
	for offset := range uint64(30) {
		require.NoError(t, h.Submit(newTransfer(1, nextNonceAtLimit+1+offset), overdueAge))
	}
	require.Empty(t, h.forwardAndAcknowledge(time.Second))
	require.NoError(t, h.Submit(newTransfer(1, nextNonceAtLimit), 0))
	require.Len(t, h.forwardAndAcknowledge(100*time.Millisecond), 31)
}

// Its predecessor may have entered through another validator.
func TestRecentWaitingTransferIsForwardedOnce(t *testing.T) {
	h := newHolderAtGapLimit(t, 9)
	require.NoError(t, h.Submit(newTransfer(1, nextNonceAtLimit+1), 0))
	require.Len(t, h.forwardAndAcknowledge(5*time.Second), 1)
}

func TestWaitingTransfersLeaveRoomInThePool(t *testing.T) {
	h := newHolderAtGapLimit(t, 1)
	for offset := range uint64(mempool.MaxPooled) {
		if h.receiveTransfer(newTransfer(1, nextNonceAtLimit+2+offset), 0); offset%1024 == 0 {
			runForwarder(h.Validator, h.Forwarder, time.Millisecond)
		}
	}
	h.receiveTransfer(newTransfer(1, nextNonceAtLimit), 0)
	require.Len(t, h.buildNextBlock().Transfers, 1)
}

// Otherwise a backup that holds the transfer would demote the proposer as silent.
func TestProposerHasWorkAfterItsBlockMadeASkippedTransferUsable(t *testing.T) {
	h := newHolderAtGapLimit(t, 1)
	h.Step()
	first := uint64(nextNonceAtLimit)
	h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}, *newTransfer(1, 1), *newTransfer(1, 3), *newTransfer(1, 5), *newTransfer(1, first+20), *newTransfer(1, first+22)))
	for _, offset := range []uint64{5, 10, 21} {
		h.receiveTransfer(newTransfer(1, first+offset), 0)
	}
	require.Len(t, h.AttachBlock(h.buildNextBlock()).Block.Transfers, 2)
	h.PopOutput()
	runForwarder(h.Validator, h.Forwarder, 110*time.Millisecond)
	_, hasWork := h.GetWork()
	require.True(t, hasWork)
}

func TestOtherAccountsCannotShrinkANonceWindow(t *testing.T) {
	h := newHolder(parttest.New(t, 1))
	var transfers []chain.Transfer
	for gap := range uint64(ledger.GuaranteedGaps) {
		transfers = append(transfers, *newTransfer(0, 2*gap+1))
	}
	for index := range uint64(ledger.MaxBorrowedGaps + ledger.MaxAccountGaps) {
		transfers = append(transfers, *newTransfer(uint32(1+index/ledger.MaxAccountGaps), 2*(index%ledger.MaxAccountGaps)+1))
	}
	for part := range slices.Chunk(transfers, chain.DefaultBlockTransfers) {
		require.NoError(t, h.Chain.ImportAccepted([]*chain.Block{h.BuildBlock(h.Chain.GetRoot(), chain.Header{}, part...)}))
		h.SyncLog()
	}
	h.receiveTransfer(newTransfer(0, 200), 0)
	h.receiveTransfer(newTransfer(0, 0), 0)
	require.Len(t, h.buildNextBlock().Transfers, 2)
}

func TestUnackedTimeEndsWhenNothingIsLeftToSend(t *testing.T) {
	h := newHolderAtGapLimit(t, 9)
	require.NoError(t, h.Submit(newTransfer(2, 0), 0))
	h.receiveTransfer(newTransfer(1, nextNonceAtLimit+1), overdueAge)
	runForwarder(h.Validator, h.Forwarder, 2*time.Second)
	require.Greater(t, h.GetUnackedTime(h.Now), time.Second)

	h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}, *newTransfer(2, 0)))
	runForwarder(h.Validator, h.Forwarder, time.Second)
	require.Zero(t, h.GetUnackedTime(h.Now))
}

func TestOneBlockHoldsConsecutiveNoncesBelowAUsedOne(t *testing.T) {
	const runLength, usedNonce = 200, nextNonceAtLimit + 1000
	for name, firstNonce := range map[string]uint64{"at the top of a gap": usedNonce - runLength, "filling a gap": nextNonceAtLimit} {
		t.Run(name, func(t *testing.T) {
			h := newHolderAtGapLimit(t, 1)
			h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}, *newTransfer(1, 1), *newTransfer(1, usedNonce)))
			for nonce := firstNonce; nonce < usedNonce; nonce++ {
				h.receiveTransfer(newTransfer(1, nonce), overdueAge)
			}
			runForwarder(h.Validator, h.Forwarder, 10*time.Millisecond)
			selection, _ := h.SelectTransfers(h.Chain.GetTip(), chain.DefaultBlockTransfers, chain.DefaultBlockTransfers)
			require.Len(t, selection.Loose, int(usedNonce-firstNonce))
			require.Len(t, h.BuildBlock(h.Chain.GetTip(), chain.Header{}, selection.Loose...).Transfers, len(selection.Loose))
		})
	}
}

func TestTransfersThatCompeteForOneGapLeaveRoomInThePool(t *testing.T) {
	h := newHolderAtGapLimit(t, 1)
	h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}, *newTransfer(1, 1)))
	for offset := range uint64(mempool.MaxPooled) {
		if h.receiveTransfer(newTransfer(1, nextNonceAtLimit+2+2*offset), 0); offset%1024 == 0 {
			runForwarder(h.Validator, h.Forwarder, time.Millisecond)
		}
	}
	runForwarder(h.Validator, h.Forwarder, time.Millisecond)
	pooledCount := h.CountPooled()
	for nonce := range uint64(100) {
		h.receiveTransfer(newTransfer(2, nonce), overdueAge)
	}
	require.Equal(t, pooledCount+100, h.CountPooled()+h.CountUnverified())
}

// fillPoolWithWaiting gives the holder's pool its limit of waiting transfers of account 1.
func (h *holder) fillPoolWithWaiting() {
	for offset := range uint64(mempool.MaxPooled / 4) {
		if h.receiveTransfer(newTransfer(1, 1<<20+2*offset), 0); offset%1024 == 1023 {
			runForwarder(h.Validator, h.Forwarder, 10*time.Millisecond)
		}
	}
}

func TestRefusedRunOfNoncesIsNotOfferedAgainAtOnce(t *testing.T) {
	const runLength = 2000
	h := newHolderAtGapLimit(t, 9)
	for offset := range uint64(runLength) {
		h.receiveTransfer(newTransfer(1, nextNonceAtLimit+offset), overdueAge)
	}
	batches := h.run(90*time.Millisecond, func(batch sentBatch, ack *message.Ack) bool {
		for index, transfer := range batch.Transfers.Transfers {
			if transfer.Nonce != nextNonceAtLimit {
				ack.Refused = append(ack.Refused, uint16(index))
			}
		}
		return true
	})
	var nonces []uint64
	for _, batch := range batches {
		for _, transfer := range batch.Transfers.Transfers {
			nonces = append(nonces, transfer.Nonce)
		}
	}
	require.NotEmpty(t, nonces)
	require.Equal(t, len(slices.Compact(slices.Sorted(slices.Values(nonces)))), len(nonces))
}

func TestStepEndsWhenTheOwnPoolRefusesARunOfNonces(t *testing.T) {
	const runLength = 100
	h := newHolderAtGapLimit(t, 1)
	for nonce := range uint64(chain.DefaultBlockTransfers) { // They fill the inbox.
		h.receiveTransfer(newTransfer(2, nonce), 0)
	}
	for offset := range uint64(runLength) {
		require.NoError(t, h.Submit(newTransfer(1, nextNonceAtLimit+offset), 0))
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		h.Step()
	}()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Fatal("Step has not returned after a minute")
	}
}

func TestPoolFullOfWaitingTransfersAdmitsConsecutiveNonces(t *testing.T) {
	const runLength = 200
	for _, age := range []time.Duration{0, overdueAge} {
		h := newHolderAtGapLimit(t, 1)
		h.fillPoolWithWaiting()
		for offset := range uint64(runLength) {
			h.receiveTransfer(newTransfer(1, nextNonceAtLimit+offset), age)
		}
		h.receiveTransfer(newTransfer(1, nextNonceAtLimit+runLength+1), age)
		require.Equal(t, runLength, h.CountUnverified())
		runForwarder(h.Validator, h.Forwarder, 10*time.Millisecond)
		require.Len(t, h.buildNextBlock().Transfers, runLength)
	}
}
