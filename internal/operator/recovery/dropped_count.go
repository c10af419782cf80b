package recovery

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/platform/cleanup"
)

// recordEpoch logs the start of the Plan's epoch with the blocks that it drops, and acknowledges that loss in this directory.
func (r *recoverer) recordEpoch(ctx context.Context) error {
	plan := r.report.Plan
	ledger, err := ledgerclient.New(r.network)
	if err != nil {
		return err
	}
	answered, err := ledger.ReadAnsweredBlock()
	if err != nil {
		return err
	}
	// If Source has failed, its chain may end earlier. Only the height then shows a loss.
	first := ancestry.Head{Height: plan.Height, BlockID: plan.start.BlockID, Epoch: plan.Epoch}
	proof, _ := r.disks.ProveAncestors(ctx, plan.Source, ProofRequest{Head: first, Blocks: []ancestry.Head{answered}})
	loss := plan.classifyAnswer(answered, proof, !r.options.Keep.IsZero())
	dropped := plan.listDroppedHeads(r.nodes)
	if loss == answerDropped {
		dropped = append(dropped, answered)
	}
	err = r.network.RecordEvent(events.Event{BeginUnixMs: r.beganAt.UnixMilli(), Action: events.Recover, Nodes: plan.Survivors, DroppedBlockCount: plan.countDroppedBlocks(dropped)})
	if err != nil || loss == answerLostEarlier {
		return err
	}
	defer cleanup.Begin(ctx)()
	return ledger.Acknowledge(context.WithoutCancel(ctx), first)
}

// answerLoss says what has become of a block of which a client got an answer.
type answerLoss int

const (
	answerNotRefuted answerLoss = iota
	// answerDropped means that this recovery drops the block.
	answerDropped
	// answerLostEarlier means that an earlier recovery has dropped it. The operator has not confirmed that loss here.
	answerLostEarlier
)

// classifyAnswer takes the proof of the new chain about answered. hasChosenBranch says that the operator gave up another branch.
func (p *Plan) classifyAnswer(answered ancestry.Head, proof Proof, hasChosenBranch bool) answerLoss {
	switch isFork := !answered.BlockID.IsZero() && slices.Contains(proof.Forks, answered.BlockID); {
	case !isFork && answered.Height < p.Height:
		return answerNotRefuted
	case answered.Epoch < p.start.ParentEpoch && !hasChosenBranch:
		return answerLostEarlier
	}
	return answerDropped
}

// listDroppedHeads returns the heads of nodes that are proven forks and have not diverged before, and their fragments
// that may continue the kept branch.
func (p *Plan) listDroppedHeads(nodes []Node) (heads []ancestry.Head) {
	for _, node := range nodes {
		if p.branch.forks[node.BlockID] && node.VerdictEpoch == nil {
			heads = append(heads, node.Head)
		}
		for _, fragment := range node.Fragments {
			if !p.branch.forks[fragment.BlockID] && fragment.Height >= p.Height {
				heads = append(heads, fragment)
			}
		}
	}
	return heads
}

// countDroppedBlocks returns a lower bound on the accepted blocks that the new chain lacks, if it lacks heads.
func (p *Plan) countDroppedBlocks(heads []ancestry.Head) (count uint64) {
	for _, head := range heads {
		count = max(count, max(head.Height, p.Height)+1-p.Height)
	}
	return count
}
