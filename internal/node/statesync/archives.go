package statesync

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	archiveFileVersion = 1
	// archiveExpiry is how long an archive node that has dropped out of the roster without a drain is
	// expected to return. Until then, what only it may hold does not count as pruned.
	archiveExpiry = 7 * 24 * time.Hour
	// archiveRenewal is the precision of the stored times, which spares a write at each Refresh.
	archiveRenewal = time.Hour
)

// ArchiveRegistry remembers the network's archive nodes for longer than the address book and the
// roster do. It is safe for concurrent use.
type ArchiveRegistry struct {
	path string

	mutex sync.Mutex
	// seenAt holds when each archive node, by name, was last a member. isDirty says that the file differs.
	seenAt  map[string]time.Time
	isDirty bool
	members *roster.Roster
}

type archiveFile struct {
	Version int                  `json:"version"`
	SeenAt  map[string]time.Time `json:"seen_at"`
}

// OpenArchiveRegistry reads the file at path. The registry is usable, and empty, also with an error.
func OpenArchiveRegistry(path string) (*ArchiveRegistry, error) {
	registry := &ArchiveRegistry{path: path, seenAt: map[string]time.Time{}}
	switch stored, err := statefile.ReadJSON[archiveFile](path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return registry, err
	case stored.Version != archiveFileVersion:
		return registry, fmt.Errorf("%s has format version %d, expected %d", path, stored.Version, archiveFileVersion)
	default:
		maps.Copy(registry.seenAt, stored.SeenAt)
	}
	return registry, nil
}

// ApplyBlocks forgets the nodes that blocks drain. members is the roster after them.
func (r *ArchiveRegistry) ApplyBlocks(blocks []chain.ExecutedBlock, members *roster.Roster) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.members = members
	for _, block := range blocks {
		for _, change := range block.Changes {
			if change.Kind == chain.Leave {
				r.forgetArchive(change.Validator.Name)
			}
		}
	}
}

func (r *ArchiveRegistry) forgetArchive(name string) {
	if _, isKnown := r.seenAt[name]; isKnown {
		delete(r.seenAt, name)
		r.isDirty = true
	}
}

// Refresh registers the archive nodes among peers that are staying members, and stores any change.
// It must not be called concurrently with itself.
func (r *ArchiveRegistry) Refresh(peers []p2p.Peer, now time.Time) error {
	r.mutex.Lock()
	for _, peer := range peers {
		switch {
		case !peer.Archive && !r.seenAt[peer.Name].IsZero() && r.isStayingMember(peer.ID):
			r.forgetArchive(peer.Name)
		case peer.Archive && r.isStayingMember(peer.ID) && now.Sub(r.seenAt[peer.Name]).Abs() > archiveRenewal:
			r.seenAt[peer.Name], r.isDirty = now, true
		}
	}
	for name, seenAt := range r.seenAt {
		if now.Sub(seenAt) > archiveExpiry {
			r.forgetArchive(name)
		}
	}
	if !r.isDirty {
		r.mutex.Unlock()
		return nil
	}
	stored := archiveFile{archiveFileVersion, maps.Clone(r.seenAt)}
	r.isDirty = false
	r.mutex.Unlock()

	err := statefile.WriteJSON(r.path, stored)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDirty = r.isDirty || err != nil
	return err
}

// isStayingMember reports whether id is in the roster and has no end there. The caller holds the mutex.
func (r *ArchiveRegistry) isStayingMember(id chain.ValidatorID) bool {
	if r.members == nil {
		return false
	}
	slot, isFound := r.members.FindSlot(id)
	return isFound && r.members.GetMember(slot).Until == roster.NoEnd
}

// ListNames returns the registered archive nodes, sorted.
func (r *ArchiveRegistry) ListNames() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.seenAt))
}

// Coverage is what a node's "not stored here" implies for the rest of the network.
type Coverage struct {
	Name string `json:"name,omitempty"`
	// Archives names the archive nodes that the node knows of, whether they run or not.
	Archives []string `json:"archives,omitempty"`
	// IsBackfilling says that the node is an archive with a gap that it has not found to be lost.
	IsBackfilling bool `json:"is_backfilling,omitempty"`
}

// checkAllReplied returns nil if replies include every member among asked, and every archive node that
// this node or a replying one knows of. Otherwise data that no reply holds may still exist.
func (c *Client) checkAllReplied(asked []chain.ValidatorID, replies map[chain.ValidatorID]Coverage) error {
	names, hasReplied := c.archives.ListNames(), map[string]bool{c.network.GetSelf().Name: true}
	for _, reply := range replies {
		names, hasReplied[reply.Name] = append(names, reply.Archives...), true
	}
	if index := slices.IndexFunc(names, func(name string) bool { return !hasReplied[name] }); index >= 0 {
		return fmt.Errorf("the archive node %s does not answer", names[index])
	}
	c.archives.mutex.Lock()
	defer c.archives.mutex.Unlock()
	for _, peer := range asked {
		if _, isAnswered := replies[peer]; !isAnswered && c.archives.isStayingMember(peer) {
			return fmt.Errorf("validator %s does not answer", peer)
		}
	}
	return nil
}

// checkAbsenceIsFinal is checkAllReplied, and also fails while an archive node may still obtain the data.
func (c *Client) checkAbsenceIsFinal(asked []chain.ValidatorID, replies map[chain.ValidatorID]Coverage) error {
	for _, reply := range replies {
		if reply.IsBackfilling {
			return fmt.Errorf("the archive node %s is still backfilling", reply.Name)
		}
	}
	return c.checkAllReplied(asked, replies)
}
