package diagnostics

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// The canary finds a leak by LiveHeapBytes, and most of a blocked goroutine's memory is its stack.
func TestLiveMemoryCountsTheStacksOfLeakedGoroutines(t *testing.T) {
	const goroutineCount, stackBytes = 1000, 16 << 10
	client := startServer(t)
	before, err := client.ReadUsage(t.Context(), true)
	require.NoError(t, err)
	var started, ended sync.WaitGroup
	t.Cleanup(ended.Wait)
	started.Add(goroutineCount)
	for range goroutineCount {
		ended.Go(func() {
			var frame [stackBytes]byte
			started.Done()
			<-t.Context().Done()
			runtime.KeepAlive(&frame)
		})
	}
	started.Wait()
	require.GreaterOrEqual(t, readRuntimeMetric("/memory/classes/heap/stacks:bytes"), uint64(goroutineCount*stackBytes))
	after, err := client.ReadUsage(t.Context(), true)
	require.NoError(t, err)
	require.Greater(t, after.LiveHeapBytes, before.LiveHeapBytes+goroutineCount*stackBytes/2)
}
