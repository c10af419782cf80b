package ancestry

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
)

const hashSize = len(chain.Hash{})

// Span is the heights from First to Last, both included.
type Span struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// Hash is that of the span's IDList. It is zero for the open span, and for an unrecorded base span.
	Hash chain.Hash `json:"hash"`
}

// IDList holds the block IDs of a span, lowest height first. An ID is zero only in a base span, for
// a block that was lost before the span was recorded.
type IDList []chain.Hash

// Matches reports whether ids is the list that s.Hash commits to.
func (s Span) Matches(ids IDList) bool {
	return uint64(len(ids)) == s.Last-s.First+1 && ids.ComputeHash() == s.Hash
}

// ComputeHash returns the Span.Hash for l.
func (l IDList) ComputeHash() chain.Hash { return chain.ComputeHash(l.AppendEncoded(nil)) }

// AppendEncoded appends the IDs without a count.
func (l IDList) AppendEncoded(buffer []byte) []byte {
	buffer = slices.Grow(buffer, len(l)*hashSize)
	for _, id := range l {
		buffer = append(buffer, id[:]...)
	}
	return buffer
}

// DecodeIDList reverses IDList.AppendEncoded. It fails unless the result matches s.
func (s Span) DecodeIDList(data []byte) (IDList, error) {
	ids := make(IDList, len(data)/hashSize)
	for index := range ids {
		ids[index] = chain.Hash(data[index*hashSize:])
	}
	if len(data)%hashSize != 0 || !s.Matches(ids) {
		return nil, fmt.Errorf("the ID list of %d bytes for heights %d to %d does not have hash %s", len(data), s.First, s.Last, s.Hash)
	}
	return ids, nil
}
