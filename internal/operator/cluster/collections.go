package cluster

import (
	"slices"
)

func buildSet[T comparable](values []T) map[T]bool {
	set := make(map[T]bool, len(values))
	for _, value := range values {
		set[value] = true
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

func appendAllUnique[T comparable](values, added []T) []T {
	isPresent := buildSet(values)
	return append(values, filterSlice(added, func(value T) bool { return !isPresent[value] })...)
}
