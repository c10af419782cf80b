package memory

import (
	"os"

	"golang.org/x/sys/unix"
)

// AdviseHugePages asks the kernel to back data, which begins at a page, with huge pages. It ignores a refusal.
func AdviseHugePages(data []byte) {
	_ = unix.Madvise(data[:len(data)&^(os.Getpagesize()-1)], unix.MADV_HUGEPAGE)
}
