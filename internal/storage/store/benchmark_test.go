package store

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
)

const benchmarkBlockTransfers = 500

var lookupTransferCount = flag.Int("lookup-transfers", 2_000_000, "the size of BenchmarkFindNonceUse's history")

func openBenchmarkStore(b *testing.B, directory string, options Options) *Store {
	store, err := Open(directory, options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	return store
}

func buildAcceptedBlock(random *rand.Rand, height uint64, parent chain.Hash) chain.ExecutedBlock {
	block := buildBlock(random, height, parent, benchmarkBlockTransfers)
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
	parts := map[string]func(*Store, chain.ExecutedBlock) error{
		"history": func(store *Store, block chain.ExecutedBlock) error { return store.History.Append(block) },
		"log": func(store *Store, block chain.ExecutedBlock) error {
			records := buildRecords(block)
			return errors.Join(store.Log.Commit(records[:2]), store.Log.Commit(records[1:2]), store.Log.Commit(records[2:]))
		},
	}
	for _, name := range []string{"log", "history"} {
		b.Run(name, func(b *testing.B) {
			store, random := openBenchmarkStore(b, b.TempDir(), Options{}), rand.New(rand.NewPCG(1, 1))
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
				require.NoError(b, parts[name](store, block))
				durations[index] = time.Since(start)
			}
			require.NoError(b, store.History.Sync())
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
	require.NoError(b, Use(directory, Options{Archive: true}, func(store *Store) error {
		var parent chain.Hash
		for height := range uint64(*lookupTransferCount / benchmarkBlockTransfers) {
			block := buildAcceptedBlock(random, height+1, parent)
			require.NoError(b, store.History.Append(block))
			parent, keys = block.ID, append(keys, block.Transfers[random.IntN(benchmarkBlockTransfers)].NonceKey())
		}
		return nil
	}))
	heapBefore, start := measureHeap(), time.Now()
	store := openBenchmarkStore(b, directory, Options{Archive: true})
	openTime, heapBytes := time.Since(start), measureHeap()-heapBefore
	for _, test := range []struct {
		name     string
		keys     []chain.NonceKey
		expected error
	}{{"recent", keys[len(keys)-100:], nil}, {"uniform", keys, nil}, {"absent", []chain.NonceKey{{Nonce: 1}, {Nonce: 2}, {Nonce: 3}}, ErrNotStored}} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				_, err := store.History.FindNonceUse(test.keys[random.IntN(len(test.keys))])
				requireErrorIs(b, err, test.expected)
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
