package ledger

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rowena.example/snownet/internal/chain"
)

// buildReorderedBlocks returns blocks in which each transfer is up to lateBlockCount blocks late, as when clients send to all validators.
func buildReorderedBlocks(accountCount, blockSize, blockCount, lateBlockCount int, isUniform bool) [][]chain.Transfer {
	random := rand.New(rand.NewPCG(uint64(accountCount), 2))
	zipf := rand.NewZipf(random, 1.1, 1, uint64(accountCount-1))
	drawAccount := func() uint32 {
		if isUniform {
			return random.Uint32N(uint32(accountCount))
		}
		return uint32(zipf.Uint64() * 999_983 % uint64(accountCount))
	}
	nonces, transfers := map[uint32]uint64{}, make([]chain.Transfer, blockSize*blockCount)
	for index := range transfers {
		from := drawAccount()
		transfers[index] = buildTransfer(from, drawAccount(), 1, nonces[from])
		transfers[index].Reference = uint64(index + random.IntN(1+lateBlockCount*blockSize))
		nonces[from]++
	}
	slices.SortFunc(transfers, func(a, b chain.Transfer) int { return cmp.Compare(a.Reference, b.Reference) })
	return slices.Collect(slices.Chunk(transfers, blockSize))
}

// BenchmarkPipeline executes each block on eight uncommitted ancestors, in four ledgers that share the processor's caches.
func BenchmarkPipeline(b *testing.B) {
	const blockSize, blockCount, ledgerCount, ancestorCount = 4500, 150, 4, 8
	for _, accountCount := range []int{1_000_000, 30_000_000} {
		for _, pattern := range []struct {
			name           string
			lateBlockCount int
		}{{"ordered", 0}, {"zipf", 2}, {"backlog", 60}, {"uniform", 2}} {
			b.Run(fmt.Sprint(pattern.name, "_", accountCount), func(b *testing.B) {
				blocks, rules := buildReorderedBlocks(accountCount, blockSize, blockCount, pattern.lateBlockCount, pattern.name == "uniform"), DefaultRuleTable()[chain.Rules2]
				var elapsed time.Duration
				for b.Loop() {
					b.StopTimer()
					var ledgers [ledgerCount]*Ledger
					var overlays [ledgerCount][blockCount + 1]*Overlay
					for index := range ledgers {
						ledgers[index] = buildLedger(slices.Repeat([]uint64{1e9}, accountCount)...)
					}
					b.StartTimer()
					startedAt := time.Now()
					for height, block := range blocks {
						for index, ledger := range ledgers {
							overlay := ledger.NewOverlay(overlays[index][height], rules, len(block))
							overlay.ApplyAll(block)
							overlay.Seal()
							if overlays[index][height+1] = overlay; height >= ancestorCount {
								ledger.Commit(overlays[index][height+1-ancestorCount])
							}
						}
					}
					elapsed += time.Since(startedAt)
				}
				b.ReportMetric(float64(elapsed)/float64(b.N*blockSize*blockCount*ledgerCount), "ns/transfer")
			})
		}
	}
}
