package step

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
)

// Context is the configuration, the clock and the output of one engine.
type Context struct {
	Genesis       *chain.Genesis
	Parameters    *chain.Parameters
	Timing        Timing
	Self          chain.Validator
	Random        *rand.Rand
	ReadWallClock func() time.Time
	// Process is a random nonzero nonce that lives only in this engine's memory.
	Process uint64
	// Epoch is that of the durable state.
	Epoch uint32
	// Profiles includes the node's own. peers.View sets it.
	Profiles Profiles

	Now           time.Duration
	Output        Output
	Counters      Counters
	isOutputTaken bool
	lastStampAt   time.Duration
	// payloads backs the datagrams of Output.
	payloads []byte
}

// BeginOutput starts a new Output if the driver has seen the last one.
func (c *Context) BeginOutput() {
	if !c.isOutputTaken {
		return
	}
	previous := &c.Output
	c.Output = Output{
		Datagrams: previous.Datagrams[:0], Messages: truncate(previous.Messages), Verify: truncate(previous.Verify),
		Records: truncate(previous.Records), Executed: truncate(previous.Executed), Snapshots: truncate(previous.Snapshots),
		Assemblies: truncate(previous.Assemblies), Decided: previous.Decided[:0], Refused: previous.Refused[:0], Arrivals: previous.Arrivals[:0], Stages: previous.Stages[:0],
	}
	c.payloads, c.isOutputTaken = c.payloads[:0], false
}

// truncate empties a slice for reuse, without keeping what its elements point to alive.
func truncate[T any](slice []T) []T {
	clear(slice)
	return slice[:0]
}

// TakeOutput returns the Output for the driver.
func (c *Context) TakeOutput() *Output {
	c.isOutputTaken = true
	return &c.Output
}

// WakeAt asks for a step no later than deadline.
func (c *Context) WakeAt(deadline time.Duration) {
	c.Output.Deadline = min(c.Output.Deadline, deadline)
}

// AwaitDeadline asks for a step at deadline, unless that has passed.
func (c *Context) AwaitDeadline(deadline time.Duration) (hasPassed bool) {
	if c.Now < deadline {
		c.WakeAt(deadline)
	}
	return c.Now >= deadline
}

// RecordStage measures a stage that began at since and ends now.
func (c *Context) RecordStage(stage Stage, since time.Duration) {
	c.Output.Stages = append(c.Output.Stages, StageTime{stage, c.Now - since})
}

// SendPacket queues a datagram. appendBody gets the buffer and the room that is left in the datagram.
func (c *Context) SendPacket(to chain.ValidatorID, kind message.Kind, appendBody func(buffer []byte, maxSize int) []byte) {
	start := len(c.payloads)
	c.payloads = appendBody(message.AppendHeader(c.payloads, kind, c.Epoch), message.MaxDatagramSize-message.HeaderSize)
	if size := len(c.payloads) - start; size > message.MaxDatagramSize {
		panic(fmt.Sprintf("engine: a datagram of kind %d has %d bytes, over the limit of %d", kind, size, message.MaxDatagramSize))
	}
	c.Output.Datagrams = append(c.Output.Datagrams, Datagram{to, c.payloads[start:len(c.payloads):len(c.payloads)]})
}

// SendLargePacket is SendPacket on the stream to the peer, where a datagram's size limit does not apply.
func (c *Context) SendLargePacket(to chain.ValidatorID, kind message.Kind, appendBody func(buffer []byte, maxSize int) []byte) {
	c.Output.Messages = append(c.Output.Messages, Message{To: to, Prefix: appendBody(message.AppendHeader(nil, kind, c.Epoch), math.MaxInt)})
}

// SendBlock queues a stream message.
func (c *Context) SendBlock(to chain.ValidatorID, prefix message.BlockPrefix, block *chain.Block) {
	c.Output.Messages = append(c.Output.Messages, Message{To: to, Prefix: prefix.AppendEncoded(nil), Block: block})
}

// SendDelta is SendBlock for a block that travels as delta.
func (c *Context) SendDelta(to chain.ValidatorID, prefix message.BlockPrefix, block *chain.Block, delta []byte) {
	c.Output.Messages = append(c.Output.Messages, Message{To: to, Prefix: prefix.AppendEncoded(nil), Block: block, Delta: delta})
}

// SendChunk is SendBlock for one chunk. block is nil unless the node has made the chunk from it.
func (c *Context) SendChunk(to chain.ValidatorID, prefix message.BlockPrefix, block *chain.Block, chunk *message.Chunk) {
	c.Output.Messages = append(c.Output.Messages, Message{To: to, Prefix: prefix.EncodeWithChunk(chunk), Block: block, Chunk: chunk.Data})
}

// NewStamp returns an ID that is unique to this process and from which GetStampTime recovers the
// current time. An answer or acknowledgement that echoes it thus measures its own round trip.
func (c *Context) NewStamp() uint64 {
	c.lastStampAt = max(c.lastStampAt+1, c.Now)
	return c.Process + uint64(c.lastStampAt)
}

// GetStampTime returns when NewStamp returned stamp, or false if it is an earlier process's.
func (c *Context) GetStampTime(stamp uint64) (at time.Duration, isOwn bool) {
	at = time.Duration(stamp - c.Process)
	return at, at > 0 && at <= c.lastStampAt
}
