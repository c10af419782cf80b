package recovery

import (
	"fmt"
	"math"
	"time"
)

const (
	// maxClockEpoch is the greatest number that a clock can give an epoch. It is a time in 2097.
	maxClockEpoch = 1<<32 - 1<<28
	// maxEpochStep bounds the increment if the clock is unusable, so 65,536 recoveries fit above maxClockEpoch.
	maxEpochStep = 1 << 12
)

// ChooseEpoch returns a number above knownEpoch that another recovery from the same disks is unlikely to get:
// the Unix time of now. If that is too low or too high, now only varies the increment.
func ChooseEpoch(knownEpoch uint32, now time.Time) (uint32, error) {
	seconds := now.Unix()
	if int64(knownEpoch) <= seconds && seconds <= maxClockEpoch {
		return max(knownEpoch+1, uint32(seconds)), nil
	}
	if knownEpoch > math.MaxUint32-maxEpochStep {
		return 0, fmt.Errorf("a disk or a record states epoch %d, above which no number is left", knownEpoch)
	}
	return knownEpoch + 1 + uint32(seconds)%maxEpochStep, nil
}
