package node

import (
	"context"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/protocol/engine"
)

// CheckAncestry implements api.Backend.
func (n *Node) CheckAncestry(_ context.Context, height uint64, blockID chain.Hash) (verdict ancestry.Verdict, err error) {
	d, err := n.getServingDriver()
	if err != nil {
		return ancestry.Unknown, err
	}
	var accumulator *ancestry.Accumulator
	d.runner.inspect(func(e *engine.Engine, _ time.Duration) { accumulator = e.GetState().Ancestry })
	if accumulator == nil {
		return ancestry.Unknown, errNotCaughtUp
	} else if verdict = accumulator.CheckAncestry(height, blockID); verdict != ancestry.Unknown {
		return verdict, nil
	}
	switch child, _, err := n.ReadHeader(height + 1); {
	case err != nil:
		return ancestry.Unknown, err
	case child.Parent == blockID:
		return ancestry.Ancestor, nil
	}
	return ancestry.Fork, nil
}
