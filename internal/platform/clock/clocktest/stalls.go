package clocktest

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	probeInterval = 50 * time.Millisecond
	// minStallTime exceeds the duration of a probe on a machine that is merely busy.
	minStallTime = 200 * time.Millisecond
)

// StallMonitor measures when the machine itself did not run processes or complete disk syncs. It shares
// nothing with the code under test, so a slow validator cannot excuse itself.
type StallMonitor struct {
	mutex sync.Mutex
	// probeTimes are the times at which a sleep of probeInterval and a synced write had completed.
	probeTimes []time.Time
}

// StartStallMonitor probes the scheduler and the file system of t.TempDir until t ends.
func StartStallMonitor(t testing.TB) *StallMonitor {
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "stall-probe"), os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	require.NoError(t, err)
	m := &StallMonitor{probeTimes: []time.Time{time.Now()}}
	var prober sync.WaitGroup
	prober.Go(func() {
		for err == nil && t.Context().Err() == nil {
			time.Sleep(probeInterval)
			_, err = file.WriteAt([]byte{0}, 0)
			m.mutex.Lock()
			m.probeTimes = append(m.probeTimes, time.Now())
			m.mutex.Unlock()
		}
	})
	t.Cleanup(func() {
		prober.Wait()
		assert.NoError(t, err)
		assert.NoError(t, file.Close())
	})
	return m
}

// GetStallTime returns for how long the machine was stalled between begin and end.
func (m *StallMonitor) GetStallTime(begin, end time.Time) (total time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, startedAt := range m.probeTimes {
		completedAt := time.Now()
		if index+1 < len(m.probeTimes) {
			completedAt = m.probeTimes[index+1]
		}
		if completedAt.Sub(startedAt) >= probeInterval+minStallTime {
			total += max(0, min(completedAt.Sub(begin), end.Sub(begin))-max(startedAt.Sub(begin), 0))
		}
	}
	return total
}
