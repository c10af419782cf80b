package inventory

import (
	"fmt"
	"strings"
)

// maxListedNames bounds the names in one line of text. JSON documents list all.
const maxListedNames = 12

// FormatNames joins names with spaces, and abbreviates a long list.
func FormatNames(names []string) string { return AbbreviateNames(names, maxListedNames) }

// AbbreviateNames joins the first maxCount of names with spaces, and counts the rest.
func AbbreviateNames(names []string, maxCount int) string {
	if len(names) <= maxCount {
		return strings.Join(names, " ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxCount], " "), len(names)-maxCount)
}
