package fetch

import (
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/relay"
)

// piece is what one message of the relay carries: chunk or, if that is nil, block.
type piece struct {
	header *chain.Header
	id     chain.Hash
	// block is nil in a chunk that a peer has sent.
	block *chain.Block
	chunk *message.Chunk
}

func newWholePiece(block *chain.Block) piece {
	return piece{header: &block.Header, id: block.ID, block: block}
}

// splitBlock returns the pieces in which the node publishes block. Rivals in a race stay whole, since they travel as deltas.
func (f *Fetcher) splitBlock(block *chain.Block) (pieces []piece) {
	count := message.CountChunks(len(block.Bytes()))
	if count == 1 || f.damagesChunks() || f.step.Parameters.Proposers > 1 && !block.Flags.Has(chain.FlagOwned) {
		return []piece{newWholePiece(block)}
	}
	for index := range count {
		pieces = append(pieces, piece{&block.Header, block.ID, block, message.NewChunk(block, index)})
	}
	return pieces
}

// getIndex returns the index of the chunk, or -1 for a whole block.
func (p piece) getIndex() int {
	if p.chunk == nil {
		return -1
	}
	return p.chunk.Index
}

// getTreeBytes returns how much of the block the tree of p carries.
func (p piece) getTreeBytes() int {
	if p.chunk == nil {
		return len(p.block.Bytes())
	}
	return p.chunk.BlockSize / min(message.CountChunks(p.chunk.BlockSize), relay.TreeCount)
}

func (f *Fetcher) getRoute(p piece) relay.Route {
	route := relay.Route{Tree: max(p.getIndex(), 0) % relay.TreeCount, IsChunk: p.chunk != nil, Origin: chain.MaxRosterSize}
	if slot, isMember := f.peers.GetRoster().FindSlot(p.header.Proposer); isMember {
		route.Origin = slot
	}
	return route
}

// isNewPiece reports whether p is of an undecided height, and the node holds neither it nor its block.
func (f *Fetcher) isNewPiece(p piece) bool {
	partial := f.findPartial(p.id)
	isHeld := f.chain.FindNode(p.id) != nil || p.chunk != nil && partial != nil && partial.held.Contains(p.chunk.Index)
	return p.header.Height > f.chain.GetRoot().Height && !isHeld
}
