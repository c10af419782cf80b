package cluster

import (
	"slices"
)

func buildSet(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

func mapSlice[T, U any](values []T, convert func(T) U) []U {
	converted := make([]U, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

func filterSlice[T any](values []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(values), func(value T) bool { return !keep(value) })
}

func appendUnique(values []string, value string) []string {
	if slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}

func appendAllUnique(values, added []string) []string {
	isPresent := buildSet(values)
	return append(values, filterSlice(added, func(value string) bool { return !isPresent[value] })...)
}
