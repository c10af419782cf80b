package collections

import (
	"slices"
)

func BuildSet[T comparable](values []T) map[T]bool {
	set := make(map[T]bool, len(values))
	for _, value := range values {
		set[value] = true
	}
	return set
}

func Map[T, U any](values []T, convert func(T) U) []U {
	converted := make([]U, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

func Filter[T any](values []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(values), func(value T) bool { return !keep(value) })
}

func AppendUnique(values []string, value string) []string {
	if slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}

func AppendAllUnique[T comparable](values, added []T) []T {
	isPresent := BuildSet(values)
	return append(values, Filter(added, func(value T) bool { return !isPresent[value] })...)
}
