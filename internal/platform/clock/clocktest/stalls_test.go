package clocktest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallTimeCountsOnlyLongProbesWithinTheInterval(t *testing.T) {
	monitor := StallMonitor{probeTimes: []time.Time{time.UnixMilli(0), time.UnixMilli(200), time.UnixMilli(1200), time.UnixMilli(1400)}}
	for interval, expected := range map[[2]int64]time.Duration{
		{0, 1400}: time.Second, {0, 100}: 0, {1300, 1400}: 0, {100, 500}: 300 * time.Millisecond, {1000, 1400}: 200 * time.Millisecond,
	} {
		require.Equal(t, expected, monitor.GetStallTime(time.UnixMilli(interval[0]), time.UnixMilli(interval[1])), "interval %v", interval)
	}
}
