// Package message encodes what engines send to each other. Integers are big-endian, and decoders
// accept any input. A datagram is version(1) kind(1) epoch(4), followed by:
//
//	query      round(8) sequence(8) fromHeight(8) awaitedEvent(1) awaitedHeight(8) maxHoldMs(2) branch heartbeats proof
//	answer     round(8) heldNanoseconds(8) sequence(8) heardSequence(8) acceptedHeight(8)
//	           greatestHeight(8) diskChecked(1) branch heartbeats proof
//	transfers  stamp(8) omittedBy(8) firstHop(1) count(4) transfer... ageMs(2)...
//	offer      stamp(8) process(8) tipHeight(8) roundTripNanoseconds(8)
//	ack        stamp(8) nextHeight(8) recentRoom(2) overdueRoom(2) needsVerdicts(1) count(4) refusedIndex(2)...
//	fetch      blockID(32) heldChunks(4)
//	damage     nothing
//	change     rosterChange, and likewise an early join
//	backers    hop(1) height(8) parent(32) kind(1) ballot(4) child(32) set
//	receipt    stamp(8) in a request, and stamp(8) receipt(30) in its reply
//	verdict    stamp(8) build(8) count(4) transfer... in a request, and stamp(8) machine(8) tag(16) in its reply
//	forgery    blockID(32) index(4)
//	proof      bytes, then half of their count(1). It is empty in a query, and absent from the packets of release 4
//	branch     count(1), and unless that is 0: fromHeight(8) parent(32) vote state... then three sets for each vote state
//
// A stream message is a BlockPrefix and its block, a delta or a Chunk, or a transfers packet of any size. An empty message is ignored.
package message

import (
	"encoding/binary"
	"time"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/relay"
)

const (
	// Version is the first byte of every datagram and stream message.
	Version = 3
	// MaxDatagramSize bounds a datagram, leaving 64 of 1,400 bytes to the transport.
	MaxDatagramSize = 1336
	// HeaderSize is the length of what AppendHeader appends.
	HeaderSize = 6
	// BlockPrefixSize is the encoded length of a BlockPrefix.
	BlockPrefixSize = 16
)

// Kind is the second byte of a datagram or stream message.
type Kind uint8

// The kinds of packets. KindBlock and KindChunk are only for streams.
const (
	KindQuery Kind = iota + 1
	KindAnswer
	KindTransfers
	KindOffer
	KindAck
	KindFetch
	KindChange
	KindBlock
	KindBackers
	KindReceiptRequest
	KindReceiptReply
	KindVerdictRequest
	KindVerdictReply
	KindForgery
	KindChunk
	KindDamage
	KindEarlyJoin
)

// IsBlock reports whether a stream message begins with a BlockPrefix. Any other is read like a datagram.
func IsBlock(payload []byte) bool {
	return IsChunk(payload) || len(payload) > 1 && Kind(payload[1]) == KindBlock
}

// IsChunk reports whether a stream message is a BlockPrefix and a Chunk.
func IsChunk(payload []byte) bool { return len(payload) > 1 && Kind(payload[1]) == KindChunk }

// AppendHeader begins a datagram.
func AppendHeader(buffer []byte, kind Kind, epoch uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, Version, byte(kind)), epoch)
}

// ReadHeader reads what AppendHeader wrote.
func ReadHeader(reader *wire.Reader) (kind Kind, epoch uint32) {
	readVersion(reader)
	return Kind(reader.ReadUint8()), reader.ReadUint32()
}

func readVersion(reader *wire.Reader) {
	if version := reader.ReadUint8(); version != Version {
		reader.Fail("wire version %d is not supported, expected %d", version, Version)
	}
}

func appendUint64s(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// BlockPrefix says what the receiver of a block must do with it.
type BlockPrefix struct {
	Assignment relay.Assignment
	// Stamp, unless it is 0, asks for an Ack.
	Stamp uint64
}

// AppendEncoded appends version(1) kind(1) root(1) first(2) end(2) coversMachine(1) stamp(8).
func (p BlockPrefix) AppendEncoded(buffer []byte) []byte { return p.appendFields(buffer, KindBlock) }

// EncodeWithChunk returns the same fields, then the descriptor of chunk.
func (p BlockPrefix) EncodeWithChunk(chunk *Chunk) []byte {
	return append(p.appendFields(make([]byte, 0, BlockPrefixSize+len(chunk.Descriptor)), KindChunk), chunk.Descriptor...)
}

func (p BlockPrefix) appendFields(buffer []byte, kind Kind) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer, Version, byte(kind), p.Assignment.Root), uint16(p.Assignment.First))
	return appendUint64s(appendBool(binary.BigEndian.AppendUint16(buffer, uint16(p.Assignment.End)), p.Assignment.CoversMachine), p.Stamp)
}

// ReadBlockPrefix reads what BlockPrefix.AppendEncoded wrote.
func ReadBlockPrefix(reader *wire.Reader) BlockPrefix {
	readVersion(reader)
	if kind := Kind(reader.ReadUint8()); kind != KindBlock && kind != KindChunk {
		reader.Fail("message kind %d is not a block", kind)
	}
	assignment := relay.Assignment{
		Root: reader.ReadUint8(), First: roster.Slot(reader.ReadUint16()), End: roster.Slot(reader.ReadUint16()), CoversMachine: reader.ReadUint8() != 0,
	}
	return BlockPrefix{assignment, reader.ReadUint64()}
}

// Ack acknowledges a block, an Offer or Transfers.
type Ack struct {
	Stamp uint64
	// NextHeight is set by a proposer: the height of the block that will hold the acknowledged transfers.
	NextHeight uint64
	// RecentRoom and OverdueRoom are set by a proposer, to at least 1: how many more transfers of each age it asks for.
	RecentRoom, OverdueRoom uint16
	// NeedsVerdicts is set by a proposer that gets more transfers without verdicts than the signature budget covers.
	NeedsVerdicts bool
	// Refused lists the indexes, in rising order, of the transfers that the receiver has no room for.
	// For a block, any entry refuses its assignment.
	Refused []uint16
}

// AppendEncoded appends the packet's body.
func (a Ack) AppendEncoded(buffer []byte, _ int) []byte {
	buffer = binary.BigEndian.AppendUint16(appendUint64s(buffer, a.Stamp, a.NextHeight), a.RecentRoom)
	buffer = binary.BigEndian.AppendUint32(appendBool(binary.BigEndian.AppendUint16(buffer, a.OverdueRoom), a.NeedsVerdicts), uint32(len(a.Refused)))
	for _, index := range a.Refused {
		buffer = binary.BigEndian.AppendUint16(buffer, index)
	}
	return buffer
}

// ReadAck reads what Ack.AppendEncoded wrote.
func ReadAck(reader *wire.Reader) Ack {
	ack := Ack{Stamp: reader.ReadUint64(), NextHeight: reader.ReadUint64(), RecentRoom: reader.ReadUint16(), OverdueRoom: reader.ReadUint16()}
	ack.NeedsVerdicts = reader.ReadUint8() != 0
	for range reader.ReadCount(2) {
		ack.Refused = append(ack.Refused, reader.ReadUint16())
	}
	return ack
}

// Offer tells the proposer that the sender's process is ready to succeed it.
type Offer struct {
	Stamp, Process, TipHeight uint64
	// RoundTrip is the sender's usual one, which is least in the central site.
	RoundTrip time.Duration
}

// AppendEncoded appends the packet's body.
func (o Offer) AppendEncoded(buffer []byte, _ int) []byte {
	return appendUint64s(buffer, o.Stamp, o.Process, o.TipHeight, uint64(o.RoundTrip))
}

// ReadOffer reads what Offer.AppendEncoded wrote.
func ReadOffer(reader *wire.Reader) Offer {
	return Offer{reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint64(), time.Duration(reader.ReadUint64())}
}
