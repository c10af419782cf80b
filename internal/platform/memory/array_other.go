//go:build !linux

package memory

// mapUnnamedFile needs Linux, so it returns heap memory.
func mapUnnamedFile(_ *allocator, _ string, size int) ([]byte, error) { return make([]byte, size), nil }
