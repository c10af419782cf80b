package step

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/relay"
)

// Context is the configuration, the clock and the output of one engine.
type Context struct {
	Genesis     *chain.Genesis
	Parameters  *chain.Parameters
	Self        chain.Validator
	Random      *rand.Rand
	ClockOrigin time.Time
	// Epoch is that of the durable state.
	Epoch uint32

	Now           time.Duration
	Output        Output
	Counters      Counters
	isOutputTaken bool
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
		Decided: previous.Decided[:0], Stages: previous.Stages[:0],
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

// SendPacket queues a datagram whose body appendBody writes.
func (c *Context) SendPacket(to chain.ValidatorID, kind message.Kind, appendBody func([]byte) []byte) {
	start := len(c.payloads)
	c.payloads = appendBody(binary.BigEndian.AppendUint32(append(c.payloads, message.Version, byte(kind)), c.Epoch))
	c.Output.Datagrams = append(c.Output.Datagrams, Datagram{to, c.payloads[start:len(c.payloads):len(c.payloads)]})
}

// SendBlock queues a stream message.
func (c *Context) SendBlock(to chain.ValidatorID, duty relay.Duty, block *chain.Block) {
	prefix := binary.BigEndian.AppendUint16([]byte{message.Version, duty.Root}, uint16(duty.First))
	c.Output.Messages = append(c.Output.Messages, Message{to, binary.BigEndian.AppendUint16(prefix, uint16(duty.End)), block})
}
