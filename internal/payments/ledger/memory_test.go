package ledger

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"rowena.example/snownet/internal/chain"
)

func readHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkFullWindows reports the memory of the most gaps that version 2 allows.
func BenchmarkFullWindows(b *testing.B) {
	for name, maxSkip := range map[string]uint64{"short_gaps": 1, "longest_gaps": 1 << 61} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				w := newWorkload()
				before, accounts := readHeapBytes(), w.random.Perm(benchmarkAccountCount)
				for count := range GuaranteedGaps*benchmarkAccountCount + 19*MaxBorrowedGaps/8 {
					account := uint32(accounts[count%benchmarkAccountCount])
					w.ledger.useNonces(chain.NonceKey{Account: account, Nonce: w.ledger.GetNextNonce(account) + 1 + rand.Uint64N(maxSkip)})
				}
				b.ReportMetric((readHeapBytes()-before)/(1<<20), "MiB")
				runtime.KeepAlive(w)
			}
		})
	}
}
