// Package clock waits in real time, for the packages that do I/O.
//
// The engine and the simulator must not import it: they are handed their time.
package clock

import (
	"context"
	"time"
)

// Sleep waits for duration, and returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
