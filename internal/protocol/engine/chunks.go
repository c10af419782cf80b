package engine

import (
	"errors"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
)

// ReceiveChunk is ReceiveMessage for a driver that already has the Prefix and the Chunk of a Message.
func (e *Engine) ReceiveChunk(now time.Duration, from chain.ValidatorID, encodedPrefix, data []byte) {
	e.setTime(now)
	end := min(len(encodedPrefix), message.BlockPrefixSize)
	chunk, err := message.DecodeChunk(encodedPrefix[end:], data)
	if errors.Is(err, message.ErrDamagedChunk) { // The chunk stays missing, and is fetched.
		e.fetcher.ReportDamage(from)
	} else if err != nil {
		e.step.Counters.MalformedPackets++
	} else if prefix, isAdmitted := e.admitPrefix(encodedPrefix[:end], chunk.Header.Epoch); isAdmitted {
		e.fetcher.ReceiveChunk(from, prefix, chunk)
	}
}

// ConfirmAssembled reports the results of DecodeBlock for the entry of Output.Assemblies with blockID.
func (e *Engine) ConfirmAssembled(now time.Duration, blockID chain.Hash, block *chain.Block, err error) {
	e.setTime(now)
	if e.gates.IsHalted() || err != nil || block.Epoch != e.step.Epoch {
		block = nil
	}
	if source := e.fetcher.ConfirmAssembled(blockID, block); err != nil {
		e.step.Counters.MalformedPackets++
		e.undecodable = undecodableBlock{source, now, err}
	}
}
