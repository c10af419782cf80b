package archiveset

import (
	"encoding/binary"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

// MaxEvictedNames bounds the state. Beyond it the oldest name is dropped, and GetUnlistedHeight rises.
const MaxEvictedNames = 2048

// evictions lists the nodes that lost their membership without handing over their blocks.
type evictions struct {
	names          []string
	unlistedHeight uint64
}

// ListEvictedNames returns the evicted nodes that have neither joined nor left since, oldest first. They may
// store blocks that no member has. The caller must not modify the result.
func (s *Set) ListEvictedNames() []string { return s.evictions.names }

// GetUnlistedHeight returns the highest height whose evictions ListEvictedNames may lack, or 0.
func (s *Set) GetUnlistedHeight() uint64 { return s.evictions.unlistedHeight }

// WithUnlistedHeight returns s for a chain whose blocks up to height have not been passed to RecordEvictions.
func (s *Set) WithUnlistedHeight(height uint64) *Set {
	if height <= s.evictions.unlistedHeight {
		return s
	}
	next := *s
	next.evictions.unlistedHeight = height
	return &next
}

// RecordEvictions executes the roster changes that took effect in the block at height. It returns s itself if
// they change no name.
func (s *Set) RecordEvictions(height uint64, applied []chain.RosterChange) *Set {
	for _, change := range applied {
		next, index := *s, slices.Index(s.evictions.names, change.Validator.Name)
		switch names := s.evictions.names; {
		case change.Kind == chain.Evict && index < 0 && len(names) == MaxEvictedNames:
			next.evictions = evictions{append(slices.Clip(names[1:]), change.Validator.Name), height}
		case change.Kind == chain.Evict && index < 0:
			next.evictions.names = append(slices.Clip(names), change.Validator.Name)
		case (change.Kind == chain.Join || change.Kind == chain.Leave) && index >= 0:
			next.evictions.names = slices.Delete(slices.Clone(names), index, index+1)
		default:
			continue
		}
		s = &next
	}
	return s
}

// appendEncoded appends unlistedHeight(8) and the counted list of names.
func (e evictions) appendEncoded(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, e.unlistedHeight), uint32(len(e.names)))
	for _, name := range e.names {
		buffer = wire.AppendString(buffer, name)
	}
	return buffer
}

func readEvictions(reader *wire.Reader) evictions {
	e := evictions{unlistedHeight: reader.ReadUint64()}
	for range reader.ReadCount(1) {
		e.names = append(e.names, reader.ReadString())
	}
	return e
}
