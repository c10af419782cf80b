package index

import (
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
)

const testDirectory = "/index"

// model is the simple index with which an Index must agree.
type model struct {
	runs           []*Run
	nonceHeights   map[chain.NonceKey]uint64
	accountHeights map[uint32][]uint64
}

// buildModel has hot and rare accounts, nonces out of order and with gaps, and transfers that use no nonce.
func buildModel(random *rand.Rand, runCount int) model {
	m := model{nonceHeights: map[chain.NonceKey]uint64{}, accountHeights: map[uint32][]uint64{}}
	drawAccount := func() uint32 {
		return []uint32{0, 1, math.MaxUint32, random.Uint32N(50), random.Uint32N(50) << 20}[random.IntN(5)]
	}
	nextNonces, height := map[uint32]uint64{math.MaxUint32: math.MaxUint64 - 1<<20}, uint64(0)
	for range runCount {
		run := new(Run)
		for range 1 + random.IntN(300) {
			height++
			run.BeginBlock(ancestry.Head{Height: height, BlockID: chain.Hash{byte(height)}, Epoch: 7})
			for range random.IntN(12) {
				payment, outcome := chain.Payment{From: drawAccount(), To: drawAccount()}, chain.NonceUsed
				if payment.Nonce = nextNonces[payment.From]; payment.From != 0 {
					payment.Nonce += random.Uint64N(6)
				}
				if m.nonceHeights[payment.NonceKey()] == 0 {
					m.nonceHeights[payment.NonceKey()], outcome = height, chain.Accepted
					nextNonces[payment.From]++
				}
				run.AddTransfer(payment, outcome)
				for _, account := range []uint32{payment.From, payment.To} {
					m.accountHeights[account] = slices.Compact(append(m.accountHeights[account], height))
				}
			}
		}
		m.runs = append(m.runs, run)
	}
	return m
}

// checkIndex compares x with the part of m that x covers.
func (m model) checkIndex(t *testing.T, random *rand.Rand, x *Index) {
	covered := x.ListRanges()
	for used := range m.nonceHeights {
		for _, key := range []chain.NonceKey{used, {Account: used.Account, Nonce: used.Nonce + 1}} {
			expected := m.nonceHeights[key]
			if !interval.Contains(covered, expected) {
				expected = 0
			}
			if height, err := x.FindNonceHeight(key); err != nil || height != expected {
				t.Fatalf("%+v has height %d and error %v, expected %d", key, height, err, expected)
			}
		}
	}
	for _, account := range slices.Sorted(maps.Keys(m.accountHeights)) {
		for _, heights := range []interval.Range{interval.All, {First: random.Uint64N(500), Last: 500 + random.Uint64N(900)}} {
			expected := slices.DeleteFunc(slices.Clone(m.accountHeights[account]), func(height uint64) bool {
				return !heights.Contains(height) || !interval.Contains(covered, height)
			})
			maxCount := 1 + random.IntN(2*len(expected)+1)
			actual, err := x.ListAccountHeights(account, heights, maxCount)
			require.NoError(t, err)
			require.True(t, slices.Equal(expected[:min(maxCount, len(expected))], actual), "account %d at %v: %v", account, heights, actual)
		}
	}
}

func TestIndexAgreesWithMapsInAnyOrderOfRuns(t *testing.T) {
	for seed := range uint64(2) { // The second bubble reuses what the first left in Pebble's pools.
		synctest.Test(t, func(t *testing.T) {
			random, files := rand.New(rand.NewPCG(seed, 1)), vfs.NewMemory()
			m := buildModel(random, 2*compactedRunCount)
			for order := range slices.Chunk(random.Perm(len(m.runs)), 6) {
				x, err := Open(files, testDirectory)
				require.NoError(t, err)
				for _, index := range order {
					require.NoError(t, x.AddRun(m.runs[index]))
				}
				m.checkIndex(t, random, x)
				require.ErrorContains(t, x.AddRun(m.runs[order[0]]), "indexed already")
				require.NoError(t, x.Close())
				_, err = x.FindNonceHeight(chain.NonceKey{})
				require.ErrorIs(t, err, errClosed)
			}
			x, err := Open(files, testDirectory)
			require.NoError(t, err)
			last := m.runs[len(m.runs)-1].heights
			require.Equal(t, []Coverage{{interval.Range{First: 1, Last: last.Last}, last.Head}}, x.ListCoverage())
			require.NoError(t, x.Close())
			require.NoError(t, Delete(files, testDirectory))
			entries, _ := files.ListFiles(testDirectory)
			require.Empty(t, entries)
		})
	}
}

func TestIndexSurvivesAFullDiskAndAPowerLossAtEachWrite(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 1))
	m := buildModel(random, 2)
	for operationCount, addedCount := 0, 0; addedCount < len(m.runs); operationCount++ {
		files, remainingCount := vfs.NewMemory(), operationCount
		files.SetFault(func(vfs.Operation, string) error {
			if remainingCount--; remainingCount < 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		x, err := Open(files, testDirectory)
		for addedCount = 0; err == nil && addedCount < len(m.runs) && x.AddRun(m.runs[addedCount]) == nil; {
			addedCount++
		}
		crashed := files.CutPower(random, 0.5)
		if err == nil {
			_ = x.Close() // The disk is still full.
		}
		if x, err = Open(crashed, testDirectory); err != nil {
			require.Zero(t, addedCount, "after %d operations: %v", operationCount, err)
			continue
		}
		if addedCount > 0 {
			require.True(t, interval.Contains(x.ListRanges(), m.runs[addedCount-1].heights.Last), "after %d operations", operationCount)
		}
		m.checkIndex(t, random, x)
		require.NoError(t, x.Close())
	}
}

// Pebble repeats a failed flush or compaction at once, and Open and Close wait for them.
func TestIndexOpensAndClosesWhileEveryWriteFails(t *testing.T) {
	random, original := rand.New(rand.NewPCG(4, 1)), vfs.NewMemory()
	m := buildModel(random, compactedRunCount)
	x, err := Open(original, testDirectory)
	require.NoError(t, err)
	for _, run := range m.runs[:2] {
		require.NoError(t, x.AddRun(run))
	}
	require.NoError(t, x.Close())
	for operationCount, hasFailed := int64(0), true; hasFailed; operationCount++ {
		synctest.Test(t, func(t *testing.T) {
			files, attemptCount := original.CutPower(random, 1), atomic.Int64{}
			files.SetFault(func(vfs.Operation, string) error {
				if attemptCount.Add(1) > operationCount+200 {
					panic("a failed write is repeated without end")
				} else if attemptCount.Load() > operationCount {
					return syscall.ENOSPC
				}
				return nil
			})
			x, err := Open(files, testDirectory)
			if err == nil {
				for _, run := range m.runs[2:] {
					_ = x.AddRun(run) // The next Open shows which were added.
					synctest.Wait()
				}
				_ = x.Close()
			}
			hasFailed = attemptCount.Load() > operationCount
			files.SetFault(nil)
			x, err = Open(files, testDirectory)
			require.NoError(t, err, "after %d operations", operationCount)
			require.True(t, interval.Contains(x.ListRanges(), m.runs[1].heights.Last))
			if operationCount%16 == 0 {
				m.checkIndex(t, random, x)
			}
			require.NoError(t, x.Close())
		})
	}
}

var benchmarkTransfers = flag.Int("index-transfers", 5_000_000, "the length of the chain in BenchmarkIndex")

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkIndex reports the process's CPU time, which includes compactions and the random draws.
func BenchmarkIndex(b *testing.B) {
	const blockTransfers, runBlocks = 500, 512
	random := rand.New(rand.NewPCG(1, 1))
	zipf := rand.NewZipf(random, 1.1, 1, 999_999)
	for name, drawAccount := range map[string]func() uint32{
		"zipf-1M":     func() uint32 { return uint32(zipf.Uint64()) },
		"uniform-1M":  func() uint32 { return random.Uint32N(1_000_000) },
		"uniform-30M": func() uint32 { return random.Uint32N(30_000_000) },
	} {
		b.Run(name, func(b *testing.B) {
			directory, nextNonces, startedAt := b.TempDir(), make([]uint32, 30_000_000), readCPUTime()
			x, err := Open(vfs.OS{}, directory)
			require.NoError(b, err)
			var run Run
			var keys []chain.NonceKey
			for height := 1; height <= *benchmarkTransfers/blockTransfers; height++ {
				run.BeginBlock(ancestry.Head{Height: uint64(height)})
				for index := range blockTransfers {
					payment := chain.Payment{From: drawAccount(), To: drawAccount()}
					payment.Nonce = uint64(nextNonces[payment.From])
					nextNonces[payment.From]++
					if run.AddTransfer(payment, chain.Accepted); index == 0 {
						keys = append(keys, payment.NonceKey())
					}
				}
				if height%runBlocks == 0 || height == *benchmarkTransfers/blockTransfers {
					require.NoError(b, x.AddRun(&run))
					for run.Reset(); x.IsBusy(); {
						time.Sleep(time.Millisecond)
					}
				}
			}
			for x.database.Metrics().Compact.NumInProgress > 0 {
				time.Sleep(10 * time.Millisecond)
			}
			cpuTime, size := readCPUTime()-startedAt, x.database.Metrics().Total().TablesSize
			for b.Loop() {
				if height, err := x.FindNonceHeight(keys[random.IntN(len(keys))]); height == 0 {
					b.Fatal("a nonce is missing: ", err)
				}
			}
			b.ReportMetric(float64(cpuTime)/float64(*benchmarkTransfers), "cpu-ns/transfer")
			b.ReportMetric(float64(size)/float64(*benchmarkTransfers), "bytes/transfer")
			require.NoError(b, x.Close())
		})
	}
}
