package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// BootClock measures the time since the machine started. Unlike Go's monotonic clock it runs while the
// machine is suspended, and unlike the wall clock it never steps. The zero value is the kernel's clock.
//
// testing/synctest replaces the clocks of package time, but not this one.
type BootClock func() time.Duration

// NewVirtualBootClock returns the clock of a machine that started a second ago by package time.
func NewVirtualBootClock() BootClock {
	bootedAt := time.Now().Add(-time.Second)
	return func() time.Duration { return time.Since(bootedAt) }
}

// Read returns the time since the machine started, which is positive.
func (c BootClock) Read() time.Duration {
	if c != nil {
		return c()
	}
	var now unix.Timespec
	_ = unix.ClockGettime(bootClock, &now) // It fails only for an invalid argument.
	return time.Duration(now.Nano())
}
