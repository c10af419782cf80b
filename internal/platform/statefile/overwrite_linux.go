package statefile

import (
	"os"

	"golang.org/x/sys/unix"
)

// noCopyOnWriteFlag is FS_NOCOW_FL of linux/fs.h, which takes effect only on an empty file.
const noCopyOnWriteFlag = 0x00800000

// DisableCopyOnWrite lets the blocks of the file at path, which must be empty, be overwritten on a full Btrfs. It
// reports whether it did so. A file below btrfsBlockSize is stored in the metadata, and has no block.
func DisableCopyOnWrite(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	var fileSystem unix.Statfs_t
	descriptor := int(file.Fd())
	return unix.Fstatfs(descriptor, &fileSystem) == nil && uint32(fileSystem.Type) == unix.BTRFS_SUPER_MAGIC &&
		unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, noCopyOnWriteFlag) == nil
}
