package replay

import "rowena.example/snownet/internal/payments/ledger"

// maxBorrowedTraceGaps bounds the gaps that a trace's senders have open beyond their guaranteed ones. At
// the ledger's limit a row would wait for a later one, which --ordered may hold back for it.
const maxBorrowedTraceGaps = 1024

// nonceOrder maps the ranks of a trace's nonces to offsets from their senders' first nonces. The
// offset is the rank, until a sender needs too many gaps. Its further nonces then take the lowest free offsets.
type nonceOrder struct {
	senders          []senderOffsets
	borrowedGapCount int
}

type senderOffsets struct {
	// The ranks below nextRank and those in ranksAbove are their own offsets.
	nextRank   uint64
	ranksAbove map[uint64]bool
	gapCount   int
	// reassigned has the offsets of the other ranks, all below nextOffset. It is nil until the sender needs too many gaps.
	reassigned map[uint64]uint64
	nextOffset uint64
}

// assignOffset must be called in schedule order. Equal ranks get equal offsets.
func (o *nonceOrder) assignOffset(account uint32, rank uint64) uint64 {
	s := &o.senders[account]
	if s.hasRank(rank) {
		return rank
	}
	if s.reassigned == nil {
		gapCount := s.countGapsWith(rank)
		borrowedGapCount := o.borrowedGapCount + max(gapCount, ledger.GuaranteedGaps) - max(s.gapCount, ledger.GuaranteedGaps)
		if borrowedGapCount <= maxBorrowedTraceGaps {
			s.gapCount, o.borrowedGapCount = gapCount, borrowedGapCount
			s.addRank(rank)
			return rank
		}
		s.reassigned, s.nextOffset = map[uint64]uint64{}, s.nextRank
	}
	if _, exists := s.reassigned[rank]; !exists {
		for s.hasRank(s.nextOffset) {
			s.nextOffset++
		}
		s.reassigned[rank] = s.nextOffset
		s.nextOffset++
	}
	return s.reassigned[rank]
}

func (s *senderOffsets) hasRank(rank uint64) bool { return rank < s.nextRank || s.ranksAbove[rank] }

func (s *senderOffsets) countGapsWith(rank uint64) int {
	gapCount := s.gapCount + 1
	if rank == 0 || s.hasRank(rank-1) {
		gapCount--
	}
	if s.hasRank(rank + 1) {
		gapCount--
	}
	return gapCount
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
