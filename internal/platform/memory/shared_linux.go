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
	source := newSourceFile(file, status.Size, name, 0)
	source.seals = seals
	defer source.unlock()
	sealed, err := source.openOrCreateCopy(ctx)
	if err != nil {
		return nil, err
	}
	mapped.files = append(mapped.files, sealed)
	if mapped.Data, err = unix.Mmap(int(sealed.Fd()), 0, int(status.Size), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_POPULATE); err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", status.Size, err)
	}
	source.announceCopy(sealed)
	return mapped, nil
}

// sourceFile is a file through whose locks processes find one shared memory file.
type sourceFile struct {
	*os.File
	size     int64
	copyName string
	lockBase int64
	// seals are those of the shared memory. With F_SEAL_WRITE it holds the file's bytes, and otherwise begins with zeros.
	seals int
}

// newSourceFile describes the writable memory with that name and index. The indexes of one name have distinct locks.
func newSourceFile(file *os.File, size int64, name string, index int) sourceFile {
	version := (int64(crc32.ChecksumIEEE([]byte(name))) + int64(index)) % (1 << versionBits)
	if index > 0 {
		name = fmt.Sprintf("%s-%d", name, index)
	}
	return sourceFile{file, size, name, version << (processBits + descriptorBits), seals &^ unix.F_SEAL_WRITE}
}

// announceCopy lets other processes find shared until f is closed. On a file system without locks, each process keeps its own.
func (f sourceFile) announceCopy(shared *os.File) {
	offset := f.lockBase | int64(os.Getpid())<<descriptorBits | int64(shared.Fd())
	_ = unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: offset, Len: 1})
}

// unlock follows openOrCreateCopy. It fails only if the lock was never taken.
func (f sourceFile) unlock() { _ = unix.Flock(int(f.Fd()), unix.LOCK_UN) }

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
	if !f.isCopy(path) {
		return nil
	}
	mode := os.O_RDWR
	if f.seals&unix.F_SEAL_WRITE != 0 {
		mode = os.O_RDONLY
	}
	sealed, err := os.OpenFile(path, mode, 0)
	if err != nil {
		return nil
	}
	// The descriptor may have been reused meanwhile, and root can open the memory of other users.
	var status unix.Stat_t
	actualSeals, err := unix.FcntlInt(sealed.Fd(), unix.F_GET_SEALS, 0)
	if err != nil || actualSeals&f.seals != f.seals || !f.isCopy(fmt.Sprintf("/proc/self/fd/%d", sealed.Fd())) ||
		unix.Fstat(int(sealed.Fd()), &status) != nil || status.Size != f.size || int(status.Uid) != os.Geteuid() {
		_ = sealed.Close() // Nothing was written to it.
		return nil
	}
	return sealed
}

func (f sourceFile) isCopy(descriptorPath string) bool {
	target, _ := os.Readlink(descriptorPath)
	return target == "/memfd:"+f.copyName+" (deleted)"
}

func (f sourceFile) createCopy() (*os.File, error) {
	descriptor, err := unix.MemfdCreate(f.copyName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("create shared memory: %w", err)
	}
	sealed := os.NewFile(uintptr(descriptor), f.copyName)
	if err = errors.Join(sealed.Chmod(0o600), sealed.Truncate(f.size)); err == nil && f.seals&unix.F_SEAL_WRITE != 0 {
		_, err = io.CopyN(sealed, f.File, f.size)
	}
	if err == nil {
		_, err = unix.FcntlInt(sealed.Fd(), unix.F_ADD_SEALS, f.seals)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create %d bytes of shared memory: %w", f.size, err), sealed.Close())
	}
	return sealed, nil
}
