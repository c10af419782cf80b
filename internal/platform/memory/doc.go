// Package memory wraps the system calls for large and shared allocations.
package memory
