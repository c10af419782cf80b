package snow

import (
	"encoding/binary"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

// Choice is a vote or a lock. The zero Choice is none.
type Choice struct {
	Ballot uint32
	Child  chain.Hash
}

// IsSet reports whether c names a child.
func (c Choice) IsSet() bool { return !c.Child.IsZero() }

// isAfter reports whether c is set and other is unset or of a lower ballot.
func (c Choice) isAfter(other Choice) bool {
	return c.IsSet() && (!other.IsSet() || c.Ballot > other.Ballot)
}

// VoteState is what one validator reports about the children of one block.
type VoteState struct {
	// Preferred is zero while the validator holds no child, or lacks that of HighestLock.
	Preferred chain.Hash
	// Accepted says that the acceptance of Preferred is durable.
	Accepted bool
	// Vote and Lock are durable. Rejected is the owned child, if the validator finds it invalid.
	Vote, Lock, HighestLock, Rejected Choice
	// LockTally is the result of the validator's first round for Lock.
	LockTally Tally
	// These are the validators known to have voted Vote, locked HighestLock and rejected Rejected.
	Voters, Lockers, Rejecters Set
}

// The flags have the accepted bit, then two bits for each Choice.
const (
	acceptedFlag = 1
	// choiceSetFlag says that a ballot follows, and otherChildFlag that a child follows it.
	choiceSetFlag, otherChildFlag = 2, 4

	// MaxVoteStateSize is the longest encoding of a VoteState without its sets.
	MaxVoteStateSize = 2 + 32 + 4*(4+32) + 4
)

func (s *VoteState) listChoices() [4]*Choice {
	return [...]*Choice{&s.Vote, &s.Lock, &s.HighestLock, &s.Rejected}
}

// ListSets returns Lockers, Voters and Rejecters, which AppendEncoded leaves to its caller.
func (s *VoteState) ListSets() [3]*Set { return [...]*Set{&s.Lockers, &s.Voters, &s.Rejecters} }

// AppendEncoded appends flags(2) preferred(32), then for each Choice that is set its ballot(4) and,
// if that differs from Preferred, its child(32), then the tally as size(1) backers(1) population(2).
func (s *VoteState) AppendEncoded(buffer []byte) []byte {
	flagsIndex, flags := len(buffer), uint16(0)
	buffer = append(append(buffer, 0, 0), s.Preferred[:]...)
	if s.Accepted {
		flags = acceptedFlag
	}
	for i, choice := range s.listChoices() {
		if !choice.IsSet() {
			continue
		}
		flags |= choiceSetFlag << (2 * i)
		buffer = binary.BigEndian.AppendUint32(buffer, choice.Ballot)
		if choice.Child != s.Preferred {
			flags |= otherChildFlag << (2 * i)
			buffer = append(buffer, choice.Child[:]...)
		}
	}
	binary.BigEndian.PutUint16(buffer[flagsIndex:], flags)
	return binary.BigEndian.AppendUint16(append(buffer, s.LockTally.Size, s.LockTally.BackerCount), s.LockTally.PopulationSize)
}

// Read replaces all of s but its sets with what AppendEncoded wrote.
func (s *VoteState) Read(reader *wire.Reader) {
	flags := reader.ReadUint16()
	s.Preferred, s.Accepted = reader.ReadHash(), flags&acceptedFlag != 0
	for i, choice := range s.listChoices() {
		if *choice = (Choice{}); flags&(choiceSetFlag<<(2*i)) != 0 {
			*choice = Choice{reader.ReadUint32(), s.Preferred}
			if flags&(otherChildFlag<<(2*i)) != 0 {
				choice.Child = reader.ReadHash()
			}
		}
	}
	if s.LockTally = (Tally{reader.ReadUint8(), reader.ReadUint8(), reader.ReadUint16()}); s.LockTally.BackerCount > s.LockTally.Size {
		reader.Fail("a tally has %d backers among %d samples", s.LockTally.BackerCount, s.LockTally.Size)
	}
}
