// Package message encodes the packets that engines exchange.
package message

import (
	"encoding/binary"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/snow"
)

// progress is how far a validator's votes and locks reach along its preferred chain.
type Progress struct{ VotedHeight, LockedHeight uint64 }

func (p Progress) Covers(awaited Progress) bool {
	return p.VotedHeight >= awaited.VotedHeight && p.LockedHeight >= awaited.LockedHeight
}

// MaxDatagramSize bounds a Datagram's payload, leaving 64 of 1,400 bytes to the transport.
const MaxDatagramSize = 1336

// A datagram is version(1) kind(1) epoch(4), followed by:
//
//	query    round(8) sequence(8) fromHeight(8) awaitedVote(8) awaitedLock(8) heartbeats
//	answer   round(8) heldNanoseconds(8) sequence(8) heardSequence(8) acceptedHeight(8) greatestHeight(8)
//	         diskChecked(1) fromHeight(8) parent(32) count(1) stance... heartbeats
//	collect  count(4) transfer...
//	pool     count(4) transfer...
//	backlog  count(4) transfer...
//	fetch    blockID(32)
//	change   rosterChange
//
// A stream message is version(1) root(1) first(2) end(2) block: a relay.Duty, then its block.
// An empty message is ignored.
const Version = 2

type Kind uint8

const (
	KindQuery Kind = iota + 1
	KindAnswer
	KindCollect // From an entry validator to a collector.
	KindPool    // To a proposer.
	KindBacklog // To a proposer, at a lower priority.
	KindFetch
	KindChange
)

const (
	HeaderSize           = 6
	TransfersPerDatagram = (MaxDatagramSize - HeaderSize - 4) / chain.TransferSize
	// maxStanceBytes leaves room for about 20 heights, and a quarter of the datagram for heartbeats.
	maxStanceBytes = 920
)

type Query struct {
	Round      uint64
	Sequence   uint64
	FromHeight uint64
	// awaited asks the peer to hold its answer, briefly, until it has come this far.
	Awaited Progress
}

type Answer struct {
	Round    uint64
	HeldTime time.Duration
	// sequence is the sender's; heardSequence is the highest that it has heard from the asker.
	Sequence, HeardSequence uint64
	Report
	// stances follow the sender's preferred chain. The first is about the children of parent,
	// which are at fromHeight, and each further one about the children of the previous Preferred.
	FromHeight uint64
	Parent     chain.Hash
	Stances    []snow.Stance
}

// report is what an answer says about its sender's progress.
type Report struct {
	AcceptedHeight uint64
	// greatestHeight is the greatest height at which the sender has locked or accepted, on any branch.
	GreatestHeight uint64
	// diskChecked says that the sender has confirmed with its peers that its disk is not an old copy.
	DiskChecked bool
}

func appendUint64s(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func (q Query) AppendEncoded(buffer []byte) []byte {
	return appendUint64s(buffer, q.Round, q.Sequence, q.FromHeight, q.Awaited.VotedHeight, q.Awaited.LockedHeight)
}

func ReadQuery(reader *wire.Reader) Query {
	return Query{reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint64(), Progress{reader.ReadUint64(), reader.ReadUint64()}}
}

// appendEncoded writes the lowest heights first and leaves out those that do not fit.
func (a *Answer) AppendEncoded(buffer []byte) []byte {
	buffer = append(appendUint64s(buffer, a.Round, uint64(a.HeldTime), a.Sequence, a.HeardSequence, a.AcceptedHeight, a.GreatestHeight), 0)
	if a.DiskChecked {
		buffer[len(buffer)-1] = 1
	}
	buffer = append(append(appendUint64s(buffer, a.FromHeight), a.Parent[:]...), 0)
	countIndex := len(buffer) - 1
	for i := 0; i < len(a.Stances) && len(buffer)-countIndex+snow.MaxStanceSize <= maxStanceBytes; i++ {
		buffer = a.Stances[i].AppendEncoded(buffer)
		buffer[countIndex]++
	}
	return buffer
}

// ReadAnswer decodes the stances into scratch.
func ReadAnswer(reader *wire.Reader, scratch []snow.Stance) Answer {
	a := Answer{
		Round: reader.ReadUint64(), HeldTime: time.Duration(reader.ReadUint64()),
		Sequence: reader.ReadUint64(), HeardSequence: reader.ReadUint64(),
		Report:     Report{reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint8() != 0},
		FromHeight: reader.ReadUint64(), Parent: reader.ReadHash(), Stances: scratch[:0],
	}
	for range reader.ReadUint8() {
		a.Stances = append(a.Stances, snow.ReadStance(reader))
	}
	return a
}
