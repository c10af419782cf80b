package trace

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// maxDecimals is the most fraction digits for which one major unit fits in 64 bits.
const maxDecimals = 19

var (
	errNotDecimal         = errors.New("expected a non-negative number")
	errAmbiguousSeparator = errors.New("the separator could mark decimals or thousands")
	errExponent           = errors.New("scientific notation may have been rounded by a spreadsheet; write all the digits")
	errInexact            = errors.New("it has too many decimals to convert without rounding")
	errNotInteger         = errors.New("expected a non-negative integer")
	errOverflow           = errors.New("it does not fit in 64 bits")
)

// decimal is an exact non-negative number. Both parts hold only digits; fraction has no trailing zero.
type decimal struct {
	integer, fraction string
}

// parseDecimal parses text with separator ('.' or ',') before the fraction. The integer part may be
// grouped by the other of those characters, by spaces or by apostrophes.
func parseDecimal(text string, separator byte) (decimal, error) {
	integer, fraction := strings.TrimPrefix(text, "+"), ""
	if index := strings.IndexByte(integer, separator); index >= 0 {
		integer, fraction = integer[:index], integer[index+1:]
	}
	if !hasOnlyDigits(integer) {
		integer = removeGrouping(integer)
	}
	if len(integer)+len(fraction) > 0 && hasOnlyDigits(integer) && hasOnlyDigits(fraction) {
		return decimal{integer, strings.TrimRight(fraction, "0")}, nil
	}
	if _, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64); err == nil && strings.ContainsAny(text, "eE") {
		return decimal{}, errExponent
	}
	return decimal{}, errNotDecimal
}

func hasOnlyDigits(text string) bool {
	for i := range len(text) {
		if text[i] < '0' || text[i] > '9' {
			return false
		}
	}
	return true
}

// removeGrouping joins well-formed digit groups (1,234,567 or 12,34,567) and returns other text as it is.
func removeGrouping(text string) string {
	var separator rune
	for _, separator = range text {
		if separator < '0' || separator > '9' {
			break
		}
	}
	if !strings.ContainsRune(".,'’", separator) && !unicode.IsSpace(separator) {
		return text
	}
	groups := strings.Split(text, string(separator))
	first, last := groups[0], groups[len(groups)-1]
	if len(first) < 1 || len(first) > 3 || first[0] == '0' || len(last) != 3 {
		return text
	}
	for _, group := range groups[1 : len(groups)-1] {
		if len(group) != 2 && len(group) != 3 {
			return text
		}
	}
	return strings.Join(groups, "")
}

// detectDecimal parses text under both separators. It returns the only separator that fits, or 0
// if both give the same value, or errAmbiguousSeparator if they give different values.
func detectDecimal(text string) (value decimal, separator byte, err error) {
	withPoint, pointErr := parseDecimal(text, '.')
	withComma, commaErr := parseDecimal(text, ',')
	switch {
	case commaErr != nil:
		return withPoint, '.', pointErr
	case pointErr != nil:
		return withComma, ',', nil
	case withPoint != withComma:
		return decimal{}, 0, errAmbiguousSeparator
	}
	return withPoint, 0, nil
}

// shiftPoint returns d multiplied by 10^exponent.
func (d decimal) shiftPoint(exponent int) decimal {
	if exponent == 0 {
		return d
	}
	digits, point := d.integer+d.fraction, len(d.integer)+exponent
	digits = strings.Repeat("0", max(0, -point)) + digits + strings.Repeat("0", max(0, point-len(digits)))
	point = max(0, point)
	return decimal{digits[:point], strings.TrimRight(digits[point:], "0")}
}

// scale returns d multiplied by 10^decimals.
func (d decimal) scale(decimals int) (uint64, error) {
	if len(d.fraction) > decimals {
		return 0, errInexact
	}
	var value uint64
	for position := range len(d.integer) + decimals {
		digit := byte('0')
		if position < len(d.integer) {
			digit = d.integer[position]
		} else if index := position - len(d.integer); index < len(d.fraction) {
			digit = d.fraction[index]
		}
		high, low := bits.Mul64(value, 10)
		sum, carry := bits.Add64(low, uint64(digit-'0'), 0)
		if high|carry != 0 {
			return 0, errOverflow
		}
		value = sum
	}
	return value, nil
}

// parseInteger parses an account index, a nonce or an amount in minor units.
func parseInteger(text string) (uint64, error) {
	if value, err := strconv.ParseUint(text, 10, 64); err == nil {
		return value, nil
	}
	value, _, err := detectDecimal(text)
	switch {
	case errors.Is(err, errAmbiguousSeparator):
		return 0, fmt.Errorf("%w; write the digits alone, in minor units", err)
	case errors.Is(err, errNotDecimal) || value.fraction != "":
		return 0, errNotInteger
	case err != nil:
		return 0, err
	}
	return value.scale(0)
}

// parseMilliseconds parses time_ms. A point always marks its decimals, as `trace import` writes them.
func parseMilliseconds(text string) (time.Duration, error) {
	value, err := parseDecimal(text, '.')
	if strings.Contains(text, ",") {
		value, _, err = detectDecimal(text)
	}
	if errors.Is(err, errExponent) {
		number, _ := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)  // errExponent implies that it parses.
		value, err = parseDecimal(strconv.FormatFloat(number, 'f', -1, 64), '.') // Unlike an amount, a time need not be exact.
	}
	if errors.Is(err, errAmbiguousSeparator) {
		return 0, fmt.Errorf("%w; write decimals with a point, and no thousands separator", err)
	} else if err != nil {
		return 0, err
	}
	return value.toDuration(time.Millisecond)
}

// toDuration returns d times unit, truncated to whole nanoseconds.
func (d decimal) toDuration(unit time.Duration) (time.Duration, error) {
	const fractionDigits, fractionScale = 15, 1e15
	whole, err := decimal{integer: d.integer}.scale(0)
	if err != nil || whole >= uint64(math.MaxInt64/unit) {
		return 0, errors.New("the time exceeds 292 years")
	}
	fraction, _ := decimal{fraction: d.fraction[:min(len(d.fraction), fractionDigits)]}.scale(fractionDigits) // Below 1e15.
	high, low := bits.Mul64(fraction, uint64(unit))
	nanoseconds, _ := bits.Div64(high, low, fractionScale)
	return time.Duration(whole)*unit + time.Duration(nanoseconds), nil
}
