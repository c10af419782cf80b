package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/clock"
)

// stopWatchKey is the context key of a command's *stopWatch.
type stopWatchKey struct{}

// stopWatch lets a command, and the hosts that it calls, notice a Down of another directory. A nil one notices none.
type stopWatch struct {
	mutex   sync.Mutex
	beganAt time.Time
	// knownStops has the first host.NetworkStop.UnixNs that each host has reported since beganAt.
	knownStops map[string]*int64
}

// withStopWatch keeps the watch of an enclosing command, with which a nested one is canceled.
func withStopWatch(ctx context.Context) context.Context {
	if getStopWatch(ctx) != nil {
		return ctx
	}
	return context.WithValue(ctx, stopWatchKey{}, &stopWatch{beganAt: time.Now(), knownStops: map[string]*int64{}})
}

func getStopWatch(ctx context.Context) *stopWatch {
	watch, _ := ctx.Value(stopWatchKey{}).(*stopWatch)
	return watch
}

// ignoreEarlierStops is for a command that has called Down itself.
func (w *stopWatch) ignoreEarlierStops() {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.beganAt = time.Now()
	clear(w.knownStops)
}

func (w *stopWatch) getCommandStart(address string) host.CommandStart {
	if w == nil {
		return host.CommandStart{}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return host.CommandStart{Age: time.Since(w.beganAt), KnownStopUnixNs: w.knownStops[address]}
}

// checkReports fails if a host has been stopped since the command began. Its age is taken at requestedAt,
// so that a slow answer cancels no command that began after the stop.
func (w *stopWatch) checkReports(requestedAt time.Time, reports map[string][]host.NodeStatus) error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for address, hostReports := range reports {
		if len(hostReports) == 0 || requestedAt.Before(w.beganAt) {
			continue
		}
		stop := hostReports[0].LastStop
		if (host.CommandStart{Age: requestedAt.Sub(w.beganAt), KnownStopUnixNs: w.knownStops[address]}).IsBefore(stop) {
			return fmt.Errorf("%w by 'snownet down'", ErrNetworkStopped)
		}
		w.knownStops[address] = &stop.UnixNs
	}
	return nil
}

// watchForDown returns a context that ends once Down cancels the command of ctx, in this directory or on the hosts of names.
func (n *Network) watchForDown(ctx context.Context, names []string) (_ context.Context, endWatch func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for clock.Sleep(ctx, cancellationPollInterval) {
			_, statusErr := n.collectStatuses(ctx, names, processLimits)
			if err := cmp.Or(n.checkNotCanceled(ctx), statusErr); errors.Is(err, ErrNetworkStopped) {
				cancel(err)
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		watcher.Wait()
	}
}
