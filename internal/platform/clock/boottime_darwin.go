package clock

import "golang.org/x/sys/unix"

// On macOS this clock runs during sleep, unlike the one that Go reads.
const bootClock = unix.CLOCK_MONOTONIC
