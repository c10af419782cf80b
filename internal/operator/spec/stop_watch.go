package spec

import (
	"context"
	"fmt"
	"sync"
	"time"

	"rowena.example/snownet/internal/operator/host"
)

// stopWatchKey is the context key of a command's *stopWatch.
type stopWatchKey struct{}

// stopWatch lets a command, and the hosts that it calls, notice a Down of another directory. A nil one notices none.
type stopWatch struct {
	mutex   sync.Mutex
	BeganAt time.Time
	// knownStops has the first host.NetworkStop.UnixNs that each host has reported since BeganAt.
	knownStops map[string]*int64
	// knownDowns has the first host.NetworkStop.DownUnixNs of each host. IgnoreEarlierStops keeps it.
	knownDowns map[string]int64
}

// WithStopWatch keeps the watch of an enclosing command, with which a nested one is canceled.
func WithStopWatch(ctx context.Context) context.Context {
	if GetStopWatch(ctx) != nil {
		return ctx
	}
	return context.WithValue(ctx, stopWatchKey{}, &stopWatch{BeganAt: time.Now(), knownStops: map[string]*int64{}, knownDowns: map[string]int64{}})
}

func GetStopWatch(ctx context.Context) *stopWatch {
	watch, _ := ctx.Value(stopWatchKey{}).(*stopWatch)
	return watch
}

// IgnoreEarlierStops is for a command that has called Down itself. CheckReports still notices a concurrent 'snownet down'.
func (w *stopWatch) IgnoreEarlierStops() {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.BeganAt = time.Now()
	clear(w.knownStops)
}

func (w *stopWatch) GetCommandStart(address string) host.CommandStart {
	if w == nil {
		return host.CommandStart{}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return host.CommandStart{Age: time.Since(w.BeganAt), KnownStopUnixNs: w.knownStops[address]}
}

// CheckReports fails if a host has been stopped since the command began. Its age is taken at requestedAt,
// so that a slow answer cancels no command that began after the stop.
func (w *stopWatch) CheckReports(requestedAt time.Time, reports map[string][]host.NodeStatus) error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for address, hostReports := range reports {
		if len(hostReports) == 0 || requestedAt.Before(w.BeganAt) {
			continue
		}
		stop := hostReports[0].LastStop
		knownDown, isKnown := w.knownDowns[address]
		hasNewDown := isKnown && stop.DownUnixNs != 0 && stop.DownUnixNs != knownDown
		if hasNewDown || (host.CommandStart{Age: requestedAt.Sub(w.BeganAt), KnownStopUnixNs: w.knownStops[address]}).IsBefore(stop) {
			return fmt.Errorf("%w by 'snownet down'", ErrNetworkStopped)
		}
		if w.knownStops[address] = &stop.UnixNs; !isKnown {
			w.knownDowns[address] = stop.DownUnixNs
		}
	}
	return nil
}

// DescribeHost returns the description of target, and applies CheckReports to its last stop, which a host without nodes
// reports nowhere else. It asks again if the answer took so long that the stop may have come after the command began.
func (w *stopWatch) DescribeHost(ctx context.Context, address string, target host.Host) (host.Description, error) {
	for isRepeated := false; ; isRepeated = true {
		requestedAt := time.Now()
		description, err := target.Describe(ctx)
		if err != nil || description.LastStop == nil {
			return description, err
		} else if isRepeated || !w.GetCommandStart(address).IsBefore(*description.LastStop) {
			return description, w.CheckReports(requestedAt, map[string][]host.NodeStatus{address: {{LastStop: *description.LastStop}}})
		}
	}
}
