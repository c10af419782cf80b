package replay

import (
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/payments/ledger"
)

// senderOffsets numbers one sender's distinct payments from 0, in schedule order. So the rows up to any point
// leave no gap in its nonces. A rank identifies one of the trace's nonces.
type senderOffsets struct {
	// keepsRanks makes each offset its rank, unless that is taken or needs more than the guaranteed gaps.
	keepsRanks     bool
	ranks, offsets integerSet
	// reassigned has the offsets that differ from their ranks, so a sorted trace needs no memory here.
	reassigned map[uint64]uint64
}

// newSenderOffsets keeps the ranks if sender's nonces are consecutive from firstNonce, so that --keep-nonces can
// finish the replay. The gaps of a run that ends early do not add up, since the next run has to shift them.
func newSenderOffsets(sender trace.Sender, firstNonce uint64) senderOffsets {
	highestRank, _ := sender.FindRank(sender.HighestNonce)
	return senderOffsets{keepsRanks: sender.ImplicitCount == 0 && firstNonce+highestRank == sender.HighestNonce}
}

func (s *senderOffsets) assignRowOffset(sender trace.Sender, row trace.Row) uint64 {
	if !row.HasNonce {
		return s.takeOffset()
	}
	rank, _ := sender.FindRank(row.Nonce) // ReadRows has checked that it exists.
	return s.assignOffset(rank)
}

func (s *senderOffsets) takeOffset() uint64 {
	offset := s.offsets.lowestAbsent
	s.offsets.add(offset)
	return offset
}

// assignOffset returns equal offsets for equal ranks.
func (s *senderOffsets) assignOffset(rank uint64) uint64 {
	if offset, exists := s.reassigned[rank]; exists {
		return offset
	} else if s.ranks.contains(rank) {
		return rank
	}
	s.ranks.add(rank)
	if s.keepsRanks && !s.offsets.contains(rank) && s.offsets.countGapsWith(rank) <= ledger.GuaranteedGaps {
		s.offsets.add(rank)
		return rank
	}
	offset := s.takeOffset()
	if offset != rank {
		if s.reassigned == nil {
			s.reassigned = map[uint64]uint64{}
		}
		s.reassigned[rank] = offset
	}
	return offset
}

// integerSet holds the integers below lowestAbsent, and those in above.
type integerSet struct {
	lowestAbsent uint64
	above        map[uint64]bool
	gapCount     int
}

func (s *integerSet) contains(value uint64) bool { return value < s.lowestAbsent || s.above[value] }

func (s *integerSet) countGapsWith(value uint64) int {
	gapCount := s.gapCount + 1
	if value == 0 || s.contains(value-1) {
		gapCount--
	}
	if s.contains(value + 1) {
		gapCount--
	}
	return gapCount
}

// add needs a value that s lacks.
func (s *integerSet) add(value uint64) {
	if s.gapCount = s.countGapsWith(value); value == s.lowestAbsent {
		for s.lowestAbsent++; s.above[s.lowestAbsent]; s.lowestAbsent++ {
			delete(s.above, s.lowestAbsent)
		}
		return
	}
	if s.above == nil {
		s.above = map[uint64]bool{}
	}
	s.above[value] = true
}
