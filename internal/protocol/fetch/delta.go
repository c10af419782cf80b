package fetch

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
)

// The blocks of a race share most of their transfers, and take the same path within a site. So a peer
// gets the first of them whole, and the others as deltas. journal/racing-proposers.md has the measurements.

// sendCopy relays p to one peer. A whole block goes as a delta from a sibling that the same stream has carried whole.
func (f *Fetcher) sendCopy(to chain.ValidatorID, prefix message.BlockPrefix, p piece) {
	block := p.block
	if p.chunk != nil {
		f.step.SendChunk(to, prefix, block, p.chunk)
		return
	}
	// A peer that has decided the height has dropped the losers.
	for _, sibling := range f.chain.ListUndecided() {
		if sent := f.copies[sibling.ID]; sibling.Height == block.Height && sibling.ID != block.ID && sent != nil && slices.Contains(sent.wholeReceivers, to) {
			if delta := f.getDelta(block, sibling.Block); len(delta) < len(block.Bytes()) {
				f.step.SendDelta(to, prefix, block, delta)
				return
			}
		}
	}
	if copies := f.getCopies(p); !slices.Contains(copies.wholeReceivers, to) {
		copies.wholeReceivers = append(copies.wholeReceivers, to)
	}
	f.step.SendBlock(to, prefix, block)
}

func (f *Fetcher) getDelta(block, base *chain.Block) []byte {
	copies := f.getCopies(newWholePiece(block))
	if copies.deltaBase != base.ID {
		copies.deltaBase, copies.delta = base.ID, message.EncodeDelta(block, base)
	}
	return copies.delta
}
