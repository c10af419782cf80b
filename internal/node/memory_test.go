package node

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemoryLimitStaysAboveTheLiveHeap(t *testing.T) {
	waitForLimit := func(holds func(limitMiB int64) bool) {
		t.Helper()
		require.Eventually(t, func() bool { runtime.GC(); return holds(debug.SetMemoryLimit(-1) >> 20) }, testTimeout, time.Millisecond)
	}
	t.Setenv("GOMEMLIMIT", "")
	limitMemory(1_000_000)
	waitForLimit(func(limitMiB int64) bool { return limitMiB == 175 })

	live := make([]byte, 220<<20)
	waitForLimit(func(limitMiB int64) bool { return limitMiB > 300 })
	runtime.KeepAlive(live)
	waitForLimit(func(limitMiB int64) bool { return limitMiB == 175 })

	t.Setenv("GOMEMLIMIT", "off")
	limitMemory(10_000_000)
	require.EqualValues(t, 15, ledgerBytes.Load()>>20, "GOMEMLIMIT takes precedence")
}
