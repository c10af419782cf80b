// Package statesync copies accepted data between nodes over the peer network's RPC: the genesis,
// snapshots, blocks and the outcomes of transfers.
//
// ServeChain and ServeGenesis answer from local storage. A Client asks peers drawn from the address
// book, never from the roster, because a node that is far behind may know only validators that have
// left. A Syncer uses a Client to bring a Replica up to the network's height, and a Backfiller to
// fill the gaps in its history.
//
// Everything that is imported is checked against the chain. Blocks must link by hash from the local
// head to a header that a sample of peers confirms as accepted, and a snapshot's hash must be
// carried by such a header. An older block must be a proven ancestor of the local head.
// Validators are assumed not to lie, so these checks guard against damaged
// disks, diverged releases and other epochs.
//
// Method names carry the protocol version. Requests and small replies are JSON. Bulk replies are:
//
//	chunk:   the bytes of one chunk
//	id_list: an encoded ancestry.IDList
//	headers: the encoded chain.Header of each height
//	blocks:  the result of store.History.ReadEncoded
package statesync

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/interval"
)

const (
	methodSummary       = "sync1.summary"
	methodHeaders       = "sync1.headers"
	methodBlocks        = "sync1.blocks"
	methodIDList        = "sync1.id_list"
	methodManifest      = "sync1.manifest"
	methodSnapshotChunk = "sync1.snapshot_chunk"
	methodGenesis       = "sync1.genesis"
	methodAccountsChunk = "sync1.accounts_chunk"
	methodNonce         = "sync1.nonce"
	methodCopy          = "sync1.copy"
)

const (
	// maxHeaders bounds a headers reply at 920 KB, and so the blocks that one Sync call imports.
	maxHeaders = 4096
	// maxBlocksReplySize ends a blocks reply. The client asks again for the rest.
	maxBlocksReplySize = 1 << 20
)

// Network is the part of p2p.Network that this package uses.
type Network interface {
	Handle(method string, handler p2p.Handler)
	Call(ctx context.Context, to chain.ValidatorID, method string, request []byte) ([]byte, error)
	ListPeers() []p2p.Peer
	GetSelf() p2p.Peer
}

// summary says what a node can serve.
type summary struct {
	Coverage
	ChainRelation
	// Height and Epoch are those of the node's highest stored block.
	Height uint64           `json:"height"`
	Epoch  uint32           `json:"epoch"`
	Ranges []interval.Range `json:"ranges"`
	// Unchecked is the part of Ranges whose outcomes may be wrong.
	Unchecked []interval.Range `json:"unchecked,omitempty"`
	// Unsynced is the part of Ranges that a power loss may remove.
	Unsynced []interval.Range `json:"unsynced,omitempty"`
	// Expired is the part of Ranges that exceeds the node's retention.
	Expired   []interval.Range `json:"expired,omitempty"`
	Snapshots []uint64         `json:"snapshots"`
	IsArchive bool             `json:"is_archive,omitempty"`
	// SnapshotBytes is the size of the newest of Snapshots, and BlockBytes that of the stored blocks above the head in the request.
	SnapshotBytes int64 `json:"snapshot_bytes,omitempty"`
	BlockBytes    int64 `json:"block_bytes,omitempty"`

	// roundTrip is the duration of the call that returned this summary. It is not transmitted.
	roundTrip time.Duration
}

// findRange returns the stored range that contains height, or the zero Range.
func (s summary) findRange(height uint64) interval.Range {
	if index := slices.IndexFunc(s.Ranges, func(stored interval.Range) bool { return stored.Contains(height) }); index >= 0 {
		return s.Ranges[index]
	}
	return interval.Range{}
}

// excludeUnchecked returns s without the heights whose outcomes may be wrong.
func (s summary) excludeUnchecked() summary {
	s.Ranges, s.Unchecked = interval.Subtract(s.Ranges, s.Unchecked), nil
	return s
}

func (s summary) listSyncedRanges() []interval.Range { return interval.Subtract(s.Ranges, s.Unsynced) }

// rangeRequest asks for the heights From to To. Blocks descend if To is below From.
type rangeRequest struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	// IsLookup gives a single block another pacer, so that look-ups and catch-ups do not displace each other.
	IsLookup bool `json:"is_lookup,omitempty"`
}

// chunkRequest names a chunk of the snapshot at Height, or of the accounts file.
type chunkRequest struct {
	Height uint64 `json:"height,omitempty"`
	Index  int    `json:"index"`
}

// nonceRequest asks who used a nonce. Head is that of the caller.
type nonceRequest struct {
	chain.NonceKey
	Head       Head `json:"head"`
	NeedsProof bool `json:"needs_proof,omitempty"`
}

// NonceReport is the result of a look-up in the index of one or more nodes.
type NonceReport struct {
	Coverage
	ChainRelation
	// Key is formatNonceKey of the nonce that the node looked up. It is optional.
	Key string `json:"key,omitempty"`
	// Use is nil if the index lacks the nonce.
	Use *chain.NonceUse `json:"use"`
	// Proof is that of Use. It is optional.
	Proof *useProof `json:"proof,omitempty"`
	// Searched is the checked heights that the index covered throughout the look-up.
	Searched []interval.Range `json:"searched,omitempty"`
}

// linkedHeader is a header with its block's ID.
type linkedHeader struct {
	chain.Header
	id chain.Hash
}

// decodeHeaders decodes a headers reply and checks that each header is the parent of the next.
func decodeHeaders(data []byte) ([]linkedHeader, error) {
	var headers []linkedHeader
	for len(data) > 0 {
		header, id, err := chain.DecodeHeader(data)
		if err != nil {
			return nil, fmt.Errorf("headers reply: %w", err)
		}
		if last := len(headers) - 1; last >= 0 && (header.Parent != headers[last].id || header.Height != headers[last].Height+1) {
			return nil, fmt.Errorf("headers reply: height %d does not link to height %d", header.Height, headers[last].Height)
		}
		headers, data = append(headers, linkedHeader{header, id}), data[header.Size():]
	}
	return headers, nil
}
