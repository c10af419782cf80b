package tabular

import "strings"

// escapedPrefixes are the first characters that make a spreadsheet evaluate a field as a formula,
// plus the escape character itself, so that UnescapeText is an exact inverse.
const escapedPrefixes = "=+-@\t\r\n'"

// EscapeText prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
func EscapeText(text string) string {
	if text != "" && strings.IndexByte(escapedPrefixes, text[0]) >= 0 {
		return "'" + text
	}
	return text
}

// UnescapeText reverses EscapeText.
func UnescapeText(field string) string {
	if len(field) > 1 && field[0] == '\'' && strings.IndexByte(escapedPrefixes, field[1]) >= 0 {
		return field[1:]
	}
	return field
}
