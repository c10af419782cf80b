package host

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	superviseInterval = 500 * time.Millisecond
	// The delay between automatic starts of one node doubles up to maxRestartDelay, and is reset
	// once the node has run for twice that long.
	maxRestartDelay = 30 * time.Second
)

type restartBackoff struct {
	startedAt time.Time
	delay     time.Duration
}

// Supervise starts the nodes that should run but do not, after a crash or a reboot, until ctx ends.
// A node that an operator stopped or killed stays stopped.
func (l *Local) Supervise(ctx context.Context, logger *slog.Logger) {
	backoffs := map[string]restartBackoff{}
	for ctx.Err() == nil {
		names, err := l.resolveNames(nil)
		if err != nil {
			logger.Error("list nodes", "error", err)
		}
		for name, backoff := range backoffs {
			if time.Since(backoff.startedAt) > 2*maxRestartDelay {
				delete(backoffs, name)
			}
		}
		for _, name := range names {
			backoff := backoffs[name]
			if time.Since(backoff.startedAt) >= backoff.delay && l.restoreNode(ctx, name, logger) {
				backoffs[name] = restartBackoff{time.Now(), min(maxRestartDelay, max(superviseInterval, 2*backoff.delay))}
			}
		}
		clock.Sleep(ctx, superviseInterval)
	}
}

// restoreNode reports whether it tried to start the node.
func (l *Local) restoreNode(ctx context.Context, name string, logger *slog.Logger) (attempted bool) {
	needsStart := func(current *record) bool { return current.ShouldRun && !current.isAlive() && !current.hasDrained() }
	if current, err := l.readRecord(name); err != nil || !needsStart(current) {
		return false
	}
	err := l.runNodeLocked(ctx, name, func(current *record) error {
		if attempted = needsStart(current) && !current.applyStopMarker(); !attempted {
			return nil
		}
		cause, reason := current.explainExit()
		if cause == inventory.ExitedWithError {
			current.LastCrash = reason
		}
		logger.Warn("starting a node that should run", "node", name, "reason", reason)
		err := l.startNode(ctx, current, ActionRequest{})
		if errors.Is(err, ErrObsoleteRelease) || errors.Is(err, errReplacedBinary) || errors.Is(err, errTLSIsDropped) { // Only an operator can resolve it, so the status must show it.
			current.StartFailure = err.Error()
			return errors.Join(err, current.write())
		}
		return err
	})
	if err != nil {
		logger.Error("start node", "node", name, "error", err)
	}
	return attempted
}
