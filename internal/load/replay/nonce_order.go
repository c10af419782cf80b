package replay

import (
	"context"

	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/payments/ledger"
)

// A gap may stay open forever, so a replay without Options.KeepNonces uses only a quarter of the nonce window.
const (
	maxAccountGaps  = ledger.MaxAccountGaps / 4
	maxBorrowedGaps = ledger.MaxBorrowedGaps / 4
)

// findSendersOverGapLimit returns the included senders whose explicit nonces, sent as they are, would borrow gaps beyond
// maxAccountGaps or maxBorrowedGaps. Further senders, or later rows above the lowest nonce, remove no sender from the result.
func findSendersOverGapLimit(ctx context.Context, source *trace.Trace, isIncluded func(account int) bool) (map[uint32]bool, error) {
	offsets, peakGapCounts := map[uint32]*integerSet{}, map[uint32]int{}
	for account, sender := range source.Senders {
		if highestRank, _ := sender.FindRank(sender.HighestNonce); highestRank > ledger.GuaranteedGaps && isIncluded(account) {
			offsets[uint32(account)] = &integerSet{}
		}
	}
	if len(offsets) == 0 {
		return nil, nil
	}
	for row, err := range source.ReadRows(ctx) {
		if err != nil {
			return nil, err
		}
		used := offsets[row.From]
		if used == nil || !row.HasNonce || used.gapCount > maxAccountGaps {
			continue
		}
		if offset := row.Nonce - source.Senders[row.From].GetLowestNonce(); !used.contains(offset) {
			if used.add(offset); used.gapCount > ledger.GuaranteedGaps {
				peakGapCounts[row.From] = max(peakGapCounts[row.From], used.gapCount)
			}
		}
	}
	// No node reports an account's gaps, but at most every second nonce below the trace's begins one.
	getGapBound := func(account uint32) uint64 {
		return source.Senders[account].GetLowestNonce()/2 + uint64(peakGapCounts[account])
	}
	var totalGapBound uint64
	for account := range peakGapCounts {
		totalGapBound += min(getGapBound(account), maxAccountGaps)
	}
	isOverLimit := map[uint32]bool{}
	for account := range peakGapCounts {
		if getGapBound(account) > maxAccountGaps || totalGapBound > maxBorrowedGaps {
			isOverLimit[account] = true
		}
	}
	return isOverLimit, nil
}

// senderOffsets numbers one sender's distinct payments from 0, in schedule order. So the rows up to any point
// leave no gap in its nonces. A rank identifies one of the trace's nonces.
type senderOffsets struct {
	ranks, offsets integerSet
	// reassigned has the offsets that differ from their ranks, so a sorted trace needs no memory here.
	reassigned map[uint64]uint64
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
