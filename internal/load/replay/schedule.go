package replay

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

const maxSegmentCount = 1000

// Segment is a period in which the rate changes linearly from StartRate to EndRate.
type Segment struct {
	StartRate, EndRate float64
	Duration           time.Duration
}

// Schedule is a generated load's rate over time. After its last segment, that segment's EndRate holds.
// Its text form is comma-separated RATE:DURATION and FIRST-LAST:DURATION.
type Schedule []Segment

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Schedule) UnmarshalText(text []byte) error {
	parts := strings.SplitN(string(text), ",", maxSegmentCount+1)
	if len(parts) > maxSegmentCount {
		return fmt.Errorf("a schedule has at most %d segments", maxSegmentCount)
	}
	parsed := make(Schedule, len(parts))
	for index, part := range parts {
		rates, duration, _ := strings.Cut(part, ":")
		startRate, endRate, isRamp := strings.Cut(rates, "-")
		if !isRamp {
			endRate = startRate
		}
		segment := &parsed[index]
		var failures [3]error
		segment.StartRate, failures[0] = strconv.ParseFloat(strings.TrimSpace(startRate), 64)
		segment.EndRate, failures[1] = strconv.ParseFloat(strings.TrimSpace(endRate), 64)
		segment.Duration, failures[2] = time.ParseDuration(strings.TrimSpace(duration))
		if errors.Join(failures[:]...) != nil {
			return fmt.Errorf("segment %d is %.40q; expected RATE:DURATION or FIRST-LAST:DURATION, such as 5000:30s or 5000-1000:10s", index+1, part)
		}
	}
	*s = parsed
	return parsed.validate()
}

// MarshalText implements encoding.TextMarshaler.
func (s Schedule) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s Schedule) String() string {
	parts := make([]string, len(s))
	for index, segment := range s {
		parts[index] = strconv.FormatFloat(segment.StartRate, 'f', -1, 64)
		if segment.EndRate != segment.StartRate {
			parts[index] += "-" + strconv.FormatFloat(segment.EndRate, 'f', -1, 64)
		}
		parts[index] += ":" + segment.Duration.String()
	}
	return strings.Join(parts, ",")
}

func (s Schedule) validate() error {
	var total time.Duration
	for index, segment := range s {
		if !(min(segment.StartRate, segment.EndRate) >= 0 && max(segment.StartRate, segment.EndRate) <= MaxRate) {
			return fmt.Errorf("the rates of segment %d must be 0 to %d", index+1, MaxRate)
		} else if segment.Duration <= 0 || segment.Duration > MaxDuration-total {
			return fmt.Errorf("the duration of segment %d must be above 0, and that of all at most %s", index+1, MaxDuration)
		}
		total += segment.Duration
	}
	if len(s) > 0 && s.GetPeakRate() == 0 {
		return errors.New("every rate of the schedule is 0")
	}
	return nil
}

// GetDuration returns the sum of the segments' durations.
func (s Schedule) GetDuration() (total time.Duration) {
	for _, segment := range s {
		total += segment.Duration
	}
	return total
}

// GetPeakRate returns the highest rate.
func (s Schedule) GetPeakRate() (peak float64) {
	for _, segment := range s {
		peak = max(peak, segment.StartRate, segment.EndRate)
	}
	return peak
}

// ReachesZero reports whether the rate is 0 at any time.
func (s Schedule) ReachesZero() bool {
	return slices.ContainsFunc(s, func(segment Segment) bool { return min(segment.StartRate, segment.EndRate) == 0 })
}

// Scale returns s with its rates multiplied by rateFactor, and its durations passed through scaleDuration.
func (s Schedule) Scale(rateFactor float64, scaleDuration func(time.Duration) time.Duration) (scaled Schedule) {
	for _, segment := range s {
		scaled = append(scaled, Segment{segment.StartRate * rateFactor, segment.EndRate * rateFactor, scaleDuration(segment.Duration)})
	}
	return scaled
}

// resize cuts or extends s to duration.
func (s Schedule) resize(duration time.Duration) (resized Schedule) {
	for _, segment := range s {
		if duration <= segment.Duration {
			endRate := segment.StartRate + (segment.EndRate-segment.StartRate)*duration.Seconds()/segment.Duration.Seconds()
			return append(resized, Segment{segment.StartRate, endRate, duration})
		}
		resized, duration = append(resized, segment), duration-segment.Duration
	}
	lastRate := s[len(s)-1].EndRate
	return append(resized, Segment{lastRate, lastRate, duration})
}

func (s Segment) countRows() float64 { return (s.StartRate + s.EndRate) / 2 * s.Duration.Seconds() }

// countRows returns the integral of the rate, rounded, and 1 if that is positive but below 1.
func (s Schedule) countRows() uint64 {
	var total float64
	for _, segment := range s {
		total += segment.countRows()
	}
	return uint64(max(math.Round(total), math.Ceil(min(total, 1))))
}

// scheduleCursor computes the due times of rows whose indexes ascend.
type scheduleCursor struct {
	remaining Schedule
	// The first of remaining begins at startTime, after startCount rows.
	startTime  time.Duration
	startCount float64
}

// getDueTime returns the last time at which the integral of the rate is index.
func (c *scheduleCursor) getDueTime(index uint64) time.Duration {
	for len(c.remaining) > 1 && float64(index) >= c.startCount+c.remaining[0].countRows() {
		c.startTime, c.startCount, c.remaining = c.startTime+c.remaining[0].Duration, c.startCount+c.remaining[0].countRows(), c.remaining[1:]
	}
	segment, count := c.remaining[0], float64(index)-c.startCount
	if count == 0 {
		return c.startTime
	}
	slope := (segment.EndRate - segment.StartRate) / segment.Duration.Seconds()
	rate := math.Sqrt(max(0, segment.StartRate*segment.StartRate+2*slope*count))
	return c.startTime + convertSeconds(2*count/(segment.StartRate+rate))
}
