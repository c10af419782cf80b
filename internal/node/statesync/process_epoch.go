package statesync

import (
	"context"

	"rowena.example/snownet/internal/chain"
)

// methodProcessEpoch is optional: a peer may lack it.
const methodProcessEpoch = "sync1.process_epoch"

// ProcessEpoch bounds the epochs in the packets that one correct process has sent so far.
type ProcessEpoch struct {
	// RecordVersion identifies the process, as in p2p.Datagram.SenderVersion.
	RecordVersion uint64 `json:"record_version"`
	GreatestEpoch uint32 `json:"greatest_epoch"`
	// Head is the accepted block with which an engine of the process first had its greatest epoch, or is zero.
	Head Head `json:"head"`
}

// ServeProcessEpoch answers FetchProcessEpochs with the result of getProcessEpoch.
func ServeProcessEpoch(network Network, getProcessEpoch func() ProcessEpoch) {
	handleJSON(server{network: network, checkServable: func() error { return nil }}, methodProcessEpoch, func(chain.ValidatorID, struct{}) (ProcessEpoch, error) {
		return getProcessEpoch(), nil
	})
}

// FetchProcessEpochs returns the replies of those peers that give one.
func (c *Client) FetchProcessEpochs(ctx context.Context, peers []chain.ValidatorID) map[chain.ValidatorID]ProcessEpoch {
	replies, _ := askUntil(ctx, c, peers, func(ctx context.Context, peer chain.ValidatorID) (ProcessEpoch, error) {
		return callJSON[ProcessEpoch](ctx, c, peer, methodProcessEpoch, struct{}{})
	}, func(map[chain.ValidatorID]ProcessEpoch) bool { return true })
	return replies
}
