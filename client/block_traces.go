package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// MaxTracedHeights bounds the heights of one call of ListBlockTraces.
const MaxTracedHeights = 512

// BlockTraces is what one node remembers of its recently accepted blocks.
type BlockTraces struct {
	Name           string       `json:"name"`
	Traces         []BlockTrace `json:"traces"`
	AcceptedHeight uint64       `json:"accepted_height"`
}

// BlockTrace is the way of one block through one node. Its times are milliseconds after BuiltUnixMs, which is on
// the proposer's clock. A stage that the node has skipped has no time.
type BlockTrace struct {
	Height        uint64 `json:"height"`
	Proposer      string `json:"proposer"`
	BuiltUnixMs   int64  `json:"built_unix_ms"`
	TransferCount int    `json:"transfer_count"`
	ByteCount     int    `json:"byte_count"`
	// Arrivals has the last piece of each relay tree. It is empty at the proposer, and for an imported block.
	Arrivals []BlockArrival `json:"arrivals,omitempty"`
	// VerifiedMs includes the execution, and LockedMs and AcceptedMs their syncs.
	VerifiedMs float64 `json:"verified_ms,omitempty"`
	LockedMs   float64 `json:"locked_ms,omitempty"`
	DecidedMs  float64 `json:"decided_ms,omitempty"`
	AcceptedMs float64 `json:"accepted_ms,omitempty"`
}

// BlockArrival is one hop of a block, or of one of its chunks.
type BlockArrival struct {
	Tree int    `json:"tree"`
	From string `json:"from"`
	// ForwardedMs is when From began to write the piece, on its own clock.
	ForwardedMs float64 `json:"forwarded_ms"`
	ReceivedMs  float64 `json:"received_ms"`
	// Fetched says that the node had asked for it, since the relay was late.
	Fetched bool `json:"fetched,omitempty"`
}

// ListBlockTraces returns the node's traces of the heights first to last.
func (c *Client) ListBlockTraces(ctx context.Context, first, last uint64) (BlockTraces, error) {
	return callJSON[BlockTraces](ctx, c, http.MethodGet, "/v1/traces", url.Values{"from": {strconv.FormatUint(first, 10)}, "to": {strconv.FormatUint(last, 10)}}, nil)
}
