// Package memory wraps the system calls for large allocations.
package memory
