package index

import (
	"cmp"
	"encoding/binary"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
)

const (
	// MaxRunBlocks keeps a block's ordinal within two bytes.
	MaxRunBlocks = 1 << 16
	// maxEntryGroups bounds the part of a value that a look-up decodes.
	maxEntryGroups = 128
	radixBits      = 11
)

// Run collects the transfers of consecutive blocks. It takes 42 bytes for each. Its zero value is empty.
type Run struct {
	heights Coverage
	// postings has account(32) transferIndex(31) usesNonce(1) for each sender and each receiver.
	postings, scratch []uint64
	// nonces and ordinals are indexed by transfer.
	nonces   []uint64
	ordinals []uint16
}

// Reset empties r, and keeps its memory.
func (r *Run) Reset() {
	r.heights, r.postings, r.nonces, r.ordinals = Coverage{}, r.postings[:0], r.nonces[:0], r.ordinals[:0]
}

// BeginBlock adds the next block, which may be the first of at most MaxRunBlocks.
func (r *Run) BeginBlock(block ancestry.Head) {
	r.heights.First, r.heights.Last, r.heights.Head = cmp.Or(r.heights.First, block.Height), block.Height, block
}

// AddTransfer adds a transfer of the last block.
func (r *Run) AddTransfer(payment chain.Payment, outcome chain.Outcome) {
	reference := uint64(len(r.nonces)) << 1
	r.postings = append(r.postings, uint64(payment.To)<<32|reference)
	if outcome.UsesNonce() {
		reference++
	}
	r.postings = append(r.postings, uint64(payment.From)<<32|reference)
	r.nonces, r.ordinals = append(r.nonces, payment.Nonce), append(r.ordinals, uint16(r.heights.Last-r.heights.First))
}

// sortPostings is a radix sort by account. It is stable, so each account's postings stay in the chain's order.
func (r *Run) sortPostings() {
	var allBits uint64
	for _, posting := range r.postings {
		allBits |= posting
	}
	r.scratch = slices.Grow(r.scratch[:0], len(r.postings))[:len(r.postings)]
	for shift := 32; allBits>>shift != 0; shift += radixBits {
		var offsets [1 << radixBits]uint32
		for _, posting := range r.postings {
			offsets[posting>>shift%(1<<radixBits)]++
		}
		sum := uint32(0)
		for digit, count := range offsets {
			offsets[digit], sum = sum, sum+count
		}
		for _, posting := range r.postings {
			offset := &offsets[posting>>shift%(1<<radixBits)]
			r.scratch[*offset] = posting
			*offset++
		}
		r.postings, r.scratch = r.scratch, r.postings
	}
}

type nonceUse struct{ nonce, height uint64 }

// entryWriter encodes the entries of one account after another.
type entryWriter struct {
	setEntry   func(key, value []byte) error
	key, value []byte
	err        error
}

func (w *entryWriter) finishEntry(account uint32, kind byte, number uint64) {
	if w.key = appendKey(w.key[:0], account, kind, number); w.err == nil {
		w.err = w.setEntry(w.key, w.value)
	}
	w.value = w.value[:0]
}

// writeEntries calls setEntry in the order of the keys.
func (r *Run) writeEntries(setEntry func(key, value []byte) error) error {
	r.sortPostings()
	writer := entryWriter{setEntry: setEntry}
	var heights []uint64
	var uses []nonceUse
	for index, posting := range r.postings {
		transferIndex := uint32(posting) >> 1
		height := r.heights.First + uint64(r.ordinals[transferIndex])
		if len(heights) == 0 || heights[len(heights)-1] != height {
			heights = append(heights, height)
		}
		if posting&1 != 0 {
			uses = append(uses, nonceUse{r.nonces[transferIndex], height})
		}
		if account := uint32(posting >> 32); index == len(r.postings)-1 || uint32(r.postings[index+1]>>32) != account {
			writer.writeHeights(account, heights)
			writer.writeNonces(account, uses)
			heights, uses = heights[:0], uses[:0]
		}
	}
	return writer.err
}

func (w *entryWriter) writeHeights(account uint32, heights []uint64) {
	for index := len(heights) - 1; index > 0; index-- {
		w.value = binary.AppendUvarint(w.value, heights[index]-heights[index-1])
	}
	w.finishEntry(account, heightsKind, heights[len(heights)-1])
}

func (w *entryWriter) writeNonces(account uint32, uses []nonceUse) {
	slices.SortFunc(uses, func(a, b nonceUse) int { return cmp.Compare(a.nonce, b.nonce) })
	for len(uses) > 0 {
		count, groupCount := 1, 1
		for ; count < len(uses) && uses[count].nonce == uses[count-1].nonce+1 && groupCount < maxEntryGroups; count++ {
			if uses[count].height != uses[count-1].height {
				groupCount++
			}
		}
		w.writeNonceRange(account, uses[:count])
		uses = uses[count:]
	}
}

// writeNonceRange writes one entry for uses, whose nonces are consecutive.
func (w *entryWriter) writeNonceRange(account uint32, uses []nonceUse) {
	var previousHeight, count uint64
	for index, use := range slices.Backward(uses) {
		if count++; index > 0 && uses[index-1].height == use.height {
			continue
		}
		if w.value = binary.AppendVarint(w.value, int64(use.height-previousHeight)); index > 0 || count > 1 {
			w.value = binary.AppendUvarint(w.value, count)
		}
		previousHeight, count = use.height, 0
	}
	w.finishEntry(account, noncesKind, uses[len(uses)-1].nonce)
}
