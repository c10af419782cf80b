package replay

// senderOffsets numbers one sender's distinct payments from 0, in schedule order. So the rows up to any point
// leave no gap in its nonces. A rank identifies one of the trace's nonces.
type senderOffsets struct {
	nextOffset uint64
	// The ranks below nextRank and those in ranksAbove have an offset.
	nextRank   uint64
	ranksAbove map[uint64]bool
	// reassigned has the offsets that differ from their ranks, so a sorted trace needs no memory here.
	reassigned map[uint64]uint64
}

func (s *senderOffsets) takeOffset() uint64 {
	s.nextOffset++
	return s.nextOffset - 1
}

// assignOffset returns equal offsets for equal ranks.
func (s *senderOffsets) assignOffset(rank uint64) uint64 {
	if offset, exists := s.reassigned[rank]; exists {
		return offset
	} else if rank < s.nextRank || s.ranksAbove[rank] {
		return rank
	}
	s.addRank(rank)
	offset := s.takeOffset()
	if offset != rank {
		if s.reassigned == nil {
			s.reassigned = map[uint64]uint64{}
		}
		s.reassigned[rank] = offset
	}
	return offset
}

func (s *senderOffsets) addRank(rank uint64) {
	if rank == s.nextRank {
		for s.nextRank++; s.ranksAbove[s.nextRank]; s.nextRank++ {
			delete(s.ranksAbove, s.nextRank)
		}
		return
	}
	if s.ranksAbove == nil {
		s.ranksAbove = map[uint64]bool{}
	}
	s.ranksAbove[rank] = true
}
