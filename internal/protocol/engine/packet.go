package engine

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/relay"
)

// ReceiveDatagram takes a payload from an authenticated peer. A malformed one is counted and dropped.
func (e *Engine) ReceiveDatagram(now time.Duration, from chain.ValidatorID, payload []byte) {
	e.SetTime(now)
	reader := wire.NewReader(payload)
	if version := reader.ReadUint8(); version != message.Version {
		reader.Fail("wire version %d is not supported", version)
	}
	kind, epoch := message.Kind(reader.ReadUint8()), reader.ReadUint32()

	switch kind {
	case message.KindQuery:
		// A query from an earlier epoch is answered too, which tells its sender of this one.
		if q, heartbeats := message.ReadQuery(&reader), reader.ReadRest(); e.admitPacket(&reader, max(epoch, e.chain.GetState().Epoch)) {
			if epoch == e.chain.GetState().Epoch {
				e.peers.NotePeer(from, q.Sequence, heartbeats)
			}
			e.poller.ReceiveQuery(from, q)
		}
	case message.KindAnswer:
		a, heartbeats := message.ReadAnswer(&reader, e.scratch), reader.ReadRest()
		if e.scratch = a.Stances; e.admitPacket(&reader, epoch) {
			e.peers.NotePeer(from, a.Sequence, heartbeats)
			e.poller.ReceiveAnswer(from, &a)
		}
	case message.KindCollect, message.KindPool, message.KindBacklog:
		transfers := chain.ReadTransfers(&reader)
		if err := e.chain.GetState().CheckAccounts(transfers); err != nil {
			reader.Fail("%w", err)
		}
		if e.admitPacket(&reader, epoch) {
			e.forwarder.ReceiveTransfers(kind, transfers)
		}
	case message.KindFetch:
		if id := reader.ReadHash(); e.admitPacket(&reader, epoch) {
			e.fetcher.ServeFetch(from, id)
		}
	case message.KindChange:
		if change := chain.ReadRosterChange(&reader); e.admitPacket(&reader, epoch) {
			e.membership.ReceiveRosterChange(change)
		}
	default:
		e.step.Counters.MalformedPackets++
	}
}

// admitPacket reports whether a fully read packet is well formed and should be acted on.
func (e *Engine) admitPacket(reader *wire.Reader, epoch uint32) bool {
	if reader.Finish() != nil {
		e.step.Counters.MalformedPackets++
		return false
	}
	e.gates.NoteEpoch(epoch)
	return epoch == e.chain.GetState().Epoch && !e.gates.IsHalted()
}

// ReceiveMessage takes a stream message from an authenticated peer, and keeps payload.
func (e *Engine) ReceiveMessage(now time.Duration, from chain.ValidatorID, payload []byte) {
	e.SetTime(now)
	if len(payload) == 0 {
		return
	}
	const prefixSize = 6
	prefix := payload[:min(len(payload), prefixSize)]
	if block, err := e.decodeBlock(payload[len(prefix):]); err != nil {
		e.step.Counters.MalformedPackets++
	} else {
		e.ReceiveBlock(now, from, prefix, block)
	}
}

// ReceiveBlock is ReceiveMessage for a driver that already has the Message's two parts.
func (e *Engine) ReceiveBlock(now time.Duration, from chain.ValidatorID, prefix []byte, block *chain.Block) {
	e.SetTime(now)
	reader := wire.NewReader(prefix)
	version := reader.ReadUint8()
	duty := relay.Duty{Root: reader.ReadUint8(), First: roster.Slot(reader.ReadUint16()), End: roster.Slot(reader.ReadUint16())}
	if reader.Finish() != nil || version != message.Version {
		e.step.Counters.MalformedPackets++
	} else if block.Epoch == e.chain.GetState().Epoch && !e.gates.IsHalted() {
		e.fetcher.ReceiveBlock(from, duty, block)
	}
}

// decodeBlock skips the body of a block that the node already holds.
func (e *Engine) decodeBlock(data []byte) (*chain.Block, error) {
	_, id, err := chain.DecodeHeader(data)
	if err != nil {
		return nil, err
	}
	if block := e.chain.FindBlock(id); block != nil {
		return block, nil
	}
	return chain.DecodeBlock(data)
}
