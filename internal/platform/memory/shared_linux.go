package memory

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"rowena.example/snownet/internal/platform/clock"
)

const (
	seals = unix.F_SEAL_WRITE | unix.F_SEAL_SHRINK | unix.F_SEAL_GROW

	// A process that has a copy open holds a read lock on one byte of the file, which the kernel releases at its exit.
	// That byte's offset is a hash of the file's version, the process ID and the copy's descriptor.
	versionBits, processBits, descriptorBits = 16, 22, 24

	lockPollInterval = 5 * time.Millisecond
	// A process waits this long for another's copy, and then makes its own. The other one may be suspended.
	minCopyTimeout, minCopyBytesPerSecond = 2 * time.Second, 50 << 20
)

// MapCopy returns a copy of the file at path that no process can change. The processes of one user and PID namespace
// share that memory while the file is unchanged, and while any of them has not called Close.
func MapCopy(ctx context.Context, path string) (_ *Copy, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	mapped := &Copy{files: []*os.File{file}}
	defer func() {
		if err != nil {
			err = errors.Join(err, mapped.Unmap())
		}
	}()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("snownet-%d-%d-%d", status.Dev, status.Ino, status.Ctim.Nano())
	source := sourceFile{file, status.Size, name, int64(crc32.ChecksumIEEE([]byte(name))%(1<<versionBits)) << (processBits + descriptorBits)}
	defer func() { _ = unix.Flock(int(file.Fd()), unix.LOCK_UN) }() // It fails only if it was never taken.
	sealed, err := source.openOrCreateCopy(ctx)
	if err != nil {
		return nil, err
	}
	mapped.files = append(mapped.files, sealed)
	if mapped.Data, err = unix.Mmap(int(sealed.Fd()), 0, int(status.Size), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_POPULATE); err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", status.Size, err)
	}
	// On a file system without locks, each process keeps its own copy.
	offset := source.lockBase | int64(os.Getpid())<<descriptorBits | int64(sealed.Fd())
	_ = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: offset, Len: 1})
	return mapped, nil
}

// sourceFile is one version of a file.
type sourceFile struct {
	*os.File
	size     int64
	copyName string
	lockBase int64
}

// openOrCreateCopy leaves f locked if it has created the copy, so that the others wait until that is announced.
func (f sourceFile) openOrCreateCopy(ctx context.Context) (*os.File, error) {
	deadline := time.Now().Add(minCopyTimeout + time.Duration(f.size/minCopyBytesPerSecond)*time.Second)
	for isWaiting := true; ; {
		if sealed := f.openCopy(); sealed != nil {
			return sealed, nil
		} else if !isWaiting {
			return f.createCopy()
		}
		isWaiting = errors.Is(unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) && time.Now().Before(deadline)
		if isWaiting && !clock.Sleep(ctx, lockPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// openCopy returns the copy that some process has announced, or nil.
func (f sourceFile) openCopy() *os.File {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: f.lockBase, Len: 1 << (processBits + descriptorBits)}
	if err := unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return nil
	}
	path := fmt.Sprintf("/proc/%d/fd/%d", (lock.Start-f.lockBase)>>descriptorBits, lock.Start%(1<<descriptorBits))
	// In another PID namespace, those numbers name an unrelated file.
	if target, _ := os.Readlink(path); target != "/memfd:"+f.copyName+" (deleted)" {
		return nil
	}
	sealed, err := os.Open(path)
	if err != nil {
		return nil
	}
	actualSeals, err := unix.FcntlInt(sealed.Fd(), unix.F_GET_SEALS, 0)
	if size, _ := sealed.Seek(0, io.SeekEnd); err != nil || actualSeals&seals != seals || size != f.size {
		_ = sealed.Close() // Nothing was written to it.
		return nil
	}
	return sealed
}

func (f sourceFile) createCopy() (*os.File, error) {
	descriptor, err := unix.MemfdCreate(f.copyName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("create shared memory: %w", err)
	}
	sealed := os.NewFile(uintptr(descriptor), f.copyName)
	if _, err = io.CopyN(sealed, f.File, f.size); err == nil {
		_, err = unix.FcntlInt(sealed.Fd(), unix.F_ADD_SEALS, seals)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("copy %d bytes to shared memory: %w", f.size, err), sealed.Close())
	}
	return sealed, nil
}
