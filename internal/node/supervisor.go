package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/snow"
)

const (
	// superviseInterval is the greatest age of the health verdict.
	superviseInterval = 100 * time.Millisecond
	// startTimeout is how long a starting engine may fail to catch up by itself before peers from the
	// address book are asked. An engine whose whole roster has left never hears that it is behind.
	startTimeout = 2 * time.Second
	// suspensionThreshold is the delay of a tick from which the process counts as having been suspended.
	suspensionThreshold = time.Second
)

// suspension is an interval in which the process did not run. The status reports the last one, so
// that an audit can tell a paused node from a slow network.
type suspension struct{ begin, end time.Time }

// runSupervisor turns the engine's status into the health verdict, passes the operator's
// instructions to the engine, and ends the driver when the engine asks for that.
func (d *driver) runSupervisor(ctx context.Context) error {
	ticker := time.NewTicker(superviseInterval)
	defer ticker.Stop()
	stopRequested, isStopping, isDraining := d.stopRequested, false, false
	rules := ruleSupervisor{driver: d}
	for lastTick := time.Now(); ; {
		now := time.Now()
		if now.Sub(lastTick) > suspensionThreshold {
			d.lastSuspension.Store(&suspension{lastTick, now})
			d.logger.Warn("the process did not run", "duration_ms", now.Sub(lastTick).Milliseconds())
		}
		lastTick = now
		switch drain := d.control.Load().Drain; {
		case drain && !isDraining && !isStopping:
			isDraining = d.stepEngine(d.engine.BeginDrain)
		case !drain && isDraining && !isStopping:
			return errRebuildEngine // An engine cannot cancel its drain.
		}
		status := d.getEngineStatus()
		if err := errors.Join(d.checkErrorBound(status), rules.superviseRules(status.ServesReads)); err != nil {
			return err
		}
		d.reportEngineStatus(status, d.syncer.GetProgress())
		switch {
		case status.NeedsNewKey:
			return errReplaceKey
		case status.CanExit:
			if err := d.published.waitForHeight(ctx, status.DurableHeight); err != nil {
				return err
			}
			if isStopping {
				return errStopped
			}
			return errDrained
		case d.mayNeedSync(status):
			select {
			case d.syncWakeup <- status:
			default: // A sync step or its back-off is under way.
			}
		case status.ServesReads:
			d.syncer.ResetProgress()
			d.syncError.Store(nil)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-stopRequested:
			stopRequested, isStopping = nil, d.stepEngine(d.engine.BeginShutdown)
		case <-ticker.C:
		}
	}
}

// checkErrorBound keeps a node from joining a roster that has outgrown the genesis parameters. The
// launcher makes the same check, but does not know of nodes that were started by hand.
func (d *driver) checkErrorBound(status engine.Status) error {
	if status.Member || d.control.Load().Drain || status.RosterSize <= max(d.checkedRosterSize, len(d.genesis.Validators)) {
		return nil
	}
	if err := snow.CheckSafety(d.genesis.Parameters, status.RosterSize); err != nil {
		return fmt.Errorf("cannot join the roster: %w. Both are fixed at genesis, so drain a node or create a new network", err)
	}
	d.checkedRosterSize = status.RosterSize
	return nil
}

func isNewValidator(status engine.Status) bool { return status.DurableHeight == 0 && !status.Member }

func (d *driver) mayNeedSync(status engine.Status) bool {
	if d.health.getReport().health == engine.Diverged {
		return false
	}
	return status.NeedsSync || !status.ServesReads && (isNewValidator(status) || time.Since(d.startedAt) > startTimeout)
}
