package finding

import (
	"regexp"
	"strings"
	"unicode"
)

// lineBreakPattern matches the white space between two lines, the first of which ends without punctuation.
var lineBreakPattern = regexp.MustCompile(`([^\s.:;])\s*\n\s*`)

// EscapeControls makes text safe for one line of a terminal. A semicolon separates its lines, and
// other runs of white space become one space.
func EscapeControls(text string) string {
	text = lineBreakPattern.ReplaceAllString(strings.TrimSpace(text), "$1; ")
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return unicode.ReplacementChar
		}
		return character
	}, EscapeDirections(strings.Join(strings.Fields(text), " ")))
}

// EscapeDirections replaces the characters that change the direction of the text after them.
func EscapeDirections(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.Is(unicode.Bidi_Control, character) {
			return unicode.ReplacementChar
		}
		return character
	}, text)
}
