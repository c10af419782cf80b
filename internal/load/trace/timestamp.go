package trace

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// DateOrder says how to read a date such as 01/02/2024.
type DateOrder string

// The values of --date-order.
const (
	DayFirst   DateOrder = "dmy"
	MonthFirst DateOrder = "mdy"
	YearFirst  DateOrder = "ymd"
)

// RepeatedTime says which instant a local time names when the end of daylight saving repeats it.
type RepeatedTime string

// The values of --repeated-time.
const (
	Earlier RepeatedTime = "earlier"
	Later   RepeatedTime = "later"
)

// TimeUnitNames lists the keys of timeUnits.
const TimeUnitNames = "d, h, min, s, ms, us or ns"

// timeUnits are the values of --time-unit. Spreadsheets store a date as a number of days.
var timeUnits = map[string]time.Duration{
	"d": 24 * time.Hour, "h": time.Hour, "min": time.Minute, "s": time.Second, "ms": time.Millisecond, "us": time.Microsecond, "ns": time.Nanosecond,
}

// unixTimeUnits maps the digit count of a Unix time between the years 2001 and 2262 to its unit.
var unixTimeUnits = map[int]time.Duration{10: time.Second, 13: time.Millisecond, 16: time.Microsecond, 19: time.Nanosecond}

var (
	errNotTimestamp  = errors.New("expected a timestamp such as 2024-01-31T09:30:00Z, 31/01/2024 09:30 or 1706693400")
	errAmbiguousDate = errors.New("the date could be day-first or month-first; pass --date-order dmy or --date-order mdy, or ymd if it begins with the year")
)

var errMayBeCompactDate = errors.New("every time could be YYYYMMDDHH or YYMMDDHHMM; write such dates as 2024-01-31 09:00, or pass --time-unit s for Unix times")

// compactDatePattern matches the compact dates that have as many digits as a Unix time: YYMMDDHHMM,
// YYYYMMDDHH, and that with minutes, seconds and hundredths. Some systems write midnight as hour 24.
var compactDatePattern = func() *regexp.Regexp {
	const monthToHour = `(0[1-9]|1[0-2])(0[1-9]|[12][0-9]|3[01])([01][0-9]|2[0-4])`
	return regexp.MustCompile(`^([0-9]{2}` + monthToHour + `[0-5][0-9]|(19|2[0-9])[0-9]{2}` + monthToHour + `(([0-5][0-9]){2}[0-9]{2})?)$`)
}()

type timeLayout struct {
	text    string
	order   DateOrder // "" if the layout has one reading
	hasZone bool
}

var timeLayouts = buildTimeLayouts()

func buildTimeLayouts() (layouts []timeLayout) {
	dates := []timeLayout{}
	for _, text := range []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "2 Jan 2006", "2 January 2006", "2-Jan-2006", "2-Jan-06",
		"Jan 2, 2006", "January 2, 2006", "Mon, 2 Jan 2006",
	} {
		dates = append(dates, timeLayout{text: text})
	}
	for _, separator := range []string{"/", ".", "-"} {
		dates = append(dates, timeLayout{text: "06" + separator + "1" + separator + "2", order: YearFirst})
		for _, year := range []string{"2006", "06"} {
			dates = append(dates,
				timeLayout{text: "2" + separator + "1" + separator + year, order: DayFirst},
				timeLayout{text: "1" + separator + "2" + separator + year, order: MonthFirst})
		}
	}
	for _, date := range dates {
		layouts = append(layouts, date)
		for _, clock := range []string{"T15:04:05", " 15:04:05", "T15:04", " 15:04", " 3:04:05 PM", " 3:04 PM"} {
			for _, zone := range []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700"} {
				layouts = append(layouts, timeLayout{date.text + clock + zone, date.order, zone != ""})
			}
		}
	}
	return layouts
}

// zoneNameReplacer handles the only abbreviations that name one offset.
var zoneNameReplacer = strings.NewReplacer(" UTC", "Z", " GMT", "Z")

// timestampParser converts timestamps to the time since the Unix epoch.
type timestampParser struct {
	order        DateOrder      // "" accepts only layouts with one reading
	unit         time.Duration  // 0 until the first number, if no option gave it
	location     *time.Location // nil reads a timestamp without a zone as UTC, unless others have one
	layout       timeLayout     // the layout that fitted last, which is tried first
	repeatedTime RepeatedTime
	// separator is the decimal separator of an earlier time or else of the file's amounts, or 0 for a point.
	separator byte
	// isUnixTime is set if unit was inferred, so that every number must look like a Unix time in that unit.
	isUnixTime bool
	// hasZoned and hasUnzoned record which forms have been seen.
	hasZoned, hasUnzoned bool
}

func (p *timestampParser) parseTimestamp(text string) (time.Duration, error) {
	if integer, fraction, _ := strings.Cut(strings.Replace(text, ",", ".", 1), "."); integer != "" && hasOnlyDigits(integer) && hasOnlyDigits(fraction) {
		if _, separator, err := detectDecimal(text); err == nil && separator != 0 {
			p.separator = separator
		} else if errors.Is(err, errAmbiguousSeparator) && strings.IndexByte(text, cmp.Or(p.separator, '.')) < 0 {
			return 0, fmt.Errorf("%w; write times without a thousands separator, or pass --decimal-separator", err)
		}
		return p.convertNumber(decimal{integer, strings.TrimRight(fraction, "0")})
	}
	instant, err := p.parseDate(text)
	if err != nil {
		return 0, err
	}
	p.hasZoned, p.hasUnzoned = p.hasZoned || p.layout.hasZone, p.hasUnzoned || !p.layout.hasZone
	if p.hasZoned && p.hasUnzoned && p.location == nil {
		return 0, errors.New("some timestamps have a time zone and some do not; pass --time-zone, such as --time-zone UTC")
	}
	if p.location != nil && !p.layout.hasZone {
		if instant, err = p.resolveLocalTime(instant); err != nil {
			return 0, err
		}
	}
	if instant.Year() < 1970 || instant.Year() > 2261 {
		return 0, errors.New("the year must be 1970 to 2261")
	}
	return time.Duration(instant.UnixNano()), nil
}

func (p *timestampParser) convertNumber(number decimal) (time.Duration, error) {
	if p.unit == 0 || p.isUnixTime {
		unit := unixTimeUnits[len(number.integer)]
		if unit == 0 || (p.isUnixTime && unit != p.unit) {
			return 0, errors.New("the unit of this number is ambiguous; pass --time-unit " + TimeUnitNames)
		}
		p.unit, p.isUnixTime = unit, true
	}
	return number.toDuration(p.unit)
}

// resolveLocalTime returns the instant at which the clocks of p.location showed wall's date and time.
func (p *timestampParser) resolveLocalTime(wall time.Time) (time.Time, error) {
	applyOffsetAt := func(distance time.Duration) (instant time.Time, isValid bool) {
		_, offset := wall.Add(distance).In(p.location).Zone()
		instant = wall.Add(-time.Duration(offset) * time.Second)
		_, actualOffset := instant.In(p.location).Zone()
		return instant, actualOffset == offset
	}
	earlier, isEarlierValid := applyOffsetAt(-24 * time.Hour)
	later, isLaterValid := applyOffsetAt(24 * time.Hour)
	switch {
	case isEarlierValid && (!isLaterValid || earlier.Equal(later) || p.repeatedTime == Earlier):
		return earlier, nil
	case isLaterValid && (!isEarlierValid || p.repeatedTime == Later):
		return later, nil
	case !strings.Contains(p.layout.text, ":"):
		return earlier, nil // A date without a time names the first instant of its day.
	case isLaterValid:
		return wall, fmt.Errorf("the clocks of %s showed this time twice; add the UTC offset, or pass --repeated-time earlier or --repeated-time later", p.location)
	}
	return wall, fmt.Errorf("the clocks of %s skipped this time; check --time-zone", p.location)
}

// parseDate parses text, as UTC if it names no zone, and leaves its layout in p.layout.
func (p *timestampParser) parseDate(text string) (instant time.Time, err error) {
	if instant, err = time.ParseInLocation(p.layout.text, text, time.UTC); err == nil && text != "" {
		return instant, nil
	}
	text = zoneNameReplacer.Replace(strings.ToUpper(strings.Join(strings.Fields(text), " ")))
	fitsLayout := func(layout timeLayout) bool {
		if layout.text == "" || (layout.order != "" && layout.order != p.order) {
			return false
		}
		instant, err = time.ParseInLocation(layout.text, text, time.UTC)
		return err == nil
	}
	if fitsLayout(p.layout) {
		return instant, nil
	}
	if index := slices.IndexFunc(timeLayouts, fitsLayout); index >= 0 {
		p.layout = timeLayouts[index]
		return instant, nil
	}
	if p.order != "" {
		return instant, fmt.Errorf("%w, in date order %s (see --date-order)", errNotTimestamp, p.order)
	}
	return instant, fmt.Errorf("%w; a day-first or month-first date among other forms needs --date-order", errNotTimestamp)
}

// dateOrderDetector reads each timestamp in both orders.
type dateOrderDetector struct {
	dayFirst, monthFirst timestampParser
}

func newDateOrderDetector() *dateOrderDetector {
	return &dateOrderDetector{timestampParser{order: DayFirst}, timestampParser{order: MonthFirst}}
}

// detectOrder returns the only order that fits text, or "" if both give the same instant.
func (d *dateOrderDetector) detectOrder(text string) (DateOrder, error) {
	dayFirst, dayErr := d.dayFirst.parseDate(text)
	monthFirst, monthErr := d.monthFirst.parseDate(text)
	switch {
	case dayErr != nil && monthErr != nil:
		return "", errNotTimestamp
	case monthErr != nil:
		return DayFirst, nil
	case dayErr != nil:
		return MonthFirst, nil
	case !dayFirst.Equal(monthFirst):
		return "", errAmbiguousDate
	}
	return "", nil
}

// hasSeenOrderedLayout reports whether the last timestamp had a layout that depends on the order.
func (d *dateOrderDetector) hasSeenOrderedLayout() bool {
	return d.dayFirst.layout.order != "" || d.monthFirst.layout.order != ""
}
