package trace

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

// maxExponent exceeds the digits of any amount that fits in 64 bits at any scale.
const maxExponent = 100

// amountParser reads the amounts of one column, which share a decimal separator and a currency.
type amountParser struct {
	// separator is 0 until an option or observeAmount has settled it.
	separator byte
	// allowsSignedExponent accepts 1.2E+11, which is how a spreadsheet writes a number that it has rounded.
	allowsSignedExponent bool
	// scale is the number of decimals that the column leaves out, as a column in cents does with 2.
	scale int
	// currency is the first symbol or code in an amount. Every later one must equal it.
	currency string
	// headerSymbol applies to the amounts without one.
	headerSymbol string
	// hasCurrency says whether the last amount had one.
	hasCurrency bool
}

// splitExponent separates the exponent from a number such as 1.0E7.
func splitExponent(number string) (mantissa, exponent string) {
	if index := strings.IndexAny(number, "eE"); index > 0 {
		return number[:index], number[index+1:]
	}
	return number, ""
}

// observeAmount settles the separator if text has only one reading. If it has two, the error is
// errAmbiguousSeparator.
func (p *amountParser) observeAmount(text string) error {
	if p.separator != 0 {
		return nil
	}
	number, _ := splitCurrency(text)
	mantissa, exponent := splitExponent(number)
	if index := strings.IndexAny(mantissa, ".,"); exponent != "" && index >= 0 {
		p.separator = mantissa[index] // A mantissa has no thousands.
	} else if _, separator, err := detectDecimal(mantissa); err == nil {
		p.separator = separator
	} else if errors.Is(err, errAmbiguousSeparator) {
		return err
	}
	return nil
}

// parseAmount returns the exact value of text, in major units.
func (p *amountParser) parseAmount(text string) (decimal, error) {
	number, symbol := splitCurrency(text)
	symbol = cmp.Or(symbol, p.headerSymbol)
	p.hasCurrency = symbol != ""
	if p.currency = cmp.Or(p.currency, symbol); symbol != "" && !isSameLabel(symbol, p.currency) {
		return decimal{}, newCurrencyError(p.currency)
	}
	separator, exponent := cmp.Or(p.separator, '.'), 0
	if mantissa, exponentText := splitExponent(number); exponentText != "" {
		var err error
		if exponent, err = strconv.Atoi(exponentText); err != nil {
			return decimal{}, errNotDecimal
		} else if exponent > maxExponent || exponent < -maxExponent {
			return decimal{}, errOverflow
		} else if !hasOnlyDigits(exponentText) && !p.allowsSignedExponent {
			return decimal{}, errExponent
		}
		number = mantissa
	}
	value, err := parseDecimal(number, separator)
	if errors.Is(err, errNotDecimal) && strings.ContainsFunc(number, unicode.IsDigit) && strings.ContainsFunc(number, func(character rune) bool { return unicode.In(character, unicode.Letter, unicode.Sc) }) {
		return value, fmt.Errorf("%w, without a multiplier or a minor unit such as K, T€ or ¢", err)
	} else if errors.Is(err, errNotDecimal) {
		return value, fmt.Errorf("%w with %q before its decimals", err, separator)
	}
	return value.shiftPoint(exponent - p.scale), err
}

// splitCurrency separates a currency symbol or a three-letter code from either end of an amount.
func splitCurrency(text string) (number, currency string) {
	isCurrency := func(character rune) bool {
		return character == '$' || (character >= 'A' && (character <= 'Z' || unicode.Is(unicode.Sc, character)))
	}
	if number = strings.TrimLeftFunc(text, isCurrency); number != text {
		currency = text[:len(text)-len(number)]
	} else {
		number = strings.TrimRightFunc(text, isCurrency)
		currency = text[len(number):]
	}
	// B$ is the dollar of the Bahamas or Brunei before a number, but may mean billions after one.
	if !isCurrencyLabel(currency) && (currency != "B$" || !strings.HasPrefix(text, currency)) {
		return text, "" // A suffix such as K or CR changes the value, so it is not dropped.
	}
	return strings.TrimSpace(number), currency
}

func newCurrencyError(first string) error {
	return fmt.Errorf("earlier amounts are in %.50q, and a network has one currency", first)
}
