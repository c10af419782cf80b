// Package ancestry decides whether a block is an ancestor of an accepted head.
//
// Heights are divided into spans. The execution state holds an Accumulator: one hash for each complete
// span, the block IDs of the open span, and the first block of each epoch. The IDList behind a span's hash
// is stored outside the state, and may come from any peer or disk, since the hash verifies it.
//
// An Accumulator begins at a base: the genesis, or the parent of the block that switched the chain's
// format. The spans up to the base have no hash until a block records it with a chain.SpanRecord. The base
// ends a span, so the spans on both sides of it may be short.
//
//	heights  1..L  L+1..base | base+1..2L  2L+1..3L | 3L+1..head
//	         base spans      | complete spans       | open span
//
// An Accumulator is immutable, and may be shared between goroutines.
package ancestry

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// MaxSpanLength bounds an IDList at 32 KiB. At ten blocks a second, the state then grows by 27 KB a day.
const MaxSpanLength = 1024

// GetSpanLength returns the number of heights in a full span of a chain with these parameters.
func GetSpanLength(parameters chain.Parameters) uint64 {
	return min(parameters.SnapshotInterval, MaxSpanLength)
}

// Head names an accepted block. At height 0, BlockID is the genesis hash.
type Head struct {
	Height  uint64     `json:"height"`
	BlockID chain.Hash `json:"block_id"`
	Epoch   uint32     `json:"epoch"`
}

// EpochStart is the first block of an epoch, and its parent.
type EpochStart struct {
	Head
	Parent Head `json:"parent"`
}

// Accumulator commits to the ID of every block up to its head.
type Accumulator struct {
	spanLength uint64
	base, head Head
	// baseHashes has an element for each span up to base, which is zero until it is recorded.
	baseHashes []chain.Hash
	// spanHashes has an element for each complete span above base.
	spanHashes []chain.Hash
	// openIDs has the IDs above the last complete span, newest first.
	openIDs     *idNode
	epochStarts []EpochStart
}

// idNode is an element of a list that Accumulators share, so that Append copies nothing.
type idNode struct {
	id     chain.Hash
	parent *idNode
}

// New returns an Accumulator whose base and head are base. spanLength comes from GetSpanLength.
func New(spanLength uint64, base Head) *Accumulator {
	if spanLength == 0 || spanLength > MaxSpanLength {
		panic(fmt.Sprintf("ancestry: spanLength %d must be 1 to %d", spanLength, MaxSpanLength))
	}
	a := &Accumulator{spanLength: spanLength, base: base, head: base}
	a.baseHashes = make([]chain.Hash, a.countBaseSpans())
	return a
}

func (a *Accumulator) countBaseSpans() uint64 {
	return a.base.Height/a.spanLength + min(a.base.Height%a.spanLength, 1)
}

// getOpenHeight returns the first height of the open span, which is above the head if that span is empty.
func (a *Accumulator) getOpenHeight() uint64 {
	return max(a.base.Height, a.head.Height-a.head.Height%a.spanLength) + 1
}

// GetHead returns the block whose ancestors a commits to.
func (a *Accumulator) GetHead() Head { return a.head }

// GetBase returns the argument of New.
func (a *Accumulator) GetBase() Head { return a.base }

// ListEpochStarts returns the epochs that began above the base, oldest first. The caller must not modify the result.
func (a *Accumulator) ListEpochStarts() []EpochStart { return a.epochStarts }

// Append returns the Accumulator after block, which must be a child of the head. A chain.Format0 block becomes the base.
func (a *Accumulator) Append(block *chain.Block) *Accumulator {
	if block.Height != a.head.Height+1 || block.Parent != a.head.BlockID {
		panic(fmt.Sprintf("ancestry: block %d with parent %s does not extend block %d (%s)", block.Height, block.Parent, a.head.Height, a.head.BlockID))
	}
	if block.Format == chain.Format0 {
		return New(a.spanLength, Head{block.Height, block.ID, block.Epoch})
	}
	next := *a
	next.head, next.openIDs = Head{block.Height, block.ID, block.Epoch}, &idNode{block.ID, a.openIDs}
	if block.Epoch != a.head.Epoch {
		next.epochStarts = append(slices.Clip(a.epochStarts), EpochStart{next.head, a.head})
	}
	if block.Height%a.spanLength == 0 {
		next.spanHashes, next.openIDs = append(slices.Clip(a.spanHashes), next.ListOpenIDs().ComputeHash()), nil
	}
	return &next
}

// ListOpenIDs returns the IDs above the last complete span, up to that of the head.
func (a *Accumulator) ListOpenIDs() (ids IDList) {
	for node := a.openIDs; node != nil; node = node.parent {
		ids = append(ids, node.id)
	}
	slices.Reverse(ids)
	return ids
}

// GetSpan returns the span that contains height, which must not be 0.
func (a *Accumulator) GetSpan(height uint64) Span {
	index := (height - 1) / a.spanLength
	span := Span{First: index*a.spanLength + 1, Last: (index + 1) * a.spanLength}
	if height <= a.base.Height {
		span.Last, span.Hash = min(span.Last, a.base.Height), a.baseHashes[index]
		return span
	}
	span.First = max(span.First, a.base.Height+1)
	if height < a.getOpenHeight() {
		span.Hash = a.spanHashes[index-a.base.Height/a.spanLength]
	}
	return span
}
