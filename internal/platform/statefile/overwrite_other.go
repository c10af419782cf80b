//go:build !linux

package statefile

import "os"

// DisableCopyOnWrite does nothing without Btrfs.
func DisableCopyOnWrite(*os.File) bool { return false }
