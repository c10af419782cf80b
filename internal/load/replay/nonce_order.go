package replay

import "rowena.example/snownet/internal/load/trace"

// senderOffsets numbers one sender's distinct payments from 0, in schedule order. So the rows up to any point
// leave no gap in its nonces. A rank identifies one of the trace's nonces. Manifests depend on this numbering.
type senderOffsets struct {
	nextOffset uint64
	// The first sortedCount ranks are their own offsets, so a sorted trace needs no memory in laterOffsets.
	sortedCount  uint64
	laterOffsets map[uint64]uint64
}

// assignRowOffset returns equal offsets for equal nonces.
func (s *senderOffsets) assignRowOffset(sender trace.Sender, row trace.Row) uint64 {
	if row.HasNonce {
		rank, _ := sender.FindRank(row.Nonce) // ReadRows has checked that it exists.
		switch offset, exists := s.laterOffsets[rank]; {
		case exists:
			return offset
		case rank < s.sortedCount:
			return rank
		case rank == s.sortedCount && rank == s.nextOffset:
			s.sortedCount++
		case s.laterOffsets == nil:
			s.laterOffsets = map[uint64]uint64{rank: s.nextOffset}
		default:
			s.laterOffsets[rank] = s.nextOffset
		}
	}
	s.nextOffset++
	return s.nextOffset - 1
}
