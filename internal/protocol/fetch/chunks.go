package fetch

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
)

const (
	// maxPartialBlocks caps the blocks of which the node holds chunks. Past it, the oldest is dropped.
	maxPartialBlocks = 16
	// partialLifetime is how long chunks are kept after the last one of their block arrived.
	partialLifetime = 2 * time.Second
)

// partialBlock is the chunks of a block that the node lacks.
type partialBlock struct {
	message.Assembly
	height   uint64
	parentID chain.Hash
	proposer chain.ValidatorID
	held     message.ChunkSet
	// source sent the latest chunk, at updatedAt.
	source               chain.ValidatorID
	startedAt, updatedAt time.Duration
}

// isComplete reports whether the driver is decoding the block.
func (p *partialBlock) isComplete() bool { return p.held.Count() == len(p.Parts) }

func (f *Fetcher) findPartial(id chain.Hash) *partialBlock {
	if index := slices.IndexFunc(f.partials, func(partial *partialBlock) bool { return partial.BlockID == id }); index >= 0 {
		return f.partials[index]
	}
	return nil
}

// ReceiveChunk acknowledges and relays a peer's chunk. After a block's last one, it asks the driver to decode the block.
func (f *Fetcher) ReceiveChunk(from chain.ValidatorID, prefix message.BlockPrefix, chunk *message.Chunk) {
	if f.relayPiece(from, prefix, piece{header: &chunk.Header, id: chunk.BlockID, chunk: chunk}) {
		f.holdChunk(from, chunk)
	}
}

func (f *Fetcher) holdChunk(from chain.ValidatorID, chunk *message.Chunk) {
	height, rootHeight, count := chunk.Header.Height, f.chain.GetRoot().Height, message.CountChunks(chunk.BlockSize)
	if height <= rootHeight || height > rootHeight+2*f.step.Parameters.Depth || f.chain.FindNode(chunk.BlockID) != nil {
		return
	}
	partial := f.findPartial(chunk.BlockID)
	if partial == nil {
		partial = &partialBlock{
			Assembly: message.Assembly{BlockID: chunk.BlockID, Parts: make([][]byte, count)},
			height:   height, parentID: chunk.Header.Parent, proposer: chunk.Header.Proposer, startedAt: f.step.Now,
		}
		f.partials = append(slices.Delete(f.partials, 0, max(0, len(f.partials)+1-maxPartialBlocks)), partial)
	}
	if len(partial.Parts) != count || partial.held.Contains(chunk.Index) {
		return
	}
	partial.Parts[chunk.Index], partial.source, partial.updatedAt = chunk.Data, from, f.step.Now
	if partial.held |= 1 << chunk.Index; partial.isComplete() {
		f.step.Output.Assemblies = append(f.step.Output.Assemblies, partial.Assembly)
	}
}

// ConfirmAssembled takes the block of an Output.Assemblies entry, or nil if its chunks form none. The block is then
// missing, since nothing shows who damaged it. It returns the sender of the last chunk, or 0 if the chunks have expired.
func (f *Fetcher) ConfirmAssembled(id chain.Hash, block *chain.Block) (source chain.ValidatorID) {
	partial := f.findPartial(id)
	if partial == nil {
		return 0
	}
	f.partials = slices.DeleteFunc(f.partials, func(other *partialBlock) bool { return other == partial })
	if block != nil {
		f.holdBlock(partial.source, block)
	}
	return partial.source
}

func (f *Fetcher) expirePartials() {
	f.partials = slices.DeleteFunc(f.partials, func(partial *partialBlock) bool {
		return partial.height <= f.chain.GetRoot().Height || f.step.Now-partial.updatedAt > partialLifetime || f.chain.FindNode(partial.BlockID) != nil
	})
}
