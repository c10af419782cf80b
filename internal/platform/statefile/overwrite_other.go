//go:build !linux

package statefile

// DisableCopyOnWrite does nothing without Btrfs.
func DisableCopyOnWrite(string) bool { return false }
