package message

import (
	"bytes"

	"rowena.example/snownet/internal/chain"
)

// ProofKind says what the answer to a Query must prove.
type ProofKind uint8

const (
	// NoProof is for an asker of release 4 or earlier, which would read a proof as heartbeats.
	NoProof ProofKind = iota
	// ReceiptProof is the Receipt behind Answer.HeardSequence.
	ReceiptProof
	// EpochProof is the result of EncodeEpochProof, for an asker in an earlier epoch.
	EpochProof
)

// AppendProof ends a query or an answer. Heartbeats have an even size, and the result adds an odd one. So it can be
// detected, and earlier releases ignore that of an empty proof. proof must have an even size of at most 510 bytes.
func AppendProof(buffer, proof []byte) []byte {
	return append(append(buffer, proof...), byte(len(proof)/2))
}

// SplitProof splits the bytes that follow a query's or an answer's branch. hasProof is true for an empty proof too.
func SplitProof(rest []byte) (heartbeats, proof []byte, hasProof bool) {
	if len(rest)%2 == 0 {
		return rest, nil, false
	}
	end := len(rest) - 1
	start := max(0, end-2*int(rest[end]))
	return rest[:start], rest[start:end], true
}

// EncodeEpochProof returns the ID and the header of a decided block, padded to an even size.
func EncodeEpochProof(id chain.Hash, header *chain.Header) []byte {
	proof := header.AppendEncoded(id[:])
	return append(proof, make([]byte, len(proof)%2)...)
}

// ReadProvenEpoch returns the epoch of the header in proof, or 0 unless that header has the ID in proof. The hash
// shows that the header is as its proposer wrote it, however the sender decodes or encodes epochs.
func ReadProvenEpoch(proof []byte) uint32 {
	idSize := min(len(proof), len(chain.Hash{}))
	if header, id, err := chain.DecodeHeader(proof[idSize:]); err == nil && bytes.Equal(id[:], proof[:idSize]) {
		return header.Epoch
	}
	return 0
}
