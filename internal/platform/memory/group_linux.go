package memory

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// JoinGroup takes a free slot of the first group that has one, or of a new group. Callers with equal arguments, one
// user and one PID namespace share groups. The memory has no name in a file system, so it cannot leave the machine, and
// ends with its last member. The kernel frees a slot when its process exits.
func JoinGroup(ctx context.Context, kind GroupKind) (*Group, error) {
	return joinGroupBelow(ctx, kind, math.MaxInt)
}

// JoinEarlier returns a slot of an earlier group if both that and g's have room, and otherwise nil. If members
// move whenever they can, all groups but the last are full. The caller still holds g.
func (g *Group) JoinEarlier(ctx context.Context) (*Group, error) {
	for index := range g.kind.SlotCount {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(index), Len: 1}
		if g.index > 0 && index != g.SlotIndex && unix.FcntlFlock(g.mapping.files[1].Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type == unix.F_UNLCK {
			return joinGroupBelow(ctx, g.kind, g.index)
		}
	}
	return nil, nil
}

// joinGroupBelow returns nil if the groups below endIndex are full.
func joinGroupBelow(ctx context.Context, kind GroupKind, endIndex int) (*Group, error) {
	directory, err := os.Open(kind.Directory)
	if err != nil {
		return nil, err
	}
	for index := 0; index < endIndex && err == nil; index++ {
		source := newSourceFile(directory, int64(kind.ByteCount), fmt.Sprintf("snownet-%s-of-%d", kind.Name, kind.SlotCount), index)
		var group *Group
		group, err = source.takeSlot(ctx, kind.SlotCount)
		if source.unlock(); group != nil {
			group.kind, group.index = kind, index
			return group, nil
		}
	}
	return nil, errors.Join(err, directory.Close())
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
