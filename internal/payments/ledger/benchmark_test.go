package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"rowena.example/snownet/internal/chain"
)

const (
	benchmarkAccountCount = 1_000_000
	benchmarkBlockSize    = 1000
)

// workload generates blocks with Zipf(1.1) receivers for a ledger of the reference size.
type workload struct {
	ledger *Ledger
	random *rand.Rand
	zipf   *rand.Zipf
	nonces []uint64
}

func newWorkload() *workload {
	random := rand.New(rand.NewPCG(1, 2))
	return &workload{
		ledger: buildLedger(slices.Repeat([]uint64{1e12}, benchmarkAccountCount)...), random: random,
		zipf: rand.NewZipf(random, 1.1, 1, benchmarkAccountCount-1), nonces: make([]uint64, benchmarkAccountCount),
	}
}

// drawAccount scatters the Zipf ranks, so that busy accounts share no cache lines.
func (w *workload) drawAccount() uint32 {
	return uint32(w.zipf.Uint64() * 999_983 % benchmarkAccountCount)
}

func (w *workload) drawNextNonce() (uint32, uint64) {
	account := w.drawAccount()
	w.nonces[account]++
	return account, w.nonces[account] - 1
}

func (w *workload) buildBlock(drawNonce func(*workload) (uint32, uint64), isShuffled bool) []chain.Transfer {
	block := make([]chain.Transfer, benchmarkBlockSize)
	for index := range block {
		from, nonce := drawNonce(w)
		block[index] = buildTransfer(from, w.drawAccount(), 1, nonce)
	}
	if isShuffled {
		w.random.Shuffle(len(block), func(i, j int) { block[i], block[j] = block[j], block[i] })
	}
	return block
}

// Each pattern is measured after enough transfers for the random nonces to reach a cap on gaps.
func BenchmarkApply(b *testing.B) {
	for _, pattern := range []struct {
		name       string
		drawNonce  func(*workload) (uint32, uint64)
		isShuffled bool
	}{
		{"ordered", (*workload).drawNextNonce, false},
		{"shuffled", (*workload).drawNextNonce, true},
		{"random_nonces_one_account", func(w *workload) (uint32, uint64) { return 0, w.random.Uint64() }, false},
		{"random_nonces_all_accounts", func(w *workload) (uint32, uint64) { return w.random.Uint32N(benchmarkAccountCount), w.random.Uint64() }, false},
	} {
		b.Run(pattern.name, func(b *testing.B) {
			w := newWorkload()
			for range (GuaranteedGaps*benchmarkAccountCount+MaxBorrowedGaps)/benchmarkBlockSize + 1 {
				w.ledger.Apply(w.buildBlock(pattern.drawNonce, pattern.isShuffled))
			}
			for b.Loop() {
				b.StopTimer()
				block := w.buildBlock(pattern.drawNonce, pattern.isShuffled)
				b.StartTimer()
				w.ledger.Apply(block)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*benchmarkBlockSize), "ns/transfer")
		})
	}
}
