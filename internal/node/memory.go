package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"rowena.example/snownet/internal/payments/ledger"
)

const (
	// memoryTargetBytes is for everything but the ledger's accounts, and keeps that under 192 MiB. See journal/paged-state.md.
	memoryTargetBytes = 160 << 20
	// runtimeOverheadBytes is for what the limit counts besides the heap, such as stacks.
	runtimeOverheadBytes = 16 << 20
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

// computeMemoryLimit always leaves the heap half of its live size to grow by, not counting the accounts, which are no work
// for the collector. A limit near that size would make it run without pause, exactly when the node is overloaded.
func computeMemoryLimit(accountBytes, liveBytes int64) int64 {
	return accountBytes + max(memoryTargetBytes, (liveBytes-accountBytes)*3/2+runtimeOverheadBytes)
}

func adjustAfterEachCollection() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	debug.SetMemoryLimit(computeMemoryLimit(ledgerBytes.Load(), int64(samples[0].Value.Uint64())))
	// The object holds a pointer, so that it shares its allocation with no other.
	runtime.AddCleanup(new(*byte), func(struct{}) { adjustAfterEachCollection() }, struct{}{})
}
