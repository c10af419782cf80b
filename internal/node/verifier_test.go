package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/payments/signature"
)

// newSignedTransfers returns count valid transfers from distinct accounts, and their verifier.
func newSignedTransfers(count int) ([]chain.Transfer, *signature.Verifier) {
	seed, genesisHash := keys.Seed{1}, chain.Hash{2}
	signer, transfers := keys.NewSigner(seed, genesisHash), make([]chain.Transfer, count)
	for index := range transfers {
		transfers[index] = signer.Sign(chain.Payment{From: uint32(index), Amount: 1})
	}
	return transfers, signature.NewVerifier(genesisHash, seed.BuildAccounts(count, func(uint32) uint64 { return 1 }))
}

func TestCacheAdmitsNoInvalidSignature(t *testing.T) {
	transfers, verifier := newSignedTransfers(20)
	forged := slices.Clone(transfers)
	forged[7].Signature[0]++
	checker := blockChecker{verifier: verifier, cachesTransfers: true}
	for round := range 2 {
		if checker.VerifyAll(forged) {
			t.Errorf("round %d: a block with an invalid signature passed", round)
		}
		if !checker.VerifyAll(transfers) {
			t.Errorf("round %d: a valid block failed", round)
		}
	}
}

func TestCacheIsBounded(t *testing.T) {
	transfers, verifier := newSignedTransfers(2*transferCacheSize + 1)
	checker := blockChecker{verifier: verifier, cachesTransfers: true}
	for block := range slices.Chunk(transfers, chain.DefaultBlockTransfers) {
		if !checker.VerifyAll(block) {
			t.Fatal("a valid block failed")
		}
	}
	if size := len(checker.cache.ring); size > transferCacheSize {
		t.Errorf("the cache holds %d transfers, expected at most %d", size, transferCacheSize)
	}
}

// BenchmarkRivalBlocks checks three rival blocks with the same 500 transfers.
func BenchmarkRivalBlocks(b *testing.B) {
	const blockSize = 500
	transfers, verifier := newSignedTransfers(3 * transferCacheSize)
	blocks := slices.Collect(slices.Chunk(transfers[:len(transfers)/blockSize*blockSize], blockSize))
	for name, cachesTransfers := range map[string]bool{"uncached": false, "cached": true} {
		b.Run(name, func(b *testing.B) {
			checker := blockChecker{verifier: verifier, cachesTransfers: cachesTransfers}
			for index := 0; b.Loop(); index++ {
				for range 3 {
					checker.VerifyAll(blocks[index%len(blocks)])
				}
			}
		})
	}
}

func TestCacheMatchesOnlyTheWholeTransfer(t *testing.T) {
	transfers, _ := newSignedTransfers(1)
	cache, valid := new(transferCache), transfers[0]
	require.False(t, cache.contains(&chain.Transfer{}))
	cache.add(&valid)
	otherAmount, otherSignature := valid, valid
	otherAmount.Amount++
	otherSignature.Signature[63]++
	require.True(t, cache.contains(&valid))
	for _, other := range []chain.Transfer{{}, otherAmount, otherSignature} {
		require.False(t, cache.contains(&other))
	}
}
