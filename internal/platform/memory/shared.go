package memory

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Copy is the result of MapCopy.
type Copy struct {
	Data []byte
	// files let other processes find Data. It is empty if Data is on the heap.
	files []*os.File
}

// Close stops offering the copy to other processes. Data stays readable until the process exits.
func (c *Copy) Close() (err error) {
	for _, file := range c.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// Unmap is Close, and also releases Data.
func (c *Copy) Unmap() error {
	if len(c.files) == 0 || c.Data == nil {
		return c.Close()
	}
	return errors.Join(c.Close(), unix.Munmap(c.Data))
}

// GroupKind describes a series of groups.
type GroupKind struct {
	// Directory must be readable. Members find each other through locks on it, so it must not be replaced.
	Directory, Name      string
	SlotCount, ByteCount int
}

// Group is the result of JoinGroup.
type Group struct {
	// Data is writable by all members, and zero in a new group.
	Data      []byte
	SlotIndex int
	mapping   Copy
	kind      GroupKind
	index     int
}

// Leave frees the slot, and releases Data.
func (g *Group) Leave() error { return g.mapping.Unmap() }
