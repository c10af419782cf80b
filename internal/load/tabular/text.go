package tabular

import (
	"regexp"
	"strings"
)

// escapedPrefixes are the first characters that make a spreadsheet evaluate a field as a formula,
// plus the escape character itself, so that UnescapeText is an exact inverse.
const escapedPrefixes = "=+-@\t\r\n'"

// A spreadsheet that is set to another delimiter starts a cell inside the text, after that delimiter or a line end.
var (
	innerFormulaPattern = regexp.MustCompile(`([;\t\r\n])([=+\-@'])`)
	innerEscapePattern  = regexp.MustCompile(`([;\t\r\n])'([=+\-@'])`)
)

// EscapeText prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
func EscapeText(text string) string {
	if strings.ContainsAny(text, ";\t\r\n") {
		text = innerFormulaPattern.ReplaceAllString(text, "$1'$2")
	}
	if text != "" && strings.IndexByte(escapedPrefixes, text[0]) >= 0 {
		return "'" + text
	}
	return text
}

// UnescapeText reverses EscapeText.
func UnescapeText(field string) string {
	if len(field) > 1 && field[0] == '\'' && strings.IndexByte(escapedPrefixes, field[1]) >= 0 {
		field = field[1:]
	}
	if strings.Contains(field, "'") {
		return innerEscapePattern.ReplaceAllString(field, "$1$2")
	}
	return field
}
