package signature

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keys"
)

const (
	benchmarkAccountCount = 1_000_000
	// benchmarkTransferCount is several times the key cache, so that repeating them adds no hits.
	benchmarkTransferCount = 1 << 15
)

// workload is transfers from distinct senders and from Zipf(1.1) senders. Only the accounts that
// send have a key, because deriving a million of them takes too long.
type workload struct {
	accounts  chain.Accounts
	transfers map[string][]chain.Transfer
}

var getWorkload = sync.OnceValue(func() workload {
	random, signer := rand.New(rand.NewPCG(1, 2)), keys.NewSigner(testSeed, testGenesisHash)
	zipf, senders := rand.NewZipf(random, 1.1, 1, benchmarkAccountCount-1), random.Perm(benchmarkAccountCount)
	result := workload{make(chain.Accounts, benchmarkAccountCount*chain.AccountSize), map[string][]chain.Transfer{}}
	for nonce := range uint64(benchmarkTransferCount) {
		for distribution, rank := range map[string]uint64{"distinct": nonce, "zipf": zipf.Uint64()} {
			from := uint32(senders[rank])
			if key := result.accounts.GetPublicKey(from); *key == [32]byte{} {
				accountSeed := testSeed.DeriveAccountSeed(from)
				*key = [32]byte(ed25519.NewKeyFromSeed(accountSeed[:])[ed25519.SeedSize:])
			}
			result.transfers[distribution] = append(result.transfers[distribution], signer.Sign(chain.Payment{From: from, Nonce: nonce}))
		}
	}
	return result
})

// benchmarkBatches calls isResultCorrect on consecutive batches of transfers.
func benchmarkBatches(b *testing.B, transfers []chain.Transfer, batchSize int, isResultCorrect func([]chain.Transfer) bool) {
	batches := slices.Collect(slices.Chunk(transfers, batchSize))[:len(transfers)/batchSize]
	for iteration := 0; b.Loop(); iteration++ {
		if !isResultCorrect(batches[iteration%len(batches)]) {
			b.Fatalf("batch %d has the wrong result", iteration)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/signature")
}

func BenchmarkStandardLibrary(b *testing.B) {
	load := getWorkload()
	benchmarkBatches(b, load.transfers["distinct"], 1, func(batch []chain.Transfer) bool {
		message := batch[0].SignedBytes(testGenesisHash)
		return ed25519.Verify(load.accounts.GetPublicKey(batch[0].From)[:], message[:], batch[0].Signature[:])
	})
}

// libraryVerifier is the reference for speed: curve25519-voi's own batch verifier.
type libraryVerifier struct{ portableVerifier }

func (v libraryVerifier) verifyAll(transfers []chain.Transfer) bool {
	batch := voi.NewBatchVerifierWithCapacity(len(transfers)).ForceNoPublicKeyExpansion()
	for index := range transfers {
		batch.AddWithOptions(v.getArguments(&transfers[index]))
	}
	return batch.VerifyBatchOnly(nil)
}

func BenchmarkVerifyAll(b *testing.B) {
	load := getWorkload()
	library := namedVerifier{"library", &Verifier{libraryVerifier{portableVerifier{testGenesisHash, load.accounts}}, load.accounts}}
	for _, distribution := range []string{"distinct", "zipf"} {
		for _, batchSize := range []int{1, 2, 8, 12, 16, 50, 500, 1000, 4096} {
			for _, verifier := range append(buildVerifiers(load.accounts), library) {
				b.Run(fmt.Sprintf("%s/size=%d/%s", distribution, batchSize, verifier.name), func(b *testing.B) {
					benchmarkBatches(b, load.transfers[distribution], batchSize, verifier.VerifyAll)
				})
			}
		}
	}
}

// A changed amount is the most expensive error: the signature fails only the final equation.
func BenchmarkFindInvalid(b *testing.B) {
	const batchSize = 512
	load := getWorkload()
	for _, invalidCount := range []int{1, batchSize} {
		transfers := slices.Clone(load.transfers["distinct"])
		for index := 0; index < len(transfers); index += batchSize / invalidCount {
			transfers[index].Amount++
		}
		for _, verifier := range buildVerifiers(load.accounts) {
			b.Run(fmt.Sprintf("invalid=%d/%s", invalidCount, verifier.name), func(b *testing.B) {
				benchmarkBatches(b, transfers, batchSize, func(batch []chain.Transfer) bool { return len(verifier.FindInvalid(batch)) == invalidCount })
			})
		}
	}
}
