package diagnostics

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// MeasureCPUTime returns the CPU time of run, without that of other goroutines and without waits for a core.
func MeasureCPUTime(run func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startedAt := readThreadClock()
	run()
	return readThreadClock() - startedAt
}

func readThreadClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // It fails only for an invalid argument.
	return time.Duration(now.Nano())
}
