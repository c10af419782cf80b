package trace

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"
	"golang.org/x/text/unicode/norm"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/tabular"
)

var (
	// symbolQualifiers maps the letters that say which dollar, pound or yen a sign means, as in R$, to
	// the ISO 4217 codes that they stand for.
	symbolQualifiers = map[string]string{
		"A": "AUD", "AR": "ARS", "AU": "AUD", "AUS": "AUD", "BD": "BBD BMD", "BDS": "BBD", "BZ": "BZD", "C": "CAD NIO", "CA": "CAD", "CAN": "CAD", "CDN": "CAD",
		"CI": "KYD", "CL": "CLP", "CN": "CNY CNH", "CO": "COP", "COL": "COP", "E": "EGP", "EC": "XCD", "FJ": "FJD", "GB": "GBP", "GH": "GHS",
		"GY": "GYD", "HK": "HKD", "J": "JMD", "JP": "JPY", "MEX": "MXN", "MX": "MXN", "N": "NAD", "NT": "TWD", "NTD": "TWD", "NZ": "NZD",
		"R": "BRL", "RD": "DOP", "RMB": "CNY CNH", "S": "SGD", "SG": "SGD", "SI": "SBD", "TT": "TTD", "TW": "TWD", "U": "UYU", "UK": "GBP", "US": "USD",
		"WS": "WST", "Z": "ZWD ZWL",
	}
	// multiplierCodes look like currency codes, but stand for cents, thousands, millions or billions.
	multiplierCodes = strings.Fields("BIL BIO BLN CTS MIL MIO MLD MLN MRD THS TSD TYS")
	// codeAliases maps customary abbreviations to their ISO 4217 codes.
	codeAliases = map[string]string{"CDN": "CAD", "NIS": "ILS", "NTD": "TWD", "RMB": "CNY", "SFR": "CHF", "STG": "GBP", "UKP": "GBP"}
	// minorUnitCodes name a hundredth of the currency whose code differs only in letter case: GBp is pence.
	minorUnitCodes = strings.Fields("GBp ILs USd ZAr")
)

// isSameCurrency is isSameText, except that a minor unit differs from its major unit.
func isSameCurrency(first, second string) bool {
	return first == second || isSameText(first, second) && !slices.Contains(minorUnitCodes, first) && !slices.Contains(minorUnitCodes, second)
}

// scaleCurrency returns the code of the major unit if name is a minor unit that o.Scale converts, or else name.
func (o ImportOptions) scaleCurrency(name string) string {
	if o.Scale != nil && *o.Scale >= 2 && slices.Contains(minorUnitCodes, name) {
		return strings.ToUpper(name)
	}
	return name
}

// isCurrencyLabel reports whether label, which stands beside an amount, only names its currency. One
// such as K, T€ or ¢ changes the value.
func isCurrencyLabel(label string) bool {
	letters := strings.TrimFunc(label, unicode.IsSymbol)
	if letters == label {
		return len(label) == 3 && !slices.Contains(multiplierCodes, label)
	}
	return !strings.ContainsAny(label, "¢￠") && (letters == "" || symbolQualifiers[letters] != "" || isCurrencyCode(letters))
}

func isCurrencyCode(text string) bool {
	_, err := currency.ParseISO(text)
	return err == nil
}

// namesAmount reports whether a currency header also names an amount, which the column may hold instead.
func namesAmount(header string) bool {
	return strings.Contains(header, "amount") || strings.Contains(header, "balance")
}

// otherAmountPattern matches the words that mark a converted amount or a fee.
var otherAmountPattern = regexp.MustCompile(`original|foreign|local|reporting|fee|^in`)

// addCurrencyColumns returns the columns that give the currency of amountColumn. The table must be at its first record.
func addCurrencyColumns(table *tabular.Reader, amountColumn int) []int {
	amountHeader := table.GetColumnName(amountColumn)
	_, symbol := splitCurrency(table.GetField(amountColumn))
	columns := slices.DeleteFunc(table.AddColumns(isCurrencyHeader), func(column int) bool {
		header := table.GetColumnName(column)
		contradictsAmount := new(currencyMatcher).checkLabels(table.GetField(column), symbol, true) != nil
		return readCurrency(table, column) != table.GetField(column) ||
			(namesAmount(header) || strings.Contains(header, "fee") || contradictsAmount) && otherAmountPattern.MatchString(strings.TrimPrefix(header, amountHeader))
	})
	// One such as settlement_amount_currency describes another amount, unless there is no better one.
	preferred := slices.DeleteFunc(slices.Clone(columns), func(column int) bool {
		header := table.GetColumnName(column)
		return namesAmount(header) && !strings.HasPrefix(header, amountHeader)
	})
	if len(preferred) > 0 {
		return preferred
	}
	return columns
}

// These match a currency's sign, with its letters, anywhere in a header, and three letters as its last word.
var headerSymbolPattern, headerCodePattern = regexp.MustCompile(`(\b[A-Z]{1,3})?\p{Sc}`), regexp.MustCompile(`[\s_(\[]([A-Za-z]{3})[)\]]?$`)

// headerMultiplierPattern matches such forms as T€, $M, kEUR, Mio. and '000, and a final K, M or BN.
var headerMultiplierPattern = regexp.MustCompile(`(?im)(^|[\W_])([TKM](\p{Sc}|EUR|USD|CHF|GBP)|(\p{Sc}|EUR|USD|CHF|GBP) ?(K|M[MN]?|BN)|(thousand|million|billion)s?|tausend|tsd|mio|mrd|000s?)($|[\W_])|(^|\D)1000($|\D)|[ _(\[](K|M|BN)[)\] ]*$`)

var headerCentsPattern = regexp.MustCompile(`(?im)(^|[\W_])((cents?|pence|minor[ _]?units?)($|[\W_])|(cts?|minor)[)\] ]*$)`)

// headerDecimalsPattern matches a phrase that describes the decimals of major units, as in "dollars and cents".
var headerDecimalsPattern = regexp.MustCompile(`(?i)\b(and|no) (cents|pence)\b`)

// These match the boundary between two words of a header, as in amountCents and in AMOUNTINCENTS.
var (
	camelCasePattern  = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(\p{Lu})(\p{Lu}\p{Ll})`)
	amountWordPattern = regexp.MustCompile(`(?i)(amount|amt|value|total|price|balance|betrag)(in)?`)
)

// readHeaderCurrency returns the ISO 4217 code or else the symbol in the header of amountColumn, as in "Amount (€)".
// A multiplier is an error. So is a symbol such as ¢, unless isScaled.
func readHeaderCurrency(table *tabular.Reader, amountColumn int, isScaled bool) (code, symbol string, err error) {
	header := table.GetHeader(amountColumn)
	// The unchanged header counts too, since kEUR is one word.
	spellings := header + "\n" + camelCasePattern.ReplaceAllString(header, "$1$3 $2$4") + "\n" + amountWordPattern.ReplaceAllString(header, "$1 $2 ")
	switch match, label := headerCodePattern.FindStringSubmatch(header), headerSymbolPattern.FindString(header); {
	case headerMultiplierPattern.MatchString(spellings):
		err = table.WrapError(amountColumn, errors.New("the header names a multiplier; convert the amounts, and remove it from the header"))
	case !isScaled && (strings.ContainsAny(label, "¢￠") && label != "GH¢" || headerCentsPattern.MatchString(headerDecimalsPattern.ReplaceAllString(spellings, ""))): // GH¢ is the Ghanaian cedi.
		err = table.WrapError(amountColumn, errors.New("the header names a minor unit; convert the amounts, or import an export with --scale 2"))
	case match != nil && slices.Contains(minorUnitCodes, match[1]):
		code = match[1]
	case match != nil && isCurrencyCode(match[1]):
		code = strings.ToUpper(match[1])
	case label != "" && isCurrencyLabel(label):
		symbol = label
	}
	return code, symbol, err
}

// isSameLabel reports whether two labels of amounts are equal, or are a code and a sign that no other currency has.
func isSameLabel(first, second string) bool {
	isSignOf := func(sign, code string) bool {
		unit, err := currency.ParseISO(code)
		return err == nil && fmt.Sprint(currency.NarrowSymbol(unit)) == sign && !strings.ContainsAny(sign, "$£¥₩")
	}
	return strings.EqualFold(first, second) || isSignOf(first, second) || isSignOf(second, first)
}

// readCurrency returns the current record's value of a currency column, or "" if that is a number or a date.
func readCurrency(table *tabular.Reader, column int) string {
	value := table.GetField(column)
	// In German, "Valuta" is the value date.
	if strings.ContainsFunc(value, unicode.IsDigit) && (table.GetColumnName(column) == "valuta" || namesAmount(table.GetColumnName(column))) {
		return ""
	}
	return value
}

// currencyMatcher compares the currency of a network's columns with that of its amounts, once it has both.
type currencyMatcher struct{ isMatched bool }

func newCurrencyMatcher(mapping *customers.Mapping) currencyMatcher {
	return currencyMatcher{isMatched: mapping.Currency != "" && mapping.CurrencySymbol != ""}
}

// matchesQualifier reports whether letters, which stand beside a sign, can mean the currency code. Within
// one row, the code's initials do too, as in S$ for SRD.
func matchesQualifier(code, letters string, isInOneRow bool) bool {
	return letters == "" || slices.Contains(strings.Fields(symbolQualifiers[letters]), code) || isInOneRow && strings.HasPrefix(code, letters)
}

// checkLabels returns an error unless name, from a column, and symbol, from an amount, are one
// currency. A name such as "Euro" has no known symbol, so only isInOneRow can show that.
func (m *currencyMatcher) checkLabels(name, symbol string, isInOneRow bool) error {
	if m.isMatched || name == "" || symbol == "" {
		return nil
	}
	isRareSign := strings.ContainsFunc(symbol, unicode.IsSymbol) && !strings.ContainsAny(symbol, "$€£")
	name, symbol = cmp.Or(codeAliases[name], name), cmp.Or(codeAliases[symbol], norm.NFKC.String(symbol))
	letters := strings.TrimFunc(symbol, unicode.IsSymbol)
	switch unit, err := currency.ParseISO(name); {
	case !isInOneRow && slices.Contains(minorUnitCodes, name):
		return fmt.Errorf("a currency column has the minor unit %q and an amount has %.50q, but a network has one currency", name, symbol)
	case isSameText(name, symbol) || isSameText(name, letters):
	case err == nil && isInOneRow && (isRareSign || letters != "" && matchesQualifier(unit.String(), letters, false)) &&
		!strings.ContainsFunc(fmt.Sprint(currency.NarrowSymbol(unit)), unicode.IsSymbol): // The library has no sign for it.
	case err == nil:
		sign := strings.Replace(symbol, letters, "", 1)
		if sign == "" || isCurrencyCode(letters) || !strings.Contains(fmt.Sprint(currency.NarrowSymbol(unit)), sign) || !matchesQualifier(unit.String(), letters, isInOneRow) {
			return fmt.Errorf("a currency column has %.50q and an amount has %.50q, but a network has one currency", name, symbol)
		}
	case !isInOneRow:
		return fmt.Errorf("a currency column has %.50q and an amount has %.50q, which may be two currencies; write the currency as the earlier files did", name, symbol)
	}
	m.isMatched = true
	return nil
}
