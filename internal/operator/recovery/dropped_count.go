package recovery

import (
	"context"

	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/storage/lineage"
)

// recordEpoch logs the start of the Plan's epoch, and keeps a later recovery from counting the same dropped blocks.
func (r *recoverer) recordEpoch(ctx context.Context) error {
	ledger, err := ledgerclient.New(r.network)
	if err != nil {
		return err
	}
	var starts lineage.Starts
	for _, node := range r.nodes {
		starts = starts.Merge(node.Starts)
	}
	answered, err := ledger.ReadAnsweredBlock()
	if err != nil {
		return err
	} else if parentEpoch := r.report.start.ParentEpoch; answered.Epoch <= parentEpoch {
		answered.Height = starts.FindCommonHeight(parentEpoch, answered.Epoch, answered.Height)
	}
	err = r.network.RecordEvent(events.Event{
		BeginUnixMs: r.beganAt.UnixMilli(), Action: events.Recover, Nodes: r.report.Survivors,
		DroppedBlockCount: r.report.countDroppedBlocks(r.nodes, answered.Height),
	})
	if err != nil {
		return err
	}
	start := r.report.start
	return ledger.Acknowledge(context.WithoutCancel(ctx), ancestry.Head{Height: start.Height, BlockID: start.BlockID, Epoch: start.Epoch})
}

// countDroppedBlocks returns a lower bound on the accepted blocks that the new epoch replaces. The evidence is
// answeredHeight, at which a client got an answer, and the fragments of nodes that may continue the kept branch.
func (p *Plan) countDroppedBlocks(nodes []Node, answeredHeight uint64) uint64 {
	acceptedHeight := max(answeredHeight, p.Height-1)
	for _, node := range nodes {
		for _, fragment := range node.Fragments {
			if !p.branch.forks[fragment.BlockID] {
				acceptedHeight = max(acceptedHeight, fragment.Height)
			}
		}
	}
	return acceptedHeight - (p.Height - 1)
}
