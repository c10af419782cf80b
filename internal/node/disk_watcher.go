package node

import (
	"context"
	"errors"
	"time"

	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
)

const (
	// lowDiskBytes is the free space below which the node warns and, unless it is an archive, pauses its backfill. At the
	// reference load, the log and the history fill it in about five minutes.
	lowDiskBytes      = 256 << 20
	diskUsageInterval = 2 * time.Second
	// A forecast needs minForecastSpan of samples, and uses at most forecastWindow of them.
	minForecastSpan = 5 * time.Second
	forecastWindow  = 10 * time.Minute
	// diskFullWarningTime is the forecast below which the status has a warning.
	diskFullWarningTime = 24 * time.Hour
)

// diskUsage is a measurement of the data directory's disk.
type diskUsage struct {
	store.Usage
	// timeUntilFull is 0 unless the node is an archive whose history grows.
	timeUntilFull time.Duration
}

// diskWatcher does the periodic disk work in the background, so that a frozen disk does not block the status.
type diskWatcher struct {
	storage  *store.Store
	timer    coarseTimer
	health   *healthMonitor
	forecast diskForecast
}

// run returns an error once files that a restart needs are gone, or any fsync of the store has failed.
func (w *diskWatcher) run(ctx context.Context) error {
	for ; ctx.Err() == nil; w.timer.Sleep(ctx, diskUsageInterval) {
		if err := w.storage.CheckFiles(); errors.Is(err, storage.ErrFileRemoved) || errors.Is(err, storage.ErrSyncFailed) {
			return err
		}
		w.health.invalidProposals.save()
		usage, err := w.storage.GetUsage()
		if err != nil {
			continue // The file system did not report its free space.
		}
		measured := diskUsage{Usage: usage}
		if w.storage.History.IsArchive() {
			measured.timeUntilFull = w.forecast.addSample(diskSample{time.Now(), usage.FreeBytes, w.storage.History.GetAppendedBytes()})
		}
		w.health.reportDiskUsage(measured)
	}
	return nil
}

type diskSample struct {
	time                     time.Time
	freeBytes, appendedBytes int64
}

// diskForecast holds the samples of the last forecastWindow, oldest first.
type diskForecast struct{ samples []diskSample }

// addSample returns the time until the free space is gone, or 0 if it cannot tell. The rate is that of
// the node's new blocks. Over a whole window, which evens out the log's growth and pruning, it is that
// of the file system if this is higher, as with several archives on one disk.
func (f *diskForecast) addSample(newest diskSample) time.Duration {
	f.samples = append(f.samples, newest)
	for len(f.samples) > 1 && newest.time.Sub(f.samples[1].time) >= forecastWindow {
		f.samples = f.samples[1:]
	}
	oldest := f.samples[0]
	span, growth := newest.time.Sub(oldest.time), newest.appendedBytes-oldest.appendedBytes
	if span >= forecastWindow {
		growth = max(growth, oldest.freeBytes-newest.freeBytes)
	}
	if span < minForecastSpan || growth <= 0 {
		return 0
	}
	const longestForecast = 100 * 365 * 24 * time.Hour // A Duration overflows at 292 years.
	return max(time.Second, time.Duration(min(float64(span)*float64(newest.freeBytes)/float64(growth), float64(longestForecast))))
}
