package forward_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/step"
	"rowena.example/snownet/internal/protocol/verification"
)

// addVerifier gives the holder a Verifier in a roster of nine machines, which all have load.
func (h *holder) addVerifier(signatureBudget int, load liveness.Load) *verification.Verifier {
	profiles, key := step.Profiles{}, verdict.DeriveKey(nil)
	for id := chain.ValidatorID(1); id <= 9; id++ {
		profiles[id] = step.Profile{Machine: step.MachineID(id), Build: key.GetBuild()}
	}
	h.Peers.SetProfiles(profiles)
	h.Peers.MergeHeartbeats(append([]byte{0, 0}, bytes.Repeat([]byte{0, liveness.BeatIncrement + byte(load)}, 9)...))
	h.Peers.SetOwnLoad(load)
	h.Parameters.SignatureBudget = signatureBudget
	accounts := make(chain.Accounts, parttest.AccountCount*chain.AccountSize)
	verifier := verification.New(h.Context, h.Chain, h.Peers, &verdict.Authority{Key: key, Machine: uint64(h.Self.ID), PublicKeys: accounts})
	h.Forwarder = forward.New(h.Context, h.Chain, h.Peers, verifier)
	return verifier
}

// exceedBudget shows verifier a block with one second of its budget.
func exceedBudget(verifier *verification.Verifier, budget int) {
	verifier.NoteChanges(&consensus.Changes{Held: []*consensus.Node{{Block: &chain.Block{Transfers: make([]chain.Transfer, budget)}}}})
}

func TestProposerGathersTheVerdictsThatBatchesLack(t *testing.T) {
	h := newProposingHolder(t)
	verifier := h.addVerifier(10, liveness.LowLoad)
	h.PromiseHeight(1)

	complete := chain.Batch{Transfers: h.newTransfers(10), Verdicts: make([]chain.Verdict, 3)}
	first, second := chain.Batch{Transfers: h.newTransfers(10), Verdicts: make([]chain.Verdict, 1)}, chain.Batch{Transfers: h.newTransfers(10)}
	require.EqualValues(t, 1, h.receiveBatch(complete, 0).NextHeight)
	require.Zero(t, h.receiveBatch(first, 0).NextHeight, "promised a batch that may miss the block")
	h.receiveBatch(second, 0)
	block, selection := h.proposeOn(h.Chain.GetTip(), 0)
	require.Equal(t, []chain.Batch{complete}, selection.Batches)

	for _, sent := range h.PopOutput().Messages {
		reader := wire.NewReader(sent.Prefix)
		if kind, _ := message.ReadHeader(&reader); kind == message.KindVerdictRequest {
			verifier.ReceiveReply(sent.To, message.VerdictReply{Stamp: message.ReadVerdictRequest(&reader).Stamp, Verdict: chain.Verdict{Machine: uint64(sent.To)}})
		}
	}
	block, _ = h.proposeOn(h.attachBlock(block), 0)
	require.Equal(t, slices.Concat(first.Transfers, second.Transfers), block.Transfers)
	require.Len(t, block.Parts, 1)
	require.Len(t, block.Parts[0].Verdicts, 3)
}

// No verifier answers, so every validator would have to verify each of these transfers.
func TestSaturatedNetworkGetsTransfersWithoutVerdictsOnlyWithinTheBudget(t *testing.T) {
	const budget, offeredCount, seconds = 1000, 4096, 4
	for load, isLimited := range map[liveness.Load]bool{liveness.MediumLoad: false, liveness.HighLoad: true} {
		h := newProposingHolder(t)
		exceedBudget(h.addVerifier(budget, load), budget)
		for range offeredCount / message.TransfersPerMessage {
			h.receiveBatch(chain.Batch{Transfers: h.newTransfers(message.TransfersPerMessage)}, 0)
		}
		proposedCount := 0
		for range 10 * seconds {
			h.Now += 100 * time.Millisecond
			block, _ := h.proposeOn(h.Chain.GetTip(), sizeLimit)
			h.acceptBlock(t, block)
			proposedCount += len(block.Transfers)
		}
		if isLimited {
			require.InDelta(t, (seconds-1)*budget, proposedCount, message.TransfersPerMessage, "the first second is the wait for verdicts")
		} else {
			require.Equal(t, offeredCount, proposedCount)
		}
	}
}

func TestSaturatedCollectorKeepsTransfersThatCloseGapsInBatches(t *testing.T) {
	h := newHolderAtGapLimit(t, 9)
	exceedBudget(h.addVerifier(10, liveness.HighLoad), 10)
	closing, opening := newTransfer(1, 101), newTransfer(1, nextNonceAtLimit+100)
	h.receiveTransfer(closing, 0)
	h.receiveTransfer(opening, 0)
	isBatched := map[uint64]bool{}
	for _, sent := range h.run(1200*time.Millisecond, nil) {
		for _, transfer := range sent.Transfers.Transfers {
			isBatched[transfer.Nonce] = isBatched[transfer.Nonce] || sent.IsBatch
		}
	}
	require.Equal(t, map[uint64]bool{closing.Nonce: true, opening.Nonce: false}, isBatched)
}

func TestSaturatedNetworkGetsNoEarlyResendOfAnOverdueTransfer(t *testing.T) {
	for load, expectedCount := range map[liveness.Load]int{liveness.LowLoad: 2, liveness.HighLoad: 1} {
		h := newHolder(parttest.New(t, 9))
		h.addVerifier(7000, load)
		h.extendChain(t, chain.FlagBacklog)
		h.receiveTransfer(newTransfer(1, 0), overdueAge)
		sent := slices.DeleteFunc(h.run(3500*time.Millisecond, nil), func(batch sentBatch) bool { return batch.Stamp == 0 || len(batch.Ages) == 0 })
		require.Len(t, sent, expectedCount)
	}
}

func TestProposerVerifiesAWaitingTransferOfASkippedBatchBeforeItPoolsIt(t *testing.T) {
	h := newProposingHolder(t)
	h.addVerifier(10, liveness.LowLoad)
	forged := *newTransfer(1, 1<<40)
	h.NoteProposal(forward.Selection{}, nil, []chain.Transfer{forged})
	require.Zero(t, h.CountPooled(), "the node would issue its verdict on a signature that it has not checked")
	h.SelectTransfers(h.Chain.GetTip(), 0, sizeLimit)
	require.Equal(t, []chain.Transfer{forged}, h.PopOutput().VerifyTransfers)
	h.ConfirmTransfers([]int{0})
	require.Zero(t, h.CountPooled())
}
