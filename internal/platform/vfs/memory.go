package vfs

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// SectorSize is the unit in which Memory keeps or loses unsynced writes.
const SectorSize = 512

// Operation names a mutating call, for Memory.SetFault.
type Operation string

// The operations that a fault can fail.
const (
	CreateOperation        Operation = "create"
	WriteOperation         Operation = "write"
	TruncateOperation      Operation = "truncate"
	SyncOperation          Operation = "sync"
	RenameOperation        Operation = "rename"
	RemoveOperation        Operation = "remove"
	SyncDirectoryOperation Operation = "sync directory"
)

// Memory is a FileSystem for crash tests. Every directory exists implicitly.
type Memory struct {
	mutex sync.Mutex
	// names is what callers see. It equals durableNames with unsyncedChanges applied.
	names, durableNames map[string]*inode
	unsyncedChanges     []nameChange
	locks               map[string]bool
	capacity            int64
	fault               func(Operation, string) error
}

// lastInodeNumber is shared, so that a file's ID is unique among all Memory file systems.
var lastInodeNumber atomic.Uint64

type inode struct {
	number            uint64
	data, durableData []byte
	// writeCount stands in for the modification time.
	writeCount int64
	// droppedSectors holds the offsets of the sectors that a Sync failed to write with EIO. As on
	// Linux, reads still return their data, but no later Sync stores it unless it is written again.
	droppedSectors map[int]bool
}

// getStorableData returns what the disk holds after a successful Sync.
func (n *inode) getStorableData() []byte {
	storable := bytes.Clone(n.data)
	for offset := range n.droppedSectors {
		sector := getSector(storable, offset)
		clear(sector)
		copy(sector, getSector(n.durableData, offset))
	}
	return storable
}

func getSector(data []byte, offset int) []byte {
	return data[min(offset, len(data)):min(offset+SectorSize, len(data))]
}

func (n *inode) dropUnsyncedSectors() {
	n.droppedSectors = map[int]bool{}
	for offset := 0; offset < len(n.data); offset += SectorSize {
		if !bytes.Equal(getSector(n.data, offset), getSector(n.durableData, offset)) {
			n.droppedSectors[offset] = true
		}
	}
}

// nameChange is a creation (no oldPath), a removal (no newPath) or a rename.
type nameChange struct {
	oldPath, newPath string
	inode            *inode
}

func (c nameChange) applyTo(names map[string]*inode) {
	delete(names, c.oldPath)
	if c.newPath != "" {
		names[c.newPath] = c.inode
	}
}

// NewMemory returns an empty file system of unlimited capacity.
func NewMemory() *Memory {
	return &Memory{
		names: map[string]*inode{}, durableNames: map[string]*inode{},
		locks: map[string]bool{}, capacity: math.MaxInt64,
	}
}

// SetFault makes each mutating operation call fault first, and fail with its error if it returns
// one. Calls are serialized, and fault must not use m. A nil fault ends the injection.
func (m *Memory) SetFault(fault func(operation Operation, path string) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fault = fault
}

// SetCapacity limits the total size of the files. A write past it stops short with ENOSPC.
func (m *Memory) SetCapacity(capacity int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity = capacity
}

// CutPower returns the disk as a power loss would leave it now. Each unsynced sector, file size
// and name change survives independently with probability survival. m itself is unchanged.
func (m *Memory) CutPower(random *rand.Rand, survival float64) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	survives := func() bool { return random.Float64() < survival }
	names := maps.Clone(m.durableNames)
	for _, change := range m.unsyncedChanges {
		if survives() {
			change.applyTo(names)
		}
	}
	crashed := NewMemory()
	for _, path := range slices.Sorted(maps.Keys(names)) {
		data := names[path].mergeSectors(survives)
		crashed.names[path] = &inode{number: names[path].number, data: data, durableData: bytes.Clone(data)}
	}
	crashed.durableNames = maps.Clone(crashed.names)
	return crashed
}

func (n *inode) mergeSectors(survives func() bool) []byte {
	merged, storable := bytes.Clone(n.durableData), n.getStorableData()
	if survives() {
		merged = resizeBytes(merged, len(n.data))
	}
	size := min(len(merged), len(n.data))
	for offset := 0; offset < size; offset += SectorSize {
		if survives() {
			copy(merged[offset:], getSector(storable, offset))
		}
	}
	return merged
}

func resizeBytes(data []byte, size int) []byte {
	return append(data[:min(size, len(data))], make([]byte, max(0, size-len(data)))...)
}

// mutate runs change under the mutex unless the fault fails the operation.
func (m *Memory) mutate(operation Operation, path string, change func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var err error
	if m.fault != nil {
		err = m.fault(operation, path)
	}
	if err == nil {
		err = change()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

func (m *Memory) changeName(change nameChange) error {
	if change.inode == nil {
		return fs.ErrNotExist
	}
	change.applyTo(m.names)
	m.unsyncedChanges = append(m.unsyncedChanges, change)
	return nil
}

// Open implements FileSystem.
func (m *Memory) Open(path string, mode OpenMode) (File, error) {
	if mode == Create || mode == CreateDirect {
		err := m.mutate(CreateOperation, path, func() error {
			if m.names[path] != nil {
				return nil
			}
			return m.changeName(nameChange{newPath: path, inode: &inode{number: lastInodeNumber.Add(1)}})
		})
		if err != nil {
			return nil, err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.names[path] == nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	return &memoryFile{m, path, mode == CreateDirect, m.names[path]}, nil
}

// MakeDirectory implements FileSystem.
func (m *Memory) MakeDirectory(string) error { return nil }

// ListFiles implements FileSystem.
func (m *Memory) ListFiles(directory string) ([]Entry, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var entries []Entry
	for _, path := range slices.Sorted(maps.Keys(m.names)) {
		if filepath.Dir(path) == directory {
			entries = append(entries, Entry{filepath.Base(path), int64(len(m.names[path].data))})
		}
	}
	return entries, nil
}

// Rename implements FileSystem.
func (m *Memory) Rename(oldPath, newPath string) error {
	return m.mutate(RenameOperation, oldPath, func() error {
		return m.changeName(nameChange{oldPath, newPath, m.names[oldPath]})
	})
}

// Link implements FileSystem.
func (m *Memory) Link(oldPath, newPath string) error {
	return m.mutate(CreateOperation, newPath, func() error {
		if m.names[newPath] != nil {
			return fs.ErrExist
		}
		return m.changeName(nameChange{newPath: newPath, inode: m.names[oldPath]})
	})
}

// Remove implements FileSystem.
func (m *Memory) Remove(path string) error {
	return m.mutate(RemoveOperation, path, func() error {
		return m.changeName(nameChange{oldPath: path, inode: m.names[path]})
	})
}

// SyncDirectory implements FileSystem.
func (m *Memory) SyncDirectory(path string) error {
	return wrapSyncError(m.mutate(SyncDirectoryOperation, path, func() error {
		m.unsyncedChanges = slices.DeleteFunc(m.unsyncedChanges, func(change nameChange) bool {
			isSynced := filepath.Dir(cmp.Or(change.oldPath, change.newPath)) == path
			if isSynced {
				change.applyTo(m.durableNames)
			}
			return isSynced
		})
		return nil
	}))
}

type memoryLock struct {
	memory *Memory
	path   string
}

// Lock implements FileSystem.
func (m *Memory) Lock(path string) (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.locks[path] {
		return nil, &fs.PathError{Op: "lock", Path: path, Err: ErrLocked}
	}
	m.locks[path] = true
	return memoryLock{m, path}, nil
}

// LockExisting implements FileSystem.
func (m *Memory) LockExisting(path string) (io.Closer, error) { return m.Lock(path) }

func (l memoryLock) Close() error {
	l.memory.mutex.Lock()
	defer l.memory.mutex.Unlock()
	delete(l.memory.locks, l.path)
	return nil
}

// GetFileID implements FileSystem.
func (m *Memory) GetFileID(path string) (FileID, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.names[path] == nil {
		return FileID{}, &fs.PathError{Op: "stat", Path: path, Err: fs.ErrNotExist}
	}
	return FileID{Inode: m.names[path].number, BirthUnixNano: 1}, nil
}

// GetFileVersion implements FileSystem.
func (m *Memory) GetFileVersion(path string) (FileVersion, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if file := m.names[path]; file != nil {
		return FileVersion{int64(len(file.data)), file.writeCount}, nil
	}
	return FileVersion{}, &fs.PathError{Op: "stat", Path: path, Err: fs.ErrNotExist}
}

// GetFreeBytes implements FileSystem.
func (m *Memory) GetFreeBytes(string) (int64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.countFreeBytes(), nil
}

func (m *Memory) countFreeBytes() int64 {
	freeBytes := m.capacity
	for _, file := range m.names {
		freeBytes -= int64(len(file.data))
	}
	return max(freeBytes, 0)
}

type memoryFile struct {
	memory   *Memory
	path     string
	isDirect bool
	*inode
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	count := copy(buffer, f.data[min(offset, int64(len(f.data))):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *memoryFile) WriteAt(buffer []byte, offset int64) (count int, err error) {
	err = f.memory.mutate(WriteOperation, f.path, func() error {
		if f.isDirect && (offset%PageSize != 0 || len(buffer)%PageSize != 0) {
			return syscall.EINVAL
		}
		if growth := offset + int64(len(buffer)-len(f.data)); growth > 0 {
			f.data = resizeBytes(f.data, len(f.data)+int(min(growth, f.memory.countFreeBytes())))
		}
		f.writeCount++
		count = copy(f.data[min(offset, int64(len(f.data))):], buffer)
		maps.DeleteFunc(f.droppedSectors, func(start int, _ bool) bool {
			return max(start, int(offset)) < min(start+SectorSize, int(offset)+count)
		})
		if count < len(buffer) {
			return syscall.ENOSPC
		}
		return nil
	})
	return count, err
}

func (f *memoryFile) Truncate(size int64) error {
	return f.memory.mutate(TruncateOperation, f.path, func() error {
		f.data = resizeBytes(f.data, int(size))
		return nil
	})
}

func (f *memoryFile) Sync() error {
	err := f.memory.mutate(SyncOperation, f.path, func() error {
		f.durableData = f.getStorableData()
		return nil
	})
	if errors.Is(err, syscall.EIO) {
		f.memory.mutex.Lock()
		defer f.memory.mutex.Unlock()
		f.dropUnsyncedSectors()
	}
	return wrapSyncError(err)
}

func (f *memoryFile) GetSize() (int64, error) {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	return int64(len(f.data)), nil
}

func (f *memoryFile) Close() error { return nil }

func (*memoryFile) DropCache(int64) {}
