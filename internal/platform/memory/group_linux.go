package memory

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// JoinGroup takes a free slot of the first group that has one, or of a new group. Callers with equal arguments, one
// user and one PID namespace share groups. path is any readable file. The memory has no name in a file system, so it
// cannot leave the machine, and ends with its last member. The kernel frees a slot when its process exits.
func JoinGroup(ctx context.Context, path, name string, slotCount, size int) (*Group, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for groupIndex := 0; ; groupIndex++ {
		source := newSourceFile(file, int64(size), fmt.Sprintf("snownet-%s-of-%d", name, slotCount), groupIndex)
		group, err := source.takeSlot(ctx, slotCount)
		if source.unlock(); err != nil {
			return nil, errors.Join(err, file.Close())
		} else if group != nil {
			return group, nil
		}
	}
}

// takeSlot returns nil if the group is full. A member holds a write lock on the byte of the memory at its slot's index.
func (f sourceFile) takeSlot(ctx context.Context, slotCount int) (*Group, error) {
	shared, err := f.openOrCreateCopy(ctx)
	if err != nil {
		return nil, err
	}
	for index := range slotCount {
		err := unix.FcntlFlock(shared.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: int64(index), Len: 1})
		if errors.Is(err, unix.EAGAIN) {
			continue
		}
		var data []byte
		if err == nil {
			data, err = unix.Mmap(int(shared.Fd()), 0, int(f.size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("take slot %d of shared memory: %w", index, err), shared.Close())
		}
		f.announceCopy(shared)
		return &Group{Data: data, SlotIndex: index, mapping: Copy{data, []*os.File{f.File, shared}}}, nil
	}
	return nil, shared.Close()
}
