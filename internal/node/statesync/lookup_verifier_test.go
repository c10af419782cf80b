package statesync

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
)

func TestLookupPassesOnNoReplyThatItsBlockContradicts(t *testing.T) {
	// Each replacement applies to the faulty peer's requests and replies.
	for name, replacement := range map[string][2]string{
		"another key":         {`0,"Nonce":3`, `0,"Nonce":4`},
		"renamed key":         {`"Account":0,"Nonce"`, `"Account":0,"number"`},
		"another payment":     {`"Amount":0`, `"Amount":9`},
		"another outcome":     {`"Outcome":1`, `"Outcome":2`},
		"another height":      {`"Height":3`, `"Height":5`},
		"renamed reply field": {`"use"`, `"winner"`},
	} {
		t.Run(name, func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				c, key := newTestChain(19, 0), chain.NonceKey{Nonce: 3}
				node, faulty := network.addPeer(c, 15, 19), network.addPeer(c, 1, 19)
				replace := func(data []byte) []byte {
					return bytes.ReplaceAll(data, []byte(replacement[0]), []byte(replacement[1]))
				}
				handle := faulty.handlers[methodNonce]
				faulty.Handle(methodNonce, func(ctx context.Context, from chain.ValidatorID, request []byte) ([]byte, error) {
					reply, err := handle(ctx, from, replace(request))
					return replace(reply), err
				})
				report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), key)
				require.ErrorIs(t, err, errUnverifiedReport)
				require.Zero(t, report)

				network.addArchive(c, interval.Range{First: 1, Last: 19})
				report, err = node.newClient().FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), key)
				require.NoError(t, err)
				require.Equal(t, &chain.NonceUse{Payment: chain.Payment{Nonce: 3}, Height: 3, Outcome: chain.Accepted}, report.Use)
			})
		})
	}
}

func TestLookupsInOneBlockShareItsDownload(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(0, 0)
		node, archive := network.addPeer(c, 1, 0), network.addArchive(c)
		transfers, outcomes := make([]chain.Transfer, 1000), make([]chain.Outcome, 1000)
		for index := range transfers {
			transfers[index].Nonce, outcomes[index] = uint64(index), chain.Accepted+chain.Outcome(index%2)
		}
		block := chain.NewBlock(chain.Header{Rules: chain.Rules2, Height: 1, OutcomesHash: chain.HashOutcomes(outcomes)}, nil, transfers)
		require.NoError(t, archive.storage.History.Append(chain.ExecutedBlock{Block: block, Outcomes: outcomes}))
		node.storage.History.AdvanceAccumulator(ancestry.New(ancestry.MaxSpanLength, Head{Height: 1, BlockID: block.ID}))
		for index, transfer := range transfers {
			report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), transfer.NonceKey())
			require.NoError(t, err)
			require.Equal(t, &chain.NonceUse{Payment: transfer.Payment, Height: 1, Outcome: outcomes[index]}, report.Use)
		}
		require.Equal(t, map[string]int{methodNonce: 1, methodBlocks: 1}, network.callCounts)
	})
}

func TestRequestedUsesOutlastTheOtherTransfersOfTheirBlocks(t *testing.T) {
	const blockCount, transfersPerBlock = 1000, 200
	verified := newVerifiedUses()
	for height := range uint64(blockCount) {
		block := chain.ExecutedBlock{Block: &chain.Block{Header: chain.Header{Height: height}}}
		for index := range uint64(transfersPerBlock) {
			block.Transfers = append(block.Transfers, chain.Transfer{Payment: chain.Payment{Nonce: height*transfersPerBlock + index}})
			block.Outcomes = append(block.Outcomes, chain.Accepted)
		}
		require.True(t, verified.addBlock(0, block, chain.NonceUse{Payment: block.Transfers[0].Payment, Height: height, Outcome: chain.Accepted}))
		_, isCached := verified.findUse(0, block.Transfers[1].NonceKey())
		require.True(t, isCached)
	}
	for height := range uint64(blockCount) {
		for index := range uint64(2) {
			use, isCached := verified.findUse(0, chain.NonceKey{Nonce: height*transfersPerBlock + index})
			require.True(t, isCached, "transfer %d of block %d", index, height)
			require.Equal(t, height, use.Height)
		}
	}
	recovered := newTestChain(5, 1).blocks[5]
	require.True(t, verified.addBlock(1, recovered, chain.NonceUse{Payment: recovered.Transfers[0].Payment, Height: 5, Outcome: chain.Accepted}))
	_, isCached := verified.findUse(1, chain.NonceKey{})
	require.False(t, isCached, "a use of epoch 0 must not answer a look-up in epoch 1")
}
