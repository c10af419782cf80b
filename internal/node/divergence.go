package node

import (
	"context"
	"errors"
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/protocol/engine"
)

func isDivergence(err error) bool {
	_, isFound := errors.AsType[*lineage.DivergenceError](err)
	return isFound
}

// runDriverUnlessDiverged is runDriver for a data directory without a lineage.Verdict. It stores one
// if the driver ends with a *lineage.DivergenceError.
func (s *session) runDriverUnlessDiverged(ctx context.Context) error {
	n := s.node
	if verdict := lineage.ReadVerdict(n.config.DataDirectory); verdict != nil {
		if err := s.waitWhileDiverged(ctx, verdict); err != nil {
			return err
		}
	}
	err := s.runDriver(ctx)
	divergence, hasDiverged := errors.AsType[*lineage.DivergenceError](err)
	if !hasDiverged {
		return err
	}
	head, err := s.loader.readStoredHead()
	if err != nil {
		return fmt.Errorf("read the head of a node that has diverged (%w): %w", divergence, err)
	}
	head = n.storage.History.FindHighestDescendant(head)
	verdict := lineage.Verdict{
		Epoch: max(divergence.Epoch, head.Epoch, n.epochs.GetRecord().Epoch), Reason: divergence.Error(),
		HeadHeight: head.Height, HeadID: head.BlockID, HeadEpoch: head.Epoch,
	}
	n.reportVerdict(&verdict)
	if err := n.health.logWrite.run(ctx, func() error { return lineage.WriteVerdict(n.stateFiles, n.config.DataDirectory, verdict) }); err != nil {
		return fmt.Errorf("record that the node has diverged (%w): %w", divergence, err)
	}
	return errRebuildEngine
}

// reportVerdict makes the node report that it has diverged, unless verdict is nil.
func (n *Node) reportVerdict(verdict *lineage.Verdict) {
	if verdict == nil {
		return
	}
	n.health.reportFork(errors.New(verdict.Reason))
	header, _, _ := n.storage.History.ReadStoredHeader(verdict.HeadHeight) // The head may be a snapshot's block, which the history lacks.
	n.health.reportHead(chainHead{statesync.Head{Height: verdict.HeadHeight, BlockID: verdict.HeadID, Epoch: verdict.HeadEpoch}, header.Digest})
}

// waitWhileDiverged returns nil once a later epoch has kept the node's chain: a recovery has written
// its first block to the log, or peers are in it. No engine runs meanwhile, so the node casts no vote.
func (s *session) waitWhileDiverged(ctx context.Context, verdict *lineage.Verdict) error {
	n := s.node
	var epoch uint32
	err := n.storage.Log.Replay(func(record chain.Record) error {
		if record.Kind == chain.BlockRecord {
			epoch = max(epoch, record.Block.Epoch)
		}
		return ctx.Err()
	})
	for ; err == nil && epoch <= verdict.Epoch; err = ctx.Err() {
		if clock.Sleep(ctx, maxSyncBackoff) {
			epoch = s.loader.syncer.FindExtendingEpoch(ctx, n.health.getReport().head.Head)
		}
	}
	if err == nil {
		err = n.health.logWrite.run(ctx, func() error { return n.epochs.RecordEpoch(epoch, nil) })
	}
	if err != nil {
		return err
	}
	n.logger.Info("a recovery has kept this node's chain, so it is no longer diverged", "epoch", epoch)
	n.health.updateReport(func(*healthReport) { n.health.forkReason = "" })
	return lineage.RemoveVerdict(n.stateFiles, n.config.DataDirectory)
}

// lacksEpoch reports whether the node has replayed its log without reaching epoch.
func (n *Node) lacksEpoch(epoch uint32) bool {
	head := n.health.getReport().head
	return !head.BlockID.IsZero() && head.Epoch < epoch
}

// checkChainIsServable keeps peers from copying blocks that are not, or may not be, in the network's chain.
func (n *Node) checkChainIsServable() error {
	report, epoch := n.health.getReport(), n.epochs.GetRecord().Epoch
	if report.health == engine.Diverged {
		return fmt.Errorf("node %s has diverged: %s", n.config.Name, report.reason)
	}
	if report.head.Epoch < epoch {
		return fmt.Errorf("node %s has not reached epoch %d yet", n.config.Name, epoch)
	}
	return nil
}
