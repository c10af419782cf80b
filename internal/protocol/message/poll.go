package message

import (
	"encoding/binary"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/snow"
)

// MaxBranchHeights is the most heights that one packet reports on.
const MaxBranchHeights = 16

// Event is a point in a validator's decision at one height.
type Event uint8

// A tally is complete once its first round has ended.
const (
	NoEvent Event = iota
	PreferenceEvent
	LockEvent
	LockTallyEvent
)

// Condition asks a peer to hold its answer until Event has happened at Height, for at most MaxHold.
type Condition struct {
	Event   Event
	Height  uint64
	MaxHold time.Duration
}

// Branch is a validator's vote states along its preferred chain. The first is about the children of
// Parent, which are at FromHeight, and each further one about the children of the previous Preferred.
type Branch struct {
	FromHeight uint64
	Parent     chain.Hash
	VoteStates []snow.VoteState
}

// appendEncoded writes the lowest heights and their sets first, and leaves out what does not fit in maxSize.
func (b *Branch) appendEncoded(buffer []byte, maxSize int, rotation uint64) []byte {
	const emptySetsSize = 3 * snow.MinSetSize
	start, count := len(buffer), 0
	if buffer = append(buffer, 0); len(b.VoteStates) == 0 {
		return buffer
	}
	buffer = append(appendUint64s(buffer, b.FromHeight), b.Parent[:]...)
	for ; count < min(len(b.VoteStates), MaxBranchHeights) && len(buffer)-start+snow.MaxVoteStateSize+(count+1)*emptySetsSize <= maxSize; count++ {
		buffer = b.VoteStates[count].AppendEncoded(buffer)
	}
	buffer[start] = byte(count)
	reservedSize := count * emptySetsSize
	for i := range count {
		for _, set := range b.VoteStates[i].ListSets() {
			reservedSize -= snow.MinSetSize
			buffer = set.AppendEncoded(buffer, maxSize-(len(buffer)-start)-reservedSize, rotation)
		}
	}
	return buffer
}

// read replaces b, and reuses the memory of its vote states and their sets.
func (b *Branch) read(reader *wire.Reader) {
	count := int(reader.ReadUint8())
	if *b = (Branch{VoteStates: b.VoteStates[:0]}); count == 0 {
		return
	}
	if count > MaxBranchHeights {
		reader.Fail("%d vote states exceed the limit of %d", count, MaxBranchHeights)
		return
	}
	b.FromHeight, b.Parent, b.VoteStates = reader.ReadUint64(), reader.ReadHash(), slices.Grow(b.VoteStates, count)[:count]
	for i := range b.VoteStates {
		b.VoteStates[i].Read(reader)
	}
	for i := range b.VoteStates {
		for _, set := range b.VoteStates[i].ListSets() {
			set.Read(reader)
		}
	}
}

// Query asks for the vote states from FromHeight up.
type Query struct {
	Round      uint64
	Sequence   uint64
	FromHeight uint64
	Awaited    Condition
	// Branch is empty under sampled evidence, since being sampled must not change what a peer backs.
	Branch Branch
	// ExpectedProof is not encoded. The receiver derives it from the packet's epoch and end.
	ExpectedProof ProofKind
}

// AppendEncoded appends the packet's body, without heartbeats, in at most maxSize bytes.
func (q *Query) AppendEncoded(buffer []byte, maxSize int) []byte {
	start := len(buffer)
	buffer = appendUint64s(append(appendUint64s(buffer, q.Round, q.Sequence, q.FromHeight), byte(q.Awaited.Event)), q.Awaited.Height)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(q.Awaited.MaxHold.Milliseconds()))
	return q.Branch.appendEncoded(buffer, maxSize-(len(buffer)-start), q.Round)
}

// Read replaces q with what AppendEncoded wrote, and reuses its memory.
func (q *Query) Read(reader *wire.Reader) {
	q.Round, q.Sequence, q.FromHeight = reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint64()
	q.Awaited = Condition{Event(reader.ReadUint8()), reader.ReadUint64(), time.Duration(reader.ReadUint16()) * time.Millisecond}
	q.Branch.read(reader)
}

// Report is what an answer says about its sender's progress.
type Report struct {
	AcceptedHeight uint64
	// GreatestHeight is the greatest height at which the sender has locked or accepted, on any branch.
	GreatestHeight uint64
	// IsDiskChecked says that the sender has confirmed with its peers that its disk is not an old copy.
	IsDiskChecked bool
}

// Answer is the reply to the Query with the same Round.
type Answer struct {
	Round    uint64
	HeldTime time.Duration
	// Sequence is the sender's count of votes and locks, and HeardSequence the highest that it has
	// heard from the asker.
	Sequence, HeardSequence uint64
	Report
	Branch Branch
}

// AppendEncoded appends the packet's body, without heartbeats, in at most maxSize bytes.
func (a *Answer) AppendEncoded(buffer []byte, maxSize int) []byte {
	start := len(buffer)
	buffer = appendBool(appendUint64s(buffer, a.Round, uint64(a.HeldTime), a.Sequence, a.HeardSequence, a.AcceptedHeight, a.GreatestHeight), a.IsDiskChecked)
	return a.Branch.appendEncoded(buffer, maxSize-(len(buffer)-start), a.Round)
}

// Read replaces a with what AppendEncoded wrote, and reuses its memory.
func (a *Answer) Read(reader *wire.Reader) {
	a.Round, a.HeldTime, a.Sequence, a.HeardSequence = reader.ReadUint64(), time.Duration(reader.ReadUint64()), reader.ReadUint64(), reader.ReadUint64()
	a.Report = Report{reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint8() != 0}
	a.Branch.read(reader)
}
