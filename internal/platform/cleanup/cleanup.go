// Package cleanup tells a command's caller whether work is running that must finish although the command's context has ended.
package cleanup

import (
	"context"
	"sync/atomic"
)

// Tracker counts the running cleanups of one command.
type Tracker struct{ runningCount atomic.Int64 }

type trackerKey struct{}

// AttachTracker returns a context whose cleanups the returned Tracker counts.
func AttachTracker(ctx context.Context) (context.Context, *Tracker) {
	tracker := &Tracker{}
	return context.WithValue(ctx, trackerKey{}, tracker), tracker
}

// IsRunning reports whether a cleanup has begun and not ended.
func (t *Tracker) IsRunning() bool { return t.runningCount.Load() > 0 }

// Begin keeps the command of ctx from being abandoned until end is called. The work in between needs timeouts of its own.
func Begin(ctx context.Context) (end func()) {
	tracker, isTracked := ctx.Value(trackerKey{}).(*Tracker)
	if !isTracked {
		return func() {}
	}
	tracker.runningCount.Add(1)
	return func() { tracker.runningCount.Add(-1) }
}
