package machine

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"rowena.example/snownet/internal/platform/vfs"
)

// writeBackDelay is the age at which the kernel makes a change durable by itself.
const writeBackDelay = 30 * time.Second

// unsyncedChanges can undo the changes of a disk that are not durable. Like vfs.Memory, it promises
// only what POSIX does: syncing a file keeps none of its names, and syncing a directory none of its files' bytes.
type unsyncedChanges struct {
	// stashDirectory keeps the files whose names were removed or replaced.
	stashDirectory string
	stashCount     int
	// files is indexed by inode number.
	files         map[uint64]*unsyncedFile
	names         []nameChange
	writtenBackAt time.Time
}

type unsyncedFile struct {
	handle      *os.File
	changedAt   time.Time
	durableSize int64
	overwrites  []overwrite
}

// overwrite is a range of a file with its previous bytes, which end where the file did.
type overwrite struct {
	offset, length int64
	previous       []byte
}

type nameChange struct {
	path string
	// stashedPath has the file that path named before, if any.
	stashedPath string
	changedAt   time.Time
	undo        func()
}

// recordOverwrite must precede a write, or with a negative length a truncation. It returns the file's size.
func (u *unsyncedChanges) recordOverwrite(handle *os.File, offset, length int64) (size int64, err error) {
	var status syscall.Stat_t
	if err := syscall.Fstat(int(handle.Fd()), &status); err != nil {
		return 0, err
	}
	if u.files[status.Ino] == nil {
		descriptor, err := syscall.Dup(int(handle.Fd()))
		if err != nil {
			return 0, err
		}
		u.files[status.Ino] = &unsyncedFile{handle: os.NewFile(uintptr(descriptor), handle.Name()), changedAt: time.Now(), durableSize: status.Size}
	}
	if length < 0 {
		length = max(0, status.Size-offset)
	}
	previous := make([]byte, min(length, max(0, status.Size-offset)))
	_, err = handle.ReadAt(previous, offset)
	u.files[status.Ino].overwrites = append(u.files[status.Ino].overwrites, overwrite{offset, length, previous})
	return status.Size, err
}

func (u *unsyncedChanges) syncFile(handle *os.File) error {
	var status syscall.Stat_t
	err := syscall.Fstat(int(handle.Fd()), &status)
	if err == nil && u.files[status.Ino] != nil {
		err = u.files[status.Ino].handle.Close()
		delete(u.files, status.Ino)
	}
	return err
}

// stashFile gives the file at path a second name, and returns that. It returns "" if there is no such file.
func (u *unsyncedChanges) stashFile(path string) string {
	u.stashCount++
	if stashedPath := filepath.Join(u.stashDirectory, strconv.Itoa(u.stashCount)); os.Link(path, stashedPath) == nil {
		return stashedPath
	}
	return ""
}

func (u *unsyncedChanges) recordName(path string, undo func()) { u.recordStashedName(path, "", undo) }

func (u *unsyncedChanges) recordStashedName(path, stashedPath string, undo func()) {
	u.names = append(u.names, nameChange{path, stashedPath, time.Now(), undo})
}

func (u *unsyncedChanges) syncDirectory(directory string) {
	u.keepNames(func(change nameChange) bool { return filepath.Dir(change.path) == directory })
}

func (u *unsyncedChanges) keepNames(isDurable func(nameChange) bool) {
	u.names = slices.DeleteFunc(u.names, func(change nameChange) bool {
		if isDurable(change) && change.stashedPath != "" {
			_ = os.Remove(change.stashedPath) // The machine's directory is deleted after the test.
		}
		return isDurable(change)
	})
}

// writeBack makes the changes up to lastChangeAt durable. For an earlier time than now it acts once a second.
func (u *unsyncedChanges) writeBack(lastChangeAt time.Time) {
	if lastChangeAt.Before(time.Now()) && time.Since(u.writtenBackAt) < time.Second {
		return
	}
	u.writtenBackAt = time.Now()
	u.keepNames(func(change nameChange) bool { return !change.changedAt.After(lastChangeAt) })
	for inode, changed := range u.files {
		if !changed.changedAt.After(lastChangeAt) {
			_ = changed.handle.Close()
			delete(u.files, inode)
		}
	}
}

// undo keeps each sector and each size with probability survival, and the name changes up to a random one.
// It ignores failures, which mean that a later change has made an earlier one irrelevant.
func (u *unsyncedChanges) undo(random *rand.Rand, survival float64) {
	u.writeBack(time.Now().Add(-writeBackDelay))
	for _, changed := range u.files {
		changed.undo(func() bool { return random.Float64() < survival })
	}
	keptCount := 0
	if survival > 0 {
		keptCount = random.IntN(len(u.names) + 1)
	}
	for _, change := range slices.Backward(u.names[keptCount:]) {
		if change.undo(); change.stashedPath != "" {
			_ = os.Link(change.stashedPath, change.path)
		}
	}
	u.writeBack(time.Now())
}

func (f *unsyncedFile) undo(survives func() bool) {
	size := f.durableSize
	if info, err := f.handle.Stat(); err == nil && survives() {
		size = info.Size()
	}
	isKept := map[int64]bool{}
	for _, change := range slices.Backward(f.overwrites) {
		previous := append(change.previous, make([]byte, change.length-int64(len(change.previous)))...)
		for start, end := change.offset, change.offset+change.length; start < end; {
			sector := start / vfs.SectorSize
			if _, isDecided := isKept[sector]; !isDecided {
				isKept[sector] = survives()
			}
			next := min(end, (sector+1)*vfs.SectorSize)
			if !isKept[sector] {
				_, _ = f.handle.WriteAt(previous[start-change.offset:next-change.offset], start)
			}
			start = next
		}
	}
	_ = f.handle.Truncate(size)
}
