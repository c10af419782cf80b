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

// Stance is what one validator reports about the children of one block.
type Stance struct {
	// Preferred is zero while the validator holds no child, or lacks that of HighestLock.
	Preferred chain.Hash
	// Accepted says that Preferred is accepted, which counts as a vote and a lock in every ballot.
	Accepted                bool
	Vote, Lock, HighestLock Choice
}

// The flags byte has the accepted bit, then two bits for each Choice.
const (
	acceptedFlag = 1
	// choiceSetFlag says that a ballot follows, and otherChildFlag that a child follows it.
	choiceSetFlag, otherChildFlag = 2, 4

	// MaxStanceSize is the longest encoding of a Stance.
	MaxStanceSize = 1 + 32 + 3*(4+32)
)

// AppendEncoded appends flags(1) preferred(32), then for each Choice that is set its ballot(4),
// and its child(32) if that differs from Preferred.
func (s *Stance) AppendEncoded(buffer []byte) []byte {
	flagsIndex := len(buffer)
	buffer = append(append(buffer, 0), s.Preferred[:]...)
	if s.Accepted {
		buffer[flagsIndex] = acceptedFlag
	}
	for i, choice := range [...]*Choice{&s.Vote, &s.Lock, &s.HighestLock} {
		if !choice.IsSet() {
			continue
		}
		buffer[flagsIndex] |= choiceSetFlag << (2 * i)
		buffer = binary.BigEndian.AppendUint32(buffer, choice.Ballot)
		if choice.Child != s.Preferred {
			buffer[flagsIndex] |= otherChildFlag << (2 * i)
			buffer = append(buffer, choice.Child[:]...)
		}
	}
	return buffer
}

// ReadStance reads what Stance.AppendEncoded wrote.
func ReadStance(reader *wire.Reader) Stance {
	flags := reader.ReadUint8()
	stance := Stance{Preferred: reader.ReadHash(), Accepted: flags&acceptedFlag != 0}
	for i, choice := range [...]*Choice{&stance.Vote, &stance.Lock, &stance.HighestLock} {
		if flags&(choiceSetFlag<<(2*i)) != 0 {
			*choice = Choice{reader.ReadUint32(), stance.Preferred}
			if flags&(otherChildFlag<<(2*i)) != 0 {
				choice.Child = reader.ReadHash()
			}
		}
	}
	return stance
}
