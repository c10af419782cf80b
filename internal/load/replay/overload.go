package replay

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/platform/clock"
)

const overloadSampleInterval = time.Second

// overloadMonitor counts the samples in which a node named a bottleneck. It is safe for concurrent use.
type overloadMonitor struct {
	mutex         sync.Mutex
	countsByStage map[string]int
	// latest is the bottleneck of the last sample, or "".
	latest string
}

// sampleNetwork samples until ctx ends.
func (m *overloadMonitor) sampleNetwork(ctx context.Context, ledger *ledgerclient.Client) {
	for clock.Sleep(ctx, overloadSampleInterval) {
		stage := ledger.SampleBottleneck(ctx)
		m.mutex.Lock()
		if m.latest = stage; stage != "" {
			m.countsByStage[stage]++
		}
		m.mutex.Unlock()
	}
}

// formatLatest returns the end of a progress line.
func (m *overloadMonitor) formatLatest() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.latest == "" {
		return ""
	}
	return "; overloaded, and the bottleneck is " + m.latest
}

// summarize returns the stage that was named most often, and the number of samples that named any.
func (m *overloadMonitor) summarize() (bottleneck string, sampleCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, stage := range slices.Sorted(maps.Keys(m.countsByStage)) {
		if sampleCount += m.countsByStage[stage]; m.countsByStage[stage] > m.countsByStage[bottleneck] {
			bottleneck = stage
		}
	}
	return bottleneck, sampleCount
}
