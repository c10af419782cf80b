package store_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

const benchmarkBlockTransfers = 500

var lookupTransferCount = flag.Int("lookup-transfers", 2_000_000, "the size of BenchmarkFindNonceUse's history")

func openBenchmarkStore(b *testing.B, directory string, options store.Options) *store.Store {
	dataStore, err := store.Open(directory, options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, dataStore.Close()) })
	return dataStore
}

func buildAcceptedBlock(random *rand.Rand, height uint64, parent chain.Hash) chain.ExecutedBlock {
	block := storetest.BuildBlock(random, height, parent, benchmarkBlockTransfers)
	block.Outcomes = slices.Repeat([]chain.Outcome{chain.Accepted}, benchmarkBlockTransfers)
	return block
}

// getCPUTime returns the user and system time of all threads.
func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStoreBlock runs each block through a validator's writes. Use -benchtime 3000x, which
// seals four segments. The log gets three commits: block and vote, lock, acceptance.
func BenchmarkStoreBlock(b *testing.B) {
	parts := map[string]func(*store.Store, chain.ExecutedBlock) error{
		"history": func(dataStore *store.Store, block chain.ExecutedBlock) error { return dataStore.History.Append(block) },
		"log": func(dataStore *store.Store, block chain.ExecutedBlock) error {
			records := storetest.BuildRecords(block)
			return errors.Join(dataStore.Log.Commit(records[:2]), dataStore.Log.Commit(records[1:2]), dataStore.Log.Commit(records[2:]))
		},
	}
	for _, name := range []string{"log", "history"} {
		b.Run(name, func(b *testing.B) {
			dataStore, random := openBenchmarkStore(b, b.TempDir(), store.Options{}), rand.New(rand.NewPCG(1, 1))
			blocks := []chain.ExecutedBlock{buildAcceptedBlock(random, 1, chain.Hash{})}
			for len(blocks) < b.N {
				blocks = append(blocks, buildAcceptedBlock(random, uint64(len(blocks)+1), blocks[len(blocks)-1].ID))
			}
			durations := make([]time.Duration, b.N)
			runtime.GC()
			b.ResetTimer()
			startCPU := getCPUTime(b)
			for index, block := range blocks {
				start := time.Now()
				require.NoError(b, parts[name](dataStore, block))
				durations[index] = time.Since(start)
			}
			require.NoError(b, dataStore.History.Sync())
			b.ReportMetric(float64(getCPUTime(b)-startCPU)/float64(b.N*benchmarkBlockTransfers), "cpu-ns/transfer")
			slices.Sort(durations)
			for _, percentile := range []int{50, 99, 100} {
				b.ReportMetric(float64(durations[(b.N-1)*percentile/100].Microseconds()), fmt.Sprintf("p%d-µs", percentile))
			}
		})
	}
}

func BenchmarkFindNonceUse(b *testing.B) {
	directory, random := b.TempDir(), rand.New(rand.NewPCG(1, 1))
	var keys []chain.NonceKey // One of each block.
	require.NoError(b, store.Use(directory, store.Options{Archive: true}, func(dataStore *store.Store) error {
		var parent chain.Hash
		for height := range uint64(*lookupTransferCount / benchmarkBlockTransfers) {
			block := buildAcceptedBlock(random, height+1, parent)
			require.NoError(b, dataStore.History.Append(block))
			parent, keys = block.ID, append(keys, block.Transfers[random.IntN(benchmarkBlockTransfers)].NonceKey())
		}
		return nil
	}))
	heapBefore, start := measureHeap(), time.Now()
	dataStore := openBenchmarkStore(b, directory, store.Options{Archive: true})
	openTime, heapBytes := time.Since(start), measureHeap()-heapBefore
	for _, test := range []struct {
		name     string
		keys     []chain.NonceKey
		expected error
	}{{"recent", keys[len(keys)-100:], nil}, {"uniform", keys, nil}, {"absent", []chain.NonceKey{{Nonce: 1}, {Nonce: 2}, {Nonce: 3}}, storage.ErrNotStored}} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				_, err := dataStore.History.FindNonceUse(test.keys[random.IntN(len(test.keys))])
				storetest.RequireErrorIs(b, err, test.expected)
			}
			b.ReportMetric(float64(openTime.Milliseconds()), "open-ms")
			b.ReportMetric(float64(heapBytes)/(1<<20), "heap-MiB")
		})
	}
}

func measureHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// BenchmarkHistoryAtThePeak appends the blocks of 30,000 transfers a second to a history that prunes. Use -benchtime 1500x.
func BenchmarkHistoryAtThePeak(b *testing.B) {
	const blockTransfers = 4500
	dataStore, random := openBenchmarkStore(b, b.TempDir(), store.Options{RetentionBytes: 256 << 20, IsStaged: true}), rand.New(rand.NewPCG(1, 1))
	outcomes := slices.Repeat([]chain.Outcome{chain.Accepted}, blockTransfers)
	transfers, header := storetest.BuildBlock(random, 1, chain.Hash{}, blockTransfers).Transfers, chain.Header{Format: chain.Format1, Rules: chain.Rules2, OutcomesHash: chain.HashOutcomes(outcomes)}
	var buildTime, appendTime time.Duration
	startCPU := getCPUTime(b)
	for b.Loop() {
		startedAt := time.Now()
		for index := range transfers {
			transfers[index].Nonce += blockTransfers
		}
		header.Height++
		block := chain.NewBlock(header, nil, transfers)
		header.Parent, buildTime, startedAt = block.ID, buildTime+time.Since(startedAt), time.Now()
		require.NoError(b, dataStore.History.Append(chain.ExecutedBlock{Block: block, Outcomes: outcomes}))
		appendTime += time.Since(startedAt)
		time.Sleep(2 * time.Millisecond) // The syncs keep up, as they do between real blocks.
	}
	require.NoError(b, dataStore.History.Sync())
	b.ReportMetric(float64(getCPUTime(b)-startCPU-buildTime)/float64(b.N*blockTransfers), "cpu-ns/transfer")
	b.ReportMetric(float64(appendTime)/float64(b.N*blockTransfers), "append-ns/transfer")
}
