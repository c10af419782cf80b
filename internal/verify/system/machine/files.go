package machine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"rowena.example/snownet/internal/platform/vfs"
)

// unlimitedFreeBytes is the free space of a disk that is not full.
const unlimitedFreeBytes = 1 << 40

// DiskFault is the condition of the files below one directory.
type DiskFault struct {
	// Errno is ENOSPC for a disk with only FreeBytes, EROFS for one that takes no change, EIO for one that also fails
	// every read through package vfs, and EBUSY for a working disk that is mounted at the directory.
	Errno     syscall.Errno
	FreeBytes int64
	// BlockBytes, unless 0, lets a file on a full disk grow to the end of its last block.
	BlockBytes int64
}

// SetDiskFault applies fault to directory, until endFault.
func (m *Machine) SetDiskFault(directory string, fault DiskFault) (endFault func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults[&fault] = directory
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.faults, &fault)
	}
}

// findFault returns the fault with errno that applies to path, or nil.
func (m *Machine) findFault(path string, errno syscall.Errno) *DiskFault {
	for fault, directory := range m.faults {
		if fault.Errno == errno && (path == directory || errno != syscall.EBUSY && strings.HasPrefix(path, directory+"/")) {
			return fault
		}
	}
	return nil
}

type scheduledCrash struct {
	changeCount int
	cutsPower   bool
	isCounted   func(operation vfs.Operation, path string) bool
}

// CrashAfter kills the process, or cuts its machine's power, in place of the change of a file that follows
// changeCount others for which isCounted holds. A nil isCounted cancels the crash.
func (p *Process) CrashAfter(changeCount int, cutsPower bool, isCounted func(operation vfs.Operation, path string) bool) {
	p.Machine.mutex.Lock()
	defer p.Machine.mutex.Unlock()
	if p.crash = nil; isCounted != nil {
		p.crash = &scheduledCrash{changeCount, cutsPower, isCounted}
	}
}

// fileSystem is the vfs.FileSystem of one process.
type fileSystem struct {
	vfs.OS
	process *Process
}

// change calls apply with the mutex held, unless the process is dead or crashes now, or the disk refuses.
func (f fileSystem) change(operation vfs.Operation, path string, apply func(*Machine) error) error {
	p, m := f.process, f.process.Machine
	err := p.runLocked(func() error {
		if crash := p.crash; crash != nil && crash.isCounted(operation, path) {
			if crash.changeCount--; crash.changeCount < 0 && crash.cutsPower {
				m.cutPower()
				return ErrDead
			} else if crash.changeCount < 0 {
				p.terminate(KilledStatus)
				return ErrDead
			}
		}
		for _, errno := range []syscall.Errno{syscall.EIO, syscall.EROFS} {
			if m.findFault(path, errno) != nil {
				return errno
			}
		}
		if m.reportChange != nil {
			m.reportChange(path)
		}
		m.unsynced.writeBack(time.Now().Add(-writeBackDelay))
		return apply(m)
	})
	if _, hasPath := errors.AsType[*fs.PathError](err); err != nil && !hasPath {
		err = &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	if err != nil && (operation == vfs.SyncOperation || operation == vfs.SyncDirectoryOperation) {
		return fmt.Errorf("%w: %w", vfs.ErrSyncFailed, err)
	}
	return err
}

// read is change for a call that changes nothing.
func (f fileSystem) read(path string, apply func() error) error {
	return f.process.runLocked(func() error {
		if f.process.Machine.findFault(path, syscall.EIO) != nil {
			return &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
		}
		return apply()
	})
}

// allocate takes byteCount, which may be negative, from the free space of a full disk. It returns what it got.
func (m *Machine) allocate(path string, byteCount int64) int64 {
	if fault := m.findFault(path, syscall.ENOSPC); fault != nil {
		byteCount = min(byteCount, fault.FreeBytes)
		fault.FreeBytes -= byteCount
	}
	return byteCount
}

// releaseSpace must precede the removal of the name path.
func (m *Machine) releaseSpace(path string) {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink == 1 {
		m.allocate(path, -info.Size())
	}
}

func (f fileSystem) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	opened := &file{fileSystem: f, path: path}
	open := func(flags int) (err error) {
		if opened.handle, err = os.OpenFile(path, flags, 0o600); err == nil {
			f.process.resources[opened.handle] = true
		}
		return err
	}
	var err error
	if mode == vfs.ReadOnly || mode == vfs.ReadDirect {
		err = f.read(path, func() error { return open(os.O_RDONLY) })
	} else {
		err = f.change(vfs.CreateOperation, path, func(m *Machine) error {
			if err := open(os.O_RDWR); mode == vfs.ReadWrite || !errors.Is(err, fs.ErrNotExist) {
				return err
			} else if err := open(os.O_RDWR | os.O_CREATE); err != nil {
				return err
			}
			m.unsynced.recordName(path, func() { _ = os.Remove(path) })
			return opened.setModificationTime()
		})
	}
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (f fileSystem) MakeDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return f.change(vfs.CreateOperation, path, func(m *Machine) error {
		m.unsynced.syncDirectory(filepath.Dir(path))
		return os.MkdirAll(path, 0o700)
	})
}

func (f fileSystem) ListFiles(directory string) (entries []vfs.Entry, err error) {
	err = f.read(directory, func() (err error) {
		entries, err = f.OS.ListFiles(directory)
		return err
	})
	return entries, err
}

func (f fileSystem) Rename(oldPath, newPath string) error {
	return f.change(vfs.RenameOperation, newPath, func(m *Machine) error {
		if _, err := os.Lstat(oldPath); err != nil {
			return err
		}
		m.releaseSpace(newPath)
		replacedPath := m.unsynced.stashFile(newPath)
		if err := os.Rename(oldPath, newPath); err != nil {
			return err
		}
		m.unsynced.recordStashedName(newPath, replacedPath, func() { _ = os.Rename(newPath, oldPath) })
		return nil
	})
}

func (f fileSystem) Link(oldPath, newPath string) error {
	return f.change(vfs.CreateOperation, newPath, func(m *Machine) error {
		if err := os.Link(oldPath, newPath); err != nil {
			return err
		}
		m.unsynced.recordName(newPath, func() { _ = os.Remove(newPath) })
		return nil
	})
}

func (f fileSystem) Remove(path string) error {
	return f.change(vfs.RemoveOperation, path, func(m *Machine) error {
		if m.findFault(path, syscall.EBUSY) != nil {
			return syscall.EBUSY
		}
		m.releaseSpace(path)
		stashedPath := m.unsynced.stashFile(path)
		if err := os.Remove(path); err != nil {
			return err
		}
		m.unsynced.syncDirectory(path) // The removal of a directory is durable at once.
		m.unsynced.recordStashedName(path, stashedPath, func() {})
		return nil
	})
}

func (f fileSystem) SyncDirectory(path string) error {
	return f.change(vfs.SyncDirectoryOperation, path, func(m *Machine) error {
		m.unsynced.syncDirectory(filepath.Clean(path))
		_, err := os.Stat(path)
		return err
	})
}

func (f fileSystem) Lock(path string) (io.Closer, error) {
	var lock io.Closer
	err := f.change(vfs.CreateOperation, path, func(*Machine) (err error) {
		// A pause defers a Close but not this call, which must not conflict with a lock that its caller has released.
		if released, isFound := f.process.releasedLocks[path]; isFound {
			_ = released.Close() // A second Close has no effect.
		}
		if lock, err = f.OS.Lock(path); err == nil {
			f.process.resources[lock] = true
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return fileLock{lock, f.process, path}, nil
}

func (f fileSystem) LockExisting(path string) (io.Closer, error) {
	if err := f.process.waitUntilScheduled(); err != nil {
		return nil, err
	}
	var lock io.Closer
	err := f.read(path, func() (err error) {
		if lock, err = f.OS.LockExisting(path); err == nil {
			f.process.resources[lock] = true
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return fileLock{lock, f.process, path}, nil
}

type fileLock struct {
	lock    io.Closer
	process *Process
	path    string
}

func (l fileLock) Close() error {
	return cmp.Or(l.process.runLocked(func() error {
		l.process.releasedLocks[l.path] = l.lock
		return nil
	}), l.process.closeResource(l.lock))
}

func (f fileSystem) GetFreeBytes(directory string) (freeBytes int64, err error) {
	err = f.read(directory, func() error {
		freeBytes = unlimitedFreeBytes
		if fault := f.process.Machine.findFault(directory, syscall.ENOSPC); fault != nil {
			freeBytes = fault.FreeBytes
		}
		_, err := os.Stat(directory)
		return err
	})
	return freeBytes, err
}

// file keeps the path under which it was opened, which decides the faults that apply to it.
type file struct {
	fileSystem
	path   string
	handle *os.File
}

// setModificationTime replaces the kernel's time with the virtual one.
func (f *file) setModificationTime() error {
	now := syscall.NsecToTimeval(time.Now().UnixNano())
	return syscall.Futimes(int(f.handle.Fd()), []syscall.Timeval{now, now})
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.read(f.path, func() (err error) {
		count, err = f.handle.ReadAt(buffer, offset)
		return err
	})
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.change(vfs.WriteOperation, f.path, func(m *Machine) error {
		size, err := m.unsynced.recordOverwrite(f.handle, offset, int64(len(data)))
		if err != nil {
			return err
		}
		if fault := m.findFault(f.path, syscall.ENOSPC); fault != nil && fault.BlockBytes > 0 {
			size = (size + fault.BlockBytes - 1) / fault.BlockBytes * fault.BlockBytes
		}
		growth := max(0, offset+int64(len(data))-size)
		missingBytes := growth - m.allocate(f.path, growth)
		if count, err = f.handle.WriteAt(data[:max(0, int64(len(data))-missingBytes)], offset); err == nil && missingBytes > 0 {
			return syscall.ENOSPC
		}
		return errors.Join(err, f.setModificationTime())
	})
	return count, err
}

func (f *file) Truncate(size int64) error {
	return f.change(vfs.TruncateOperation, f.path, func(m *Machine) error {
		previousSize, err := m.unsynced.recordOverwrite(f.handle, size, -1)
		if err != nil {
			return err
		}
		m.allocate(f.path, min(0, size-previousSize))
		return errors.Join(f.handle.Truncate(size), f.setModificationTime())
	})
}

func (f *file) Sync() error {
	return f.change(vfs.SyncOperation, f.path, func(m *Machine) error { return m.unsynced.syncFile(f.handle) })
}

func (f *file) GetSize() (int64, error) {
	info, err := f.handle.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *file) Close() error { return f.process.closeResource(f.handle) }

func (*file) DropCache(int64) {}
