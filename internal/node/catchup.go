package node

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage"
)

const (
	// The pause after a sync step that brought nothing doubles from minSyncBackoff to maxSyncBackoff,
	// or to maxStartBackoff while the node serves no reads.
	minSyncBackoff  = 100 * time.Millisecond
	maxStartBackoff = time.Second
	maxSyncBackoff  = 4 * time.Second
	// importTimeout bounds the wait for one batch of imported blocks to become durable.
	importTimeout = 30 * time.Second
)

// chainSyncer is the part of statesync.Syncer that catches a node up.
type chainSyncer interface {
	ProbePeers(ctx context.Context, head statesync.Head) bool
	Sync(ctx context.Context, replica statesync.Replica) (statesync.Step, error)
	GetProgress() statesync.Progress
	ResetProgress()
}

// catchUp fetches the blocks or the snapshot that the engine's polls cannot bring.
type catchUp struct {
	// wakeup is signaled by the supervisor while the engine may need blocks from peers.
	wakeup    chan engine.Status
	syncer    chainSyncer
	runner    *engineRunner
	published *publishedHead
	health    *healthMonitor
	logger    *slog.Logger
}

// run takes sync steps while the supervisor asks for them.
func (c *catchUp) run(ctx context.Context) error {
	backoff, step := minSyncBackoff, statesync.NoStep
	// failedHeight is the NetworkHeight of the last step that brought nothing. It does not rise during a partition.
	var failedHeight uint64
	for {
		var status engine.Status
		waitingSince := time.Now()
		select {
		case <-ctx.Done():
			return nil
		case status = <-c.wakeup:
		}
		if time.Since(waitingSince) > maxStartBackoff { // The previous catch-up has ended.
			backoff, step, failedHeight = minSyncBackoff, statesync.NoStep, 0
		}
		hasNewHeight := isBehindPeers(status) && status.NetworkHeight != failedHeight
		var err error
		// In a stall every node gets here and no peer is ahead, so a cheap probe comes first.
		needsStep := step != statesync.NoStep || hasNewHeight || isNewValidator(status)
		if !needsStep && c.runUntilBehind(ctx, status.NetworkHeight, func(ctx context.Context) { needsStep = c.syncer.ProbePeers(ctx, c.GetHead()) }) {
			backoff = minSyncBackoff
			continue
		}
		if needsStep {
			step, err = c.syncer.Sync(ctx, c)
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, storage.ErrSyncFailed), isDivergence(err):
			return err
		case err != nil:
			if c.health.syncError.Swap(&err) == nil || backoff >= maxStartBackoff {
				c.logger.Warn("sync step failed", "error", err)
			}
		case needsStep || !isBehindPeers(status):
			c.health.syncError.Store(nil)
		}
		switch {
		case step == statesync.StoredSnapshot:
			return errRebuildEngine
		case errors.Is(err, statesync.ErrForked):
			c.health.reportFork(err)
		case step == statesync.ImportedBlocks:
			backoff = minSyncBackoff
		default:
			delay := backoff/2 + rand.N(backoff/2)
			if backoff = min(2*backoff, maxSyncBackoff); !status.ServesReads {
				backoff = min(backoff, maxStartBackoff)
			}
			if failedHeight = status.NetworkHeight; hasNewHeight {
				clock.Sleep(ctx, delay)
			} else if c.runUntilBehind(ctx, status.NetworkHeight, func(ctx context.Context) { clock.Sleep(ctx, delay) }) {
				backoff = minSyncBackoff
			}
		}
	}
}

func isBehindPeers(status engine.Status) bool { return status.NetworkHeight > status.DecidedHeight }

// runUntilBehind calls wait, cancels its context if the engine hears of a height above knownHeight that it lacks,
// and reports whether that happened. Otherwise a node whose partition heals would first wait out the
// timeout of a probe across the partition, and then its back-off.
func (c *catchUp) runUntilBehind(ctx context.Context, knownHeight uint64, wait func(context.Context)) (isBehind bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		wait(ctx)
	}()
	for {
		select {
		case <-done:
			return isBehind
		case status := <-c.wakeup:
			if isBehindPeers(status) && status.NetworkHeight > knownHeight {
				isBehind = true
				cancel()
			}
		}
	}
}

// GetHead implements statesync.Replica.
func (c *catchUp) GetHead() statesync.Head { return c.published.getHead().Head }

// ImportBlocks implements statesync.Replica.
func (c *catchUp) ImportBlocks(ctx context.Context, blocks []*chain.Block) (err error) {
	c.runner.step(func(e *engine.Engine, now time.Duration) { err = e.ImportAccepted(now, blocks) })
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	return c.published.waitForHeight(ctx, blocks[len(blocks)-1].Height)
}
