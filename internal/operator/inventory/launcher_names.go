package inventory

import (
	"strconv"
	"strings"
)

// IsLauncherName reports whether name has the form of the names that the launcher gives its nodes.
func IsLauncherName(name string) bool {
	_, isLauncherName := ParseLauncherName(name)
	return isLauncherName
}

// ParseNodeIndex returns 17 for "n17".
func ParseNodeIndex(name string) int {
	index, _ := ParseLauncherName(name)
	return index
}

// ParseLauncherName reports whether name has the form of those that AppendNode gives.
func ParseLauncherName(name string) (index int, isLauncherName bool) {
	index, err := strconv.Atoi(strings.TrimPrefix(name, "n"))
	return index, err == nil && index >= 0 && name == "n"+strconv.Itoa(index)
}
