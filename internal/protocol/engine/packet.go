package engine

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/message"
)

// ReceiveDatagram takes a payload from an authenticated peer. A malformed one is counted and dropped.
func (e *Engine) ReceiveDatagram(now time.Duration, from chain.ValidatorID, payload []byte) {
	e.setTime(now)
	reader := wire.NewReader(payload)
	switch kind, epoch := message.ReadHeader(&reader); kind {
	case message.KindQuery:
		e.receiveQuery(from, epoch, &reader, payload)
	case message.KindAnswer:
		e.receiveAnswer(from, epoch, &reader, payload)
	case message.KindReceiptRequest:
		if stamp := reader.ReadUint64(); e.admitPacket(&reader, epoch) {
			e.step.SendPacket(from, message.KindReceiptReply, message.ReceiptReply{Stamp: stamp, Receipt: e.peers.GetReceipt(from)}.AppendEncoded)
		}
	case message.KindReceiptReply:
		if reply := message.ReadReceiptReply(&reader); e.admitPacket(&reader, epoch) {
			e.receiveReceipt(from, reply)
		}
	case message.KindBackers:
		if backers := message.ReadBackers(&reader); e.admitPacket(&reader, epoch) {
			e.aggregator.ReceiveBackers(from, &backers)
		}
	case message.KindTransfers:
		batch := message.ReadTransfers(&reader)
		if err := e.chain.GetState().CheckAccounts(batch.Transfers); err != nil {
			reader.Fail("%w", err)
		}
		if e.admitPacket(&reader, epoch) {
			e.forwarder.ReceiveTransfers(from, &batch)
		}
	case message.KindVerdictRequest:
		request := message.ReadVerdictRequest(&reader)
		if err := e.chain.GetState().CheckAccounts(request.Transfers); err != nil {
			reader.Fail("%w", err)
		}
		if e.admitPacket(&reader, epoch) {
			e.verifier.ReceiveRequest(from, &request)
		}
	case message.KindVerdictReply:
		if reply := message.ReadVerdictReply(&reader); e.admitPacket(&reader, epoch) {
			e.verifier.ReceiveReply(from, reply)
		}
	case message.KindForgery:
		if claim := message.ReadForgery(&reader); e.admitPacket(&reader, epoch) {
			e.verifier.ReceiveForgery(claim)
		}
	case message.KindOffer:
		if offer := message.ReadOffer(&reader); e.admitPacket(&reader, epoch) {
			e.proposer.ReceiveOffer(from, offer)
		}
	case message.KindAck:
		if ack := message.ReadAck(&reader); e.admitPacket(&reader, epoch) {
			e.receiveAck(from, ack)
		}
	case message.KindFetch:
		if request := message.ReadFetchRequest(&reader); e.admitPacket(&reader, epoch) {
			e.fetcher.ServeFetch(from, request)
		}
	case message.KindDamage:
		if e.admitPacket(&reader, epoch) {
			e.fetcher.NoteDamage(from)
		}
	case message.KindChange:
		if change := chain.ReadRosterChange(&reader); e.admitPacket(&reader, epoch) {
			e.membership.ReceiveChange(change)
		}
	case message.KindEarlyJoin:
		if change := chain.ReadRosterChange(&reader); e.admitPacket(&reader, epoch) {
			e.membership.ReceiveEarlyJoin(from, change)
		}
	default:
		e.step.Counters.MalformedPackets++
	}
}

// receiveQuery also answers a query from an earlier epoch, which tells its sender of this one.
func (e *Engine) receiveQuery(from chain.ValidatorID, epoch uint32, reader *wire.Reader, payload []byte) {
	e.query.Read(reader)
	heartbeats, _, usesProofs := message.SplitProof(reader.ReadRest())
	if reader.Finish() == nil && epoch > e.step.Epoch {
		if !usesProofs {
			e.gates.NoteEpoch(from, epoch)
		} else if !e.gates.IsHalted() {
			e.poller.RequestEpochProof(from)
		}
	}
	if !e.admitPacket(reader, max(epoch, e.step.Epoch)) {
		return
	}
	if epoch == e.step.Epoch {
		e.query.ExpectedProof = message.ReceiptProof
		e.peers.MergeHeartbeats(heartbeats)
		e.noteSequence(from, e.query.Sequence, payload)
		e.gates.NoteQuery(from, &e.query)
	} else {
		e.query.ExpectedProof, e.query.Branch.VoteStates = message.EpochProof, e.query.Branch.VoteStates[:0]
	}
	if !usesProofs {
		e.query.ExpectedProof = message.NoProof
	}
	e.poller.ReceiveQuery(from, &e.query)
	e.verifier.AnswerQuery(from)
}

// receiveAnswer believes only what the answer's proof shows of a later epoch or of lost votes. An answer
// without one, as from release 4, is believed until its sender retracts it.
func (e *Engine) receiveAnswer(from chain.ValidatorID, epoch uint32, reader *wire.Reader, payload []byte) {
	e.answer.Read(reader)
	heartbeats, proof, hasProof := message.SplitProof(reader.ReadRest())
	if askedAt, isOwn := e.step.GetStampTime(e.answer.Round); isOwn && epoch == e.step.Epoch {
		e.gates.RetractEpoch(from, askedAt)
	}
	if reader.Finish() == nil && epoch > e.step.Epoch && (!hasProof || message.ReadProvenEpoch(proof) >= epoch) {
		e.gates.NoteEpoch(from, epoch)
	}
	if !e.admitPacket(reader, epoch) {
		return
	}
	if hasProof {
		if len(proof) != len(message.Receipt{}) {
			return // It answers a query that this node sent in an earlier epoch.
		}
		e.answer.HeardSequence = e.readProvenSequence(message.NewReceipt(proof))
	}
	e.peers.MergeHeartbeats(heartbeats)
	e.noteSequence(from, e.answer.Sequence, payload)
	e.poller.ReceiveAnswer(from, &e.answer)
	e.requestReceipt(from)
}

// admitPacket reports whether a fully read packet is well formed and should be acted on.
func (e *Engine) admitPacket(reader *wire.Reader, epoch uint32) bool {
	if reader.Finish() != nil {
		e.step.Counters.MalformedPackets++
		return false
	}
	// Peers in an epoch that a recovery has ended may offer blocks that it dropped.
	_, networkEpoch := e.gates.GetNetworkHead()
	return epoch == e.step.Epoch && epoch >= networkEpoch && !e.gates.IsHalted()
}

func (e *Engine) receiveAck(from chain.ValidatorID, ack message.Ack) {
	if sentAt, isOwn := e.step.GetStampTime(ack.Stamp); isOwn {
		e.peers.NotePeerAck(from, sentAt)
		e.fetcher.NoteAck(ack)
		e.forwarder.NoteAck(ack)
		e.proposer.NoteAck(ack)
	}
}

// ReceiveMessage takes a stream message from an authenticated peer, and keeps payload.
func (e *Engine) ReceiveMessage(now time.Duration, from chain.ValidatorID, payload []byte) {
	e.setTime(now)
	if len(payload) == 0 {
		return
	}
	if !message.IsBlock(payload) {
		e.ReceiveDatagram(now, from, payload)
		return
	}
	if message.IsChunk(payload) {
		prefix, data := message.SplitChunkMessage(payload)
		e.ReceiveChunk(now, from, prefix, data)
		return
	}
	prefix := payload[:min(len(payload), message.BlockPrefixSize)]
	if block, err := e.decodeBlock(payload[len(prefix):]); err != nil {
		e.step.Counters.MalformedPackets++
		e.undecodable = undecodableBlock{from, now, err}
	} else if block != nil {
		e.ReceiveBlock(now, from, prefix, block)
	}
}

// ReceiveBlock is ReceiveMessage for a driver that already has the Message's two parts.
func (e *Engine) ReceiveBlock(now time.Duration, from chain.ValidatorID, encodedPrefix []byte, block *chain.Block) {
	e.setTime(now)
	if prefix, isAdmitted := e.admitPrefix(encodedPrefix, block.Epoch); isAdmitted {
		e.fetcher.ReceiveBlock(from, prefix, block)
		if block.Flags.Has(chain.FlagNotice) && len(block.Transfers) > 0 && block.Successor == e.step.Self.ID {
			// The sender's build obeys even invalid evidence, and would then drop this node's blocks instead of relaying them.
			e.peers.AvoidMinorBuild(block.Proposer)
		}
		if block.Flags.Has(chain.FlagNotice) && e.chain.GetState().CheckAccounts(block.Transfers) == nil && e.forwarder.VerifyNotice(block) {
			e.proposer.ReceiveNotice(&block.Header)
		}
	}
}

// admitPrefix is admitPacket for a block or a chunk.
func (e *Engine) admitPrefix(encoded []byte, epoch uint32) (prefix message.BlockPrefix, isAdmitted bool) {
	reader := wire.NewReader(encoded)
	prefix = message.ReadBlockPrefix(&reader)
	if isAdmitted = e.admitPacket(&reader, epoch); e.gates.AwaitsFreshAnswer() {
		// The message may have waited out a pause in the socket. Its sender reassigns what is not acknowledged.
		prefix = message.BlockPrefix{}
	}
	return prefix, isAdmitted
}

// decodeBlock skips the body of a block that the node already holds. It returns nil for a delta whose base
// was lost, and so is lost too.
func (e *Engine) decodeBlock(data []byte) (*chain.Block, error) {
	if message.IsDelta(data) {
		return message.DecodeDelta(data, e.chain.FindBlock)
	}
	_, id, err := chain.DecodeHeader(data)
	if err != nil {
		return nil, err
	}
	if block := e.chain.FindBlock(id); block != nil {
		return block, nil
	}
	return chain.DecodeBlock(data)
}
