package node

import (
	"context"
	"errors"
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
)

// ExtendStatement implements api.Backend. It takes the first of these that makes progress: the node's own index,
// a short scan of its newest blocks, an archive node's index, a scan of its older blocks, and a peer's next block.
func (n *Node) ExtendStatement(ctx context.Context, statement *chain.Statement) error {
	stored, start := n.storage.History, statement.Next
	runTurn := func(work func()) error { return n.statementBudget.RunLookup(ctx, work) }
	scanBlocks := func() { // After an error, the read of the next block below reports its cause.
		if !stored.IsOnlyInStores(start.Height) {
			_ = runTurn(func() { _ = stored.ScanStatement(statement) })
		}
	}
	indexErr := stored.ExtendStatement(statement, runTurn)
	if statement.Next == start && stored.IsScanShort(interval.Range{First: start.Height, Last: statement.LastHeight}) {
		scanBlocks()
	}
	if statement.Next == start {
		n.currentSession.Load().syncClient.ExtendStatement(ctx, statement)
	}
	if statement.Next == start {
		scanBlocks()
	}
	if statement.Next != start || ctx.Err() != nil {
		return nil
	} else if errors.Is(indexErr, storage.ErrStoresUnavailable) {
		return convertAbsence(indexErr)
	}
	block, err := n.ReadBlock(ctx, start.Height)
	if errors.Is(err, api.ErrPruned) {
		return describeDiscardedBlocks(n.role.set.Load().ListDiscarded(), start.Height)
	} else if err != nil {
		return fmt.Errorf("block %d: %w", start.Height, err)
	}
	return statement.AddBlock(block)
}

// describeDiscardedBlocks names the cursor after the discarded heights that contain height.
func describeDiscardedBlocks(discarded []interval.Range, height uint64) error {
	lastHeight := height
	for _, heights := range discarded {
		if heights.Contains(height) {
			lastHeight = heights.Last
		}
	}
	return fmt.Errorf("the statement lacks heights %d to %d, and continues with after=%d-0: %w", height, lastHeight, lastHeight+1, api.ErrPruned)
}
