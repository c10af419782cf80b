package engine

import (
	"time"

	"rowena.example/snownet/internal/chain"
)

// undecodableBlock describes the last block message that this release could not decode.
type undecodableBlock struct {
	from       chain.ValidatorID
	receivedAt time.Duration
	err        error
}

// findUndecodableBlock returns a Disagreement if a live member has sent an undecodable block since the
// durable height last moved, or nil. The sender stands in for the proposer, since it did decode the block.
func (e *Engine) findUndecodableBlock() *Disagreement {
	last := e.undecodable
	slot, found := e.peers.GetRoster().FindSlot(last.from)
	if last.err == nil || last.receivedAt < e.gates.GetLastProgressAt() || !found || !e.peers.IsHeard(slot) {
		return nil
	}
	return &Disagreement{Height: e.chain.GetTip().Height + 1, Proposer: e.peers.GetRoster().GetMember(slot).Name, Cause: "cannot decode it: " + last.err.Error()}
}
