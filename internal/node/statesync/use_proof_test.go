package statesync

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
)

// buildMixedBlock returns a block with each kind of transaction. Every fifth transfer repeats a nonce without using it.
func buildMixedBlock(transferCount int) chain.ExecutedBlock {
	transfers, outcomes := make([]chain.Transfer, transferCount), make([]chain.Outcome, transferCount)
	for index := range transfers {
		transfer := &transfers[index]
		transfer.Payment, outcomes[index] = chain.Payment{From: 7, To: uint32(index), Amount: 1 << 40, Nonce: uint64(index)}, chain.Accepted+chain.Outcome(index%2)
		switch index % 5 {
		case 1:
			transfer.Reference = 1 << 60
		case 2:
			transfer.To, transfer.PublicKey, transfer.OpenedAccount = chain.NewAccount, chain.NewPublicKey([32]byte{byte(index), 1}), uint32(index)
		case 4:
			transfer.Nonce, outcomes[index] = uint64(index-1), chain.NonceUsed
		}
	}
	header := chain.Header{Format: chain.CurrentFormat, Rules: chain.Rules2, Height: 1, OutcomesHash: chain.HashOutcomes(outcomes)}
	return chain.ExecutedBlock{Block: chain.NewBlock(header, nil, transfers), Outcomes: outcomes}
}

func TestDigestProvesEveryUseWithoutADownload(t *testing.T) {
	const usesPerFiveTransfers = 4
	for _, transferCount := range []int{3 * usesPerChunk * 5 / usesPerFiveTransfers, 1000} {
		t.Run(strconv.Itoa(transferCount), func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				block := buildMixedBlock(transferCount)
				p := newPrunedChain(t, network, []chain.ExecutedBlock{block})
				p.node.client.RecordDigest(block)
				for index := range slices.Backward(block.Transfers) {
					if use := block.GetNonceUse(index); use.Outcome.UsesNonce() {
						report, err := p.node.client.FindNonceUse(t.Context(), listHeightsUpTo(1), use.Payment.NonceKey())
						require.NoError(t, err)
						require.Equal(t, &use, report.Use)
					}
				}
				chunkCount := (transferCount*usesPerFiveTransfers/5 + usesPerChunk - 1) / usesPerChunk
				require.Equal(t, map[string]int{methodNonce: chunkCount}, network.callCounts)
			})
		})
	}
}

func TestWrongProofProvesNothing(t *testing.T) {
	const amountOffset = 15 // The last byte of the first use's amount.
	changeAmount := func(report *NonceReport) { report.Use.Payment.Amount++ }
	changeChunk := func(report *NonceReport) { changeAmount(report); report.Proof.Chunk[amountOffset]++ }
	for name, changeReport := range map[string]func(*NonceReport){
		"another amount":  changeAmount,
		"another outcome": func(report *NonceReport) { report.Use.Outcome++ },
		"another height":  func(report *NonceReport) { report.Use.Height++ },
		"another chunk":   changeChunk,
		"another chunk with its hash": func(report *NonceReport) {
			changeChunk(report)
			hash := chain.ComputeHash(report.Proof.Chunk)
			copy(report.Proof.ChunkHashes, hash[:])
		},
		"an empty proof": func(report *NonceReport) { changeAmount(report); report.Proof = &useProof{} },
	} {
		t.Run(name, func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				p := newPrunedChain(t, network, buildBlocks(2, 4*usesPerChunk))
				for _, block := range p.blocks {
					p.node.client.RecordDigest(block)
				}
				_, err := p.node.client.findAncestorID(t.Context(), 1)
				require.NoError(t, err)
				_, err = p.node.client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), chain.NonceKey{Nonce: usesPerChunk})
				require.NoError(t, err)
				require.Zero(t, network.callCounts[methodBlocks], "a right proof needs no download")

				handle := p.archive.handlers[methodNonce]
				p.archive.Handle(methodNonce, func(ctx context.Context, from chain.ValidatorID, request []byte) ([]byte, error) {
					var report NonceReport
					reply, err := handle(ctx, from, request)
					if err != nil || json.Unmarshal(reply, &report) != nil {
						return reply, err
					}
					changeReport(&report)
					return json.Marshal(report)
				})
				report, err := p.node.client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), chain.NonceKey{})
				require.ErrorIs(t, err, errUnverifiedReport)
				require.Nil(t, report.Use)
			})
		})
	}
}

func BenchmarkRecordDigest(b *testing.B) {
	block, client := buildBlocks(1, chain.DefaultBlockTransfers)[0], NewClient(nil, nil, runUnlimited)
	for b.Loop() {
		client.RecordDigest(block)
	}
}

// The look-ups alternate between more blocks than the archive caches.
func BenchmarkAnswerLookupWithProof(b *testing.B) {
	const blockCount, transfersPerBlock = 12, chain.DefaultBlockTransfers
	dataStore, err := store.Open(b.TempDir(), store.Options{Files: vfs.OS{}})
	require.NoError(b, err)
	defer func() { require.NoError(b, dataStore.Close()) }()
	blocks := buildBlocks(blockCount, transfersPerBlock)
	for _, block := range blocks {
		require.NoError(b, dataStore.History.Append(block))
	}
	require.NoError(b, dataStore.History.SetAccumulator(buildAccumulator(blocks)))
	server := newLookupServer(dataStore.History, runUnlimited)
	for index := uint64(0); b.Loop(); index++ {
		key := chain.NonceKey{Nonce: index%blockCount*transfersPerBlock + index*7919%transfersPerBlock}
		report, err := server.answerRequest(b.Context(), nonceRequest{NonceKey: key, NeedsProof: true}, Coverage{})
		require.NoError(b, err)
		require.NotNil(b, report.Proof)
	}
}
