package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

// With 1,000,000 accounts the target is 125 MiB, which keeps the process under 192 MiB with the mapped
// accounts and the binary. See journal/commit-cost.md.
const (
	baseMemoryTargetBytes       = 64 << 20
	memoryTargetBytesPerAccount = 64
	// runtimeOverheadBytes is for what the limit counts besides the heap, such as stacks.
	runtimeOverheadBytes = 16 << 20
)

// The memory limit belongs to the process.
var (
	memoryTargetBytes atomic.Int64
	followCollections = sync.OnceFunc(adjustAfterEachCollection)
)

// limitMemory sets the Go runtime's soft memory limit, unless GOMEMLIMIT has set it. Without one, the
// heap may double from the peak that a snapshot and full pools cause together.
func limitMemory(accountCount int) {
	if os.Getenv("GOMEMLIMIT") == "" {
		memoryTargetBytes.Store(baseMemoryTargetBytes + memoryTargetBytesPerAccount*int64(accountCount))
		followCollections()
	}
}

// computeMemoryLimit always leaves the heap half of its live size to grow by. A limit near that size
// would make the collector run without pause, exactly when the node is overloaded.
func computeMemoryLimit(targetBytes, liveBytes int64) int64 {
	return max(targetBytes, liveBytes*3/2+runtimeOverheadBytes)
}

func adjustAfterEachCollection() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	debug.SetMemoryLimit(computeMemoryLimit(memoryTargetBytes.Load(), int64(samples[0].Value.Uint64())))
	// The object holds a pointer, so that it shares its allocation with no other.
	runtime.AddCleanup(new(*byte), func(struct{}) { adjustAfterEachCollection() }, struct{}{})
}
