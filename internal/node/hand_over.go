package node

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/storage/history"
)

// The pause between two attempts of a hand-over doubles from minHandOverInterval to maxHandOverInterval.
const (
	minHandOverInterval = 20 * time.Millisecond
	maxHandOverInterval = time.Second
)

// handOver delays a drain until the node's blocks have enough other copies. Only the supervisor calls its methods.
type handOver struct {
	pruner   *statesync.Pruner
	history  *history.History
	archives *statesync.ArchiveRegistry
	// warning is nil unless a drain is waiting.
	warning atomic.Pointer[string]
	// cancel is nil unless run has been started. done is closed when it returns.
	cancel context.CancelFunc
	done   chan struct{}
}

// pollCompletion starts the hand-over if necessary, and reports whether it is complete.
func (h *handOver) pollCompletion(ctx context.Context) bool {
	if h.cancel == nil {
		if !h.pruner.NeedsHandOver() {
			return true
		}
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
	lastHeight := h.history.GetNewestRange().Last
	for interval := minHandOverInterval; ; interval = min(2*interval, maxHandOverInterval) {
		pending, err := h.pruner.HandOver(ctx, lastHeight)
		switch {
		case err != nil:
			h.warning.Store(new(fmt.Sprintf("the drain waits, because the history cannot be read: %v", err)))
		case len(pending) == 0:
			return
		case h.history.IsArchive() && len(h.archives.ListNames()) <= 1:
			h.warning.Store(new(`the drain waits until a member accepts the archive role; run 'snownet add --archive', ` +
				`or give up the old history with "archive": false in this node's control file and without --archive`))
		default:
			h.warning.Store(new(fmt.Sprintf("the drain waits until other nodes have copied heights %d to %d; if none can, start the archive nodes (%s), "+
				"run 'snownet add --archive', or give up those that are lost", pending[0].First, pending[0].Last, strings.Join(h.archives.ListNames(), ", "))))
		}
		if !clock.Sleep(ctx, interval) {
			return
		}
	}
}
