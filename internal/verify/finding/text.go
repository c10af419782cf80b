package finding

import (
	"strings"
	"unicode"
)

// EscapeControls makes text safe for one line of a terminal. Runs of white space become one space.
func EscapeControls(text string) string {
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
