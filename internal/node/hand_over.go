package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/interval"
)

// The pause between two attempts of a hand-over doubles from minHandOverInterval to maxHandOverInterval.
const (
	minHandOverInterval = 20 * time.Millisecond
	maxHandOverInterval = time.Second
)

// successorTimeout is how long a draining node waits for a peer that can take its blocks. An archive node then
// promotes a member, and a node of a network without archives discards them.
const successorTimeout = 3 * time.Second

// handOver delays a drain until the node's blocks have enough other copies. Only the supervisor calls
// pollCompletion and reset.
type handOver struct {
	session *session
	// warning is nil unless a drain is waiting.
	warning atomic.Pointer[string]
	// cancel is nil unless run has been started. done is closed when it returns.
	cancel context.CancelFunc
	done   chan struct{}
}

// pollCompletion starts the hand-over if necessary, and reports whether it is complete.
func (h *handOver) pollCompletion(ctx context.Context) bool {
	if h.cancel == nil {
		ctx, h.cancel = context.WithCancel(ctx)
		h.done = make(chan struct{})
		go h.run(ctx)
	}
	select {
	case <-h.done:
		return ctx.Err() == nil
	default:
		return false
	}
}

// reset cancels the hand-over, so that the next drain begins another.
func (h *handOver) reset() {
	if h.cancel != nil {
		h.cancel()
		<-h.done
		h.cancel = nil
	}
}

func (h *handOver) run(ctx context.Context) {
	defer close(h.done)
	defer h.warning.Store(nil)
	// No peer counts this node as a copy of a later block.
	lastHeight, successorSeenAt := h.session.node.storage.History.GetNewestRange().Last, time.Now()
	for interval := minHandOverInterval; ; interval = min(2*interval, maxHandOverInterval) {
		step, isComplete := h.runStep(ctx, lastHeight, time.Since(successorSeenAt) > successorTimeout)
		if isComplete {
			return
		}
		if !step.NeedsSuccessor && len(step.Discardable) == 0 {
			successorSeenAt = time.Now()
		}
		if h.warning.Store(new(describeHandOver(step))); !clock.Sleep(ctx, interval) {
			return
		}
	}
}

// runStep makes one attempt to leave the blocks up to lastHeight to other nodes, and to leave the archive
// set. The chain voids a removal if another archive has left since this one checked its copies.
func (h *handOver) runStep(ctx context.Context, lastHeight uint64, hasTimedOut bool) (step statesync.HandOverStep, isComplete bool) {
	s, n := h.session, h.session.node
	// Nothing reads the quarantine of a drained node, which may hold last copies, as after a forced resync.
	var quarantined []interval.Range
	if n.isArchive() && !s.hasReadQuarantine.Load() {
		quarantined = n.storage.History.ListQuarantinedGaps()
	}
	step, err := s.pruner.HandOver(ctx, lastHeight, quarantined...)
	if err != nil {
		n.logger.Warn("the hand-over cannot read the history", "error", err)
		return step, false
	}
	set, own := s.syncClient.GetChainView().Archives, s.getOwnArchive()
	switch isRegistered := set.Contains(own.Instance); {
	case step.IsComplete() && isRegistered:
		if step.IsArchive {
			s.submitArchiveChanges(step.Height, chain.RosterChange{Kind: chain.RemoveArchive, Archive: own})
		}
		// A node that cannot write never learns of its removal.
		return step, step.IsArchive && n.health.describeDiskFault() != ""
	case isRegistered && n.role.isRefused.Load() && len(set.ListNames()) == 1:
		s.submitArchiveChanges(step.Height, chain.RosterChange{Kind: chain.DisableArchives})
	case len(step.Discardable) > 0 && hasTimedOut:
		s.discardRanges(ctx, step.Height, step.Discardable)
	case step.NeedsSuccessor && hasTimedOut:
		if successor, isFound := s.pruner.FindSuccessor(ctx); isFound && s.submitArchiveChanges(step.Height, chain.RosterChange{Kind: chain.AddArchive, Archive: successor}) {
			n.logger.Warn("promoting a member, since no other archive node stays and answers", "successor", successor.Name)
		}
	}
	return step, step.IsComplete()
}

func describeHandOver(step statesync.HandOverStep) string {
	switch {
	case step.NeedsSuccessor:
		return `the drain waits until another archive node answers, or a member accepts that role; run 'snownet add --archive', ` +
			`or give up the old history with "archive": false in this node's control file and without --archive`
	case step.IsQuarantineNeeded:
		return fmt.Sprintf("the drain waits until the node has restored the blocks of its quarantine, which needs %d MiB of free space and readable files", minArchiveBackfillBytes>>20)
	case len(step.Pending) > 0:
		return fmt.Sprintf("the drain waits until other nodes have copied heights %d to %d; if none can, start the archive nodes or run 'snownet add --archive'",
			step.Pending[0].First, step.Pending[0].Last)
	}
	return "the drain waits until the history is readable, and the chain has removed this node from the archive set"
}
