//go:build !linux

package memory

// AdviseHugePages has no effect on this system.
func AdviseHugePages([]byte) {}
