package node

import (
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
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

func TestHeapIsReservedOnlyForALargeNetworkOnAHostWithTheMemory(t *testing.T) {
	previousPercent := debug.SetGCPercent(100)
	defer debug.SetGCPercent(previousPercent)
	t.Setenv("GOMEMLIMIT", "")
	t.Setenv("GOGC", "")
	isReserved := func(accountCount, shareMiB int) bool {
		t.Setenv(nodeconfig.MemoryShareVariable, strconv.Itoa(shareMiB<<20))
		reserveHeap(t.Context(), accountCount)
		return debug.SetGCPercent(100) < 0
	}
	require.False(t, isReserved(100_000, 1000))
	require.False(t, isReserved(1_000_000, 200))
	require.True(t, isReserved(1_000_000, 1000))
}

func TestMemoryLimitLeavesRoomBesideTheStacks(t *testing.T) {
	const liveBytes, stackBytes = 85 << 20, 90 << 20 // Those of 4,000 busy connections.
	require.GreaterOrEqual(t, computeMemoryLimit(0, liveBytes, stackBytes), int64(liveBytes+stackBytes+minHeapGrowthBytes))
	require.EqualValues(t, memoryTargetBytes, computeMemoryLimit(0, liveBytes, targetStackBytes))
	require.Less(t, computeMemoryLimit(0, liveBytes, 50<<20), int64(192<<20))
}
