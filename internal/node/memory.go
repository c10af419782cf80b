package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/memory"
)

const (
	// memoryTargetBytes is for everything but the ledger's accounts, and keeps that under 192 MiB. See journal/paged-state.md.
	memoryTargetBytes = 160 << 20
	// runtimeOverheadBytes is for what the limit counts besides the heap and the stacks.
	runtimeOverheadBytes = 12 << 20
	// The stacks of thousands of connections take 50 MB. Those beyond targetStackBytes raise the target by up to
	// maxTargetIncrease, and the heap may always grow by minHeapGrowthBytes.
	targetStackBytes, maxTargetIncrease, minHeapGrowthBytes = 16 << 20, 24 << 20, 16 << 20
	// A network from this size on is built for load, so its validators reserve their heap if their hosts have the memory.
	minReservingAccountCount = 500_000
	minReservingShareBytes   = 3 * memoryTargetBytes
)

// The memory limit belongs to the process.
var (
	ledgerBytes       atomic.Int64
	followCollections = sync.OnceFunc(adjustAfterEachCollection)
)

// limitMemory sets the Go runtime's soft memory limit, unless GOMEMLIMIT has set it. Without one, the
// heap may double from its peak.
func limitMemory(accountCount int) {
	if os.Getenv("GOMEMLIMIT") == "" {
		ledgerBytes.Store(int64(ledger.AccountMemoryBytes * accountCount))
		followCollections()
	}
}

// computeMemoryLimit leaves the heap half of its live size to grow by, not counting the accounts, which are no work for the collector.
// Stacks take their part of that, down to minHeapGrowthBytes. A limit near that size would make it run without pause, exactly when the node is overloaded.
func computeMemoryLimit(accountBytes, liveBytes, stackBytes int64) int64 {
	heapBytes, target := liveBytes-accountBytes, memoryTargetBytes+min(max(stackBytes-targetStackBytes, 0), maxTargetIncrease)
	return accountBytes + max(target, heapBytes+max(heapBytes/2, stackBytes+minHeapGrowthBytes)+runtimeOverheadBytes)
}

func adjustAfterEachCollection() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	debug.SetMemoryLimit(computeMemoryLimit(ledgerBytes.Load(), int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())))
	// The object holds a pointer, so that it shares its allocation with no other.
	runtime.AddCleanup(new(*byte), func(struct{}) { adjustAfterEachCollection() }, struct{}{})
}

// reserveHeap touches the whole heap, and from then on collects only when that is full. On a virtual machine, the page
// faults of a growing heap can take the first second of a peak in load. See journal/reserved-heap.md.
// It takes a third of the time until it is done, since the other validators of the machine may be under load.
func reserveHeap(ctx context.Context, accountCount int) {
	shareBytes, _ := strconv.ParseInt(os.Getenv(nodeconfig.MemoryShareVariable), 10, 64) // A node without a host has no share.
	if accountCount < minReservingAccountCount || shareBytes < minReservingShareBytes || os.Getenv("GOMEMLIMIT") != "" || os.Getenv("GOGC") != "" {
		return
	}
	// A collection of a partly filled heap would return the rest to the kernel. This also ends the periodic ones.
	debug.SetGCPercent(-1)
	const chunkBytes = 4 << 20
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(cycles)
	for firstCycle, size := cycles[0].Value.Uint64(), 0; cycles[0].Value.Uint64() == firstCycle && size < memoryTargetBytes; size += chunkBytes {
		startedAt := time.Now()
		chunk := make([]byte, chunkBytes)
		memory.AdviseHugePages(chunk)
		for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
			chunk[offset] = 1
		}
		if !clock.Sleep(ctx, 2*time.Since(startedAt)) {
			return
		}
		metrics.Read(cycles)
	}
}
