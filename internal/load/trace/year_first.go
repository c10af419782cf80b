package trace

import (
	"errors"
	"time"
)

var errMayBeYearFirst = errors.New("the dates could begin with a two-digit year; pass --date-order ymd, dmy or mdy")

// timeSequence summarizes the times of an export's rows under one date order.
type timeSequence struct {
	earliest, latest, previous time.Duration
	count                      uint64
	hasRisen, hasFallen        bool
}

func (s *timeSequence) addTime(instant time.Duration) {
	if s.count++; s.count == 1 {
		s.earliest, s.previous = instant, instant
	}
	s.hasRisen, s.hasFallen = s.hasRisen || instant > s.previous, s.hasFallen || instant < s.previous
	s.earliest, s.latest, s.previous = min(s.earliest, instant), max(s.latest, instant), instant
}

func (s *timeSequence) isSorted() bool { return !s.hasRisen || !s.hasFallen }

// yearFirstCheck compares a detected date order with the year-first reading of the same dates. No single
// value tells them apart: 24-01-31 and 31-01-24 are both valid either way.
type yearFirstCheck struct {
	parser              timestampParser
	detected, yearFirst timeSequence
	isRuledOut          bool
}

// observeTime takes a row's timestamp and its value under the detected order.
func (c *yearFirstCheck) observeTime(text string, detected time.Duration) {
	if c.isRuledOut {
		return
	}
	yearFirst, err := c.parser.parseTimestamp(text)
	c.isRuledOut = err != nil || c.parser.layout.order == ""
	c.detected.addTime(detected)
	c.yearFirst.addTime(yearFirst)
}

// isAmbiguous reports whether the year-first reading is the only sorted one, or spans less time by more
// than the hour that daylight saving explains.
func (c *yearFirstCheck) isAmbiguous() bool {
	return !c.isRuledOut && (c.yearFirst.latest-c.yearFirst.earliest < c.detected.latest-c.detected.earliest-time.Hour || c.yearFirst.isSorted() && !c.detected.isSorted())
}
