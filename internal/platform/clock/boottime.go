package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadBootTime returns the time since the machine started. Unlike Go's monotonic clock it runs while
// the machine is suspended, and unlike the wall clock it never steps.
func ReadBootTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(bootClock, &now) // It fails only for an invalid argument.
	return time.Duration(now.Nano())
}
