package engine

import (
	"encoding/binary"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/snow"
)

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
const wireVersion = 2

type packetKind uint8

const (
	queryPacket packetKind = iota + 1
	answerPacket
	collectPacket // From an entry validator to a collector.
	poolPacket    // To a proposer.
	backlogPacket // To a proposer, at a lower priority.
	fetchPacket
	changePacket
)

const (
	packetHeaderSize     = 6
	transfersPerDatagram = (MaxDatagramSize - packetHeaderSize - 4) / chain.TransferSize
	// maxStanceBytes leaves room for about 20 heights, and a quarter of the datagram for heartbeats.
	maxStanceBytes = 920
)

type query struct {
	round      uint64
	sequence   uint64
	fromHeight uint64
	// awaited asks the peer to hold its answer, briefly, until it has come this far.
	awaited progress
}

type answer struct {
	round    uint64
	heldTime time.Duration
	// sequence is the sender's; heardSequence is the highest that it has heard from the asker.
	sequence, heardSequence uint64
	report
	// stances follow the sender's preferred chain. The first is about the children of parent,
	// which are at fromHeight, and each further one about the children of the previous Preferred.
	fromHeight uint64
	parent     chain.Hash
	stances    []snow.Stance
}

// report is what an answer says about its sender's progress.
type report struct {
	acceptedHeight uint64
	// greatestHeight is the greatest height at which the sender has locked or accepted, on any branch.
	greatestHeight uint64
	// diskChecked says that the sender has confirmed with its peers that its disk is not an old copy.
	diskChecked bool
}

func appendUint64s(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func (q query) appendEncoded(buffer []byte) []byte {
	return appendUint64s(buffer, q.round, q.sequence, q.fromHeight, q.awaited.votedHeight, q.awaited.lockedHeight)
}

func readQuery(reader *wire.Reader) query {
	return query{reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint64(), progress{reader.ReadUint64(), reader.ReadUint64()}}
}

// appendEncoded writes the lowest heights first and leaves out those that do not fit.
func (a *answer) appendEncoded(buffer []byte) []byte {
	buffer = append(appendUint64s(buffer, a.round, uint64(a.heldTime), a.sequence, a.heardSequence, a.acceptedHeight, a.greatestHeight), 0)
	if a.diskChecked {
		buffer[len(buffer)-1] = 1
	}
	buffer = append(append(appendUint64s(buffer, a.fromHeight), a.parent[:]...), 0)
	countIndex := len(buffer) - 1
	for i := 0; i < len(a.stances) && len(buffer)-countIndex+snow.MaxStanceSize <= maxStanceBytes; i++ {
		buffer = a.stances[i].AppendEncoded(buffer)
		buffer[countIndex]++
	}
	return buffer
}

// readAnswer decodes the stances into scratch.
func readAnswer(reader *wire.Reader, scratch []snow.Stance) answer {
	a := answer{
		round: reader.ReadUint64(), heldTime: time.Duration(reader.ReadUint64()),
		sequence: reader.ReadUint64(), heardSequence: reader.ReadUint64(),
		report:     report{reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint8() != 0},
		fromHeight: reader.ReadUint64(), parent: reader.ReadHash(), stances: scratch[:0],
	}
	for range reader.ReadUint8() {
		a.stances = append(a.stances, snow.ReadStance(reader))
	}
	return a
}

// sendPacket queues a datagram whose body appendBody writes. Queries and answers are filled up with
// heartbeats, unless those may predate a pause and so would revive peers that are still behind.
func (e *Engine) sendPacket(to chain.ValidatorID, kind packetKind, appendBody func([]byte) []byte) {
	start := len(e.payloads)
	e.payloads = appendBody(binary.BigEndian.AppendUint32(append(e.payloads, wireVersion, byte(kind)), e.state.Epoch))
	if (kind == queryPacket || kind == answerPacket) && !e.readiness.awaitsNews {
		e.payloads = e.peers.table.AppendSegment(e.payloads, MaxDatagramSize-(len(e.payloads)-start))
	}
	e.output.Datagrams = append(e.output.Datagrams, Datagram{to, e.payloads[start:len(e.payloads):len(e.payloads)]})
}

// ReceiveDatagram takes a payload from an authenticated peer. A malformed one is counted and dropped.
func (e *Engine) ReceiveDatagram(now time.Duration, from chain.ValidatorID, payload []byte) {
	e.setTime(now)
	reader := wire.NewReader(payload)
	if version := reader.ReadUint8(); version != wireVersion {
		reader.Fail("wire version %d is not supported", version)
	}
	kind, epoch := packetKind(reader.ReadUint8()), reader.ReadUint32()

	switch kind {
	case queryPacket:
		// A query from an earlier epoch is answered too, which tells its sender of this one.
		if q, heartbeats := readQuery(&reader), reader.ReadRest(); e.admitPacket(&reader, max(epoch, e.state.Epoch)) {
			if epoch == e.state.Epoch {
				e.notePeer(from, q.sequence, heartbeats)
			}
			e.receiveQuery(from, q)
		}
	case answerPacket:
		a, heartbeats := readAnswer(&reader, e.poller.scratch), reader.ReadRest()
		if e.poller.scratch = a.stances; e.admitPacket(&reader, epoch) {
			e.notePeer(from, a.sequence, heartbeats)
			e.receiveAnswer(from, &a)
		}
	case collectPacket, poolPacket, backlogPacket:
		transfers := chain.ReadTransfers(&reader)
		if err := e.state.CheckAccounts(transfers); err != nil {
			reader.Fail("%w", err)
		}
		if e.admitPacket(&reader, epoch) {
			e.receiveTransfers(kind, transfers)
		}
	case fetchPacket:
		if id := reader.ReadHash(); e.admitPacket(&reader, epoch) {
			e.serveFetch(from, id)
		}
	case changePacket:
		if change := chain.ReadRosterChange(&reader); e.admitPacket(&reader, epoch) {
			e.receiveRosterChange(change)
		}
	default:
		e.counters.MalformedPackets++
	}
}

// admitPacket reports whether a fully read packet is well formed and should be acted on.
func (e *Engine) admitPacket(reader *wire.Reader, epoch uint32) bool {
	if reader.Finish() != nil {
		e.counters.MalformedPackets++
		return false
	}
	e.readiness.networkEpoch = max(e.readiness.networkEpoch, epoch)
	return epoch == e.state.Epoch && !e.isHalted()
}

func (e *Engine) sendBlock(to chain.ValidatorID, duty relay.Duty, block *chain.Block) {
	prefix := binary.BigEndian.AppendUint16([]byte{wireVersion, duty.Root}, uint16(duty.First))
	e.output.Messages = append(e.output.Messages, Message{to, binary.BigEndian.AppendUint16(prefix, uint16(duty.End)), block})
}

// ReceiveMessage takes a stream message from an authenticated peer, and keeps payload.
func (e *Engine) ReceiveMessage(now time.Duration, from chain.ValidatorID, payload []byte) {
	e.setTime(now)
	if len(payload) == 0 {
		return
	}
	const prefixSize = 6
	prefix := payload[:min(len(payload), prefixSize)]
	if block, err := e.decodeBlock(payload[len(prefix):]); err != nil {
		e.counters.MalformedPackets++
	} else {
		e.ReceiveBlock(now, from, prefix, block)
	}
}

// ReceiveBlock is ReceiveMessage for a driver that already has the Message's two parts.
func (e *Engine) ReceiveBlock(now time.Duration, from chain.ValidatorID, prefix []byte, block *chain.Block) {
	e.setTime(now)
	reader := wire.NewReader(prefix)
	version := reader.ReadUint8()
	duty := relay.Duty{Root: reader.ReadUint8(), First: roster.Slot(reader.ReadUint16()), End: roster.Slot(reader.ReadUint16())}
	if reader.Finish() != nil || version != wireVersion {
		e.counters.MalformedPackets++
	} else if block.Epoch == e.state.Epoch && !e.isHalted() {
		e.receiveBlock(from, duty, block)
	}
}

// decodeBlock skips the body of a block that the node already holds.
func (e *Engine) decodeBlock(data []byte) (*chain.Block, error) {
	_, id, err := chain.DecodeHeader(data)
	if err != nil {
		return nil, err
	}
	if block := e.tree.findBlock(id); block != nil {
		return block, nil
	}
	return chain.DecodeBlock(data)
}
