package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
)

func TestDiskForecast(t *testing.T) {
	const freeBytes, rate = 3600 << 20, 1 << 20
	start := time.Now()
	// forecastAfter samples a disk that loses rate times writerCount bytes a second, of which rate are this node's.
	forecastAfter := func(seconds, writerCount int64) (timeUntilFull time.Duration) {
		var forecast diskForecast
		for second := range seconds + 1 {
			timeUntilFull = forecast.addSample(diskSample{start.Add(time.Duration(second) * time.Second), freeBytes - writerCount*rate*second, rate * second})
		}
		require.LessOrEqual(t, len(forecast.samples), 601)
		return timeUntilFull.Round(time.Second)
	}
	require.Zero(t, forecastAfter(2, 1))
	require.Equal(t, 3590*time.Second, forecastAfter(10, 1))
	require.Equal(t, 3580*time.Second, forecastAfter(10, 2), "a short span ignores other writers")
	require.Equal(t, 900*time.Second, forecastAfter(900, 2))
}

func TestArchiveForecastsAFullDisk(t *testing.T) {
	node, disk := startOnMemoryDisk(t)
	disk.SetCapacity(20 << 20)
	node.setControl(nodeconfig.Control{Archive: true})
	node.startLoad()
	status := node.waitForStatus("a forecast", func(status client.Status) bool { return hasWarning(status, "is full in") })
	require.Positive(t, status.DiskFullInSeconds)
}
