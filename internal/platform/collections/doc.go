// Package collections has the functions on slices that package slices lacks. None modifies its elements.
package collections
