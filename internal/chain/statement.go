package chain

import (
	"encoding/binary"
	"fmt"
)

// Location is the position of a transfer in the chain.
type Location struct {
	Height uint64
	// Index counts the transfers of the block from 0.
	Index int
}

// IsBefore reports whether l precedes other in the chain.
func (l Location) IsBefore(other Location) bool {
	return l.Height < other.Height || l.Height == other.Height && l.Index < other.Index
}

// StatementEntry is a transfer of an accepted block.
type StatementEntry struct {
	Location
	Payment
	Outcome Outcome
	// OpenedAccount is that of the Transfer.
	OpenedAccount uint32
	// TimeMs is that of the block's Header.
	TimeMs int64
}

// Statement collects the transfers from or to one account in the chain's order, whatever their outcomes.
type Statement struct {
	Account uint32
	// The Statement ends with the block at LastHeight, or after Limit entries.
	LastHeight uint64
	Limit      int
	// Entries has every such transfer from the first value of Next up to, but not including, the present one.
	Entries []StatementEntry
	Next    Location
}

// IsFinished reports whether s has reached its Limit or passed its LastHeight.
func (s *Statement) IsFinished() bool {
	return len(s.Entries) >= s.Limit || s.Next.Height > s.LastHeight
}

// SkipTo advances Next to the block at height. The blocks in between must have no further entry.
func (s *Statement) SkipTo(height uint64) {
	if height > s.Next.Height {
		s.Next = Location{Height: height}
	}
}

// AddEncodedBlock adds the entries of the block at Next.Height, given as for ScanPayments. After an error s is unchanged.
func (s *Statement) AddEncodedBlock(encodedBlock, outcomes []byte) error {
	entries, next := s.Entries, Location{Height: s.Next.Height + 1}
	// The encoded receiver of an opening is the opened account.
	hasAccount := func(fields []byte) bool {
		return binary.BigEndian.Uint32(fields) == s.Account || binary.BigEndian.Uint32(fields[4:]) == s.Account
	}
	header, err := scanPayments(encodedBlock, outcomes, hasAccount, func(index int, use NonceUse) bool {
		if use.Payment.From != s.Account && use.GetReceiver() != s.Account || index < s.Next.Index {
			return true
		} else if len(entries) >= s.Limit {
			next = Location{s.Next.Height, index}
			return false
		}
		entries = append(entries, StatementEntry{Location: Location{s.Next.Height, index}, Payment: use.Payment, Outcome: use.Outcome, OpenedAccount: use.OpenedAccount})
		return true
	})
	if err != nil {
		return err
	} else if header.Height != s.Next.Height {
		return fmt.Errorf("a statement got block %d, expected block %d", header.Height, s.Next.Height)
	}
	for index := len(s.Entries); index < len(entries); index++ {
		entries[index].TimeMs = header.TimeMs
	}
	s.Entries, s.Next = entries, next
	return nil
}

// AddBlock is AddEncodedBlock for a decoded block.
func (s *Statement) AddBlock(block ExecutedBlock) error {
	outcomes := make([]byte, len(block.Outcomes))
	for index, outcome := range block.Outcomes {
		outcomes[index] = byte(outcome)
	}
	return s.AddEncodedBlock(block.Bytes(), outcomes)
}
