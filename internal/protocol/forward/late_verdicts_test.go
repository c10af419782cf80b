package forward_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/step"
	"rowena.example/snownet/internal/protocol/verification"
)

func TestProposerGathersTheVerdictsThatBatchesLack(t *testing.T) {
	h, profiles, key := newProposingHolder(t), step.Profiles{}, verdict.DeriveKey(nil)
	for id := chain.ValidatorID(1); id <= 9; id++ {
		profiles[id] = step.Profile{Machine: step.MachineID(id), Build: key.GetBuild()}
	}
	h.Peers.SetProfiles(profiles)
	h.Parameters.SignatureBudget = 10
	accounts := make(chain.Accounts, parttest.AccountCount*chain.AccountSize)
	verifier := verification.New(h.Context, h.Chain, h.Peers, &verdict.Authority{Key: key, Machine: uint64(h.Self.ID), PublicKeys: accounts})
	h.Forwarder = forward.New(h.Context, h.Chain, h.Peers, verifier)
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
