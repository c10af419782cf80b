// Package archiveset tracks which data directories keep the chain's history, and which heights the
// network has discarded.
//
// The set is chain state, and a change applies with its block. It begins empty, which means that no
// copy of the history is known. Only chain.DisableArchives removes the last archive. Changes of the
// roster add and remove no archive, but evicted nodes are listed as possible holders. A Set is immutable and may be shared: Apply returns a new one.
package archiveset

import (
	"encoding/binary"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/interval"
)

// MaxDiscardedRanges bounds the state. A Discard that would exceed it has no effect, and neither has an
// AddArchive beyond chain.MaxRosterSize archives.
const MaxDiscardedRanges = 1 << 16

// Set is the archives and the discarded heights. Its zero value is the set of a chain without changes.
type Set struct {
	archives  []chain.Archive
	discarded []chain.HeightRange
	// isDisabled implies that archives is empty.
	isDisabled bool
	// addedAt and removedAt are the heights of the last blocks that added and removed an archive.
	addedAt, removedAt uint64
	evictions          evictions
}

// List returns the archives, oldest first. The caller must not modify them.
func (s *Set) List() []chain.Archive { return s.archives }

// Count returns the number of archives.
func (s *Set) Count() int { return len(s.archives) }

// Contains reports whether instance is an archive.
func (s *Set) Contains(instance chain.InstanceID) bool { return s.findIndex(instance) >= 0 }

// ContainsName reports whether an instance of the named node is an archive.
func (s *Set) ContainsName(name string) bool {
	return slices.ContainsFunc(s.archives, func(archive chain.Archive) bool { return archive.Name == name })
}

// ListNames returns the distinct names of the archives, sorted.
func (s *Set) ListNames() (names []string) {
	for _, archive := range s.archives {
		names = append(names, archive.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// IsDisabled reports whether the operator has chosen a network without archives. The next archive ends that.
func (s *Set) IsDisabled() bool { return s.isDisabled }

// IsUnknown reports whether the chain has neither added an archive nor disabled them.
func (s *Set) IsUnknown() bool { return !s.isDisabled && len(s.archives) == 0 }

func (s *Set) findIndex(instance chain.InstanceID) int {
	return slices.IndexFunc(s.archives, func(archive chain.Archive) bool { return archive.Instance == instance })
}

// ListDiscarded returns the discarded heights as maximal ranges, in ascending order. The caller must not modify them.
func (s *Set) ListDiscarded() []chain.HeightRange { return s.discarded }

// IsDiscarded reports whether every one of heights is discarded.
func (s *Set) IsDiscarded(heights chain.HeightRange) bool {
	return len(interval.Subtract([]chain.HeightRange{heights}, s.discarded)) == 0
}

// Apply executes one change of the block at height. It returns s itself if the change has no effect.
// startsEpoch says that the block is the first of an epoch. The operator builds such a block from its
// parent's state, so none of its changes is stale.
func (s *Set) Apply(height uint64, startsEpoch bool, change chain.RosterChange) *Set {
	if !startsEpoch && s.isStale(height, change) {
		return s
	}
	next, index := *s, s.findIndex(change.Archive.Instance)
	switch heights := change.Heights; {
	case change.Kind == chain.AddArchive && index < 0 && change.Archive.Validate() == nil && s.Count() < chain.MaxRosterSize:
		next.archives, next.addedAt, next.isDisabled = append(slices.Clip(s.archives), change.Archive), height, false
	case change.Kind == chain.DisableArchives && !s.isDisabled && (s.Count() == 0 || slices.Equal(s.ListNames(), []string{change.Validator.Name})):
		next.archives, next.removedAt, next.isDisabled = nil, height, true
	case change.Kind == chain.RemoveArchive && index >= 0 && s.Count() > 1:
		next.archives, next.removedAt = slices.Delete(slices.Clone(s.archives), index, index+1), height
	case change.Kind == chain.Discard && 0 < heights.First && heights.First <= heights.Last && heights.Last < height && !s.IsDiscarded(heights):
		if next.discarded = interval.Merge(s.discarded, []chain.HeightRange{heights}); len(next.discarded) > MaxDiscardedRanges {
			return s
		}
	default:
		return s
	}
	return &next
}

// isStale reports whether the requester may have relied on archives that have changed since. Of two
// archives that each leave after verifying the other, only the first is removed.
func (s *Set) isStale(height uint64, change chain.RosterChange) bool {
	givesUpBlocks := change.Kind == chain.Discard || change.Kind == chain.DisableArchives
	return change.RequestHeight >= height || change.RequestHeight < s.removedAt || givesUpBlocks && change.RequestHeight < s.addedAt
}

// AppendEncoded appends isDisabled(1) addedAt(8) removedAt(8), the counted list of archives, the counted list of
// discarded ranges, each first(8) last(8), and the evictions. Digests and commitments depend on these bytes.
func (s *Set) AppendEncoded(buffer []byte) []byte {
	if buffer = append(buffer, 0); s.isDisabled {
		buffer[len(buffer)-1] = 1
	}
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, s.addedAt), s.removedAt)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(s.archives)))
	for _, archive := range s.archives {
		buffer = archive.AppendEncoded(buffer)
	}
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(s.discarded)))
	for _, heights := range s.discarded {
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, heights.First), heights.Last)
	}
	return s.evictions.appendEncoded(buffer)
}

// Read reads what AppendEncoded wrote. The result is usable only if reader has no error.
func Read(reader *wire.Reader) *Set {
	flag := reader.ReadUint8()
	if flag > 1 {
		reader.Fail("the archive set has flag %d, expected 0 or 1", flag)
	}
	s := &Set{isDisabled: flag == 1, addedAt: reader.ReadUint64(), removedAt: reader.ReadUint64()}
	for range reader.ReadCount(len(chain.InstanceID{})) {
		s.archives = append(s.archives, chain.ReadArchive(reader))
	}
	for index := range reader.ReadCount(8 + 8) {
		heights := chain.HeightRange{First: reader.ReadUint64(), Last: reader.ReadUint64()}
		if heights.First > heights.Last || index > 0 && heights.First <= s.discarded[index-1].Last+1 {
			reader.Fail("the discarded heights %d to %d are out of order", heights.First, heights.Last)
		}
		s.discarded = append(s.discarded, heights)
	}
	s.evictions = readEvictions(reader)
	return s
}
