package memory

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// maxTableGarbageBytes bounds the share of the heap's growth that its objects without pointers allow.
const maxTableGarbageBytes = 128 << 20

// LimitGarbage keeps large tables without pointers from doubling the heap, unless GOGC or GOMEMLIMIT is set.
// They are no work for the collector, so its CPU time for each allocated byte stays that of GOGC=100.
func LimitGarbage() { limitGarbageOnce() }

var limitGarbageOnce = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		adjustAfterEachCollection(100)
	}
})

func computeGCPercent(liveBytes, scannedBytes uint64) int {
	return int(min(100, 1+100*(scannedBytes+maxTableGarbageBytes)/max(liveBytes, 1)))
}

func adjustAfterEachCollection(previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
	if percent != previousPercent { // The call stops every goroutine.
		debug.SetGCPercent(percent)
	}
	// The object holds a pointer, so that it shares its allocation with no other.
	runtime.AddCleanup(new(*byte), adjustAfterEachCollection, percent)
}
