package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/snow"
)

const (
	// superviseInterval is the pause between health verdicts.
	superviseInterval = 100 * time.Millisecond
	// startTimeout is how long a starting engine may fail to catch up by itself before peers from the
	// address book are asked. An engine whose whole roster has left never hears that it is behind.
	startTimeout = 2 * time.Second
	// suspensionThreshold is the delay of a tick from which the process counts as having been suspended.
	suspensionThreshold = time.Second
	// maxEarlierSuspensions bounds suspension.earlier. The oldest is dropped.
	maxEarlierSuspensions = client.MaxEarlierSuspensions
	// maxListedPending is the number of pending transfers above which client.Status.PendingIDs is empty.
	maxListedPending = 1024
)

// suspension is an interval in which the process did not run. The status reports the last one, so
// that an audit can tell a paused node from a slow network.
type suspension struct {
	begin, end time.Time
	// earlier has the begin and end of the preceding ones, in Unix milliseconds. It is never modified.
	earlier [][2]int64
}

// newSuspension takes nil as previous for the first.
func newSuspension(begin, end time.Time, previous *suspension) *suspension {
	if previous == nil {
		return &suspension{begin: begin, end: end}
	}
	earlier := append(slices.Clone(previous.earlier), [2]int64{previous.begin.UnixMilli(), previous.end.UnixMilli()})
	return &suspension{begin, end, earlier[max(0, len(earlier)-maxEarlierSuspensions):]}
}

// supervisor stands between the engine and the operator.
type supervisor struct {
	genesis   *chain.Genesis
	runner    *engineRunner
	published *publishedHead
	catchUp   *catchUp
	timer     coarseTimer
	rules     *ruleSupervisor
	health    *healthMonitor
	handOver  *handOver
	control   *atomic.Pointer[nodeconfig.Control]
	// stopRequested is closed when a graceful shutdown begins.
	stopRequested <-chan struct{}
	logger        *slog.Logger
	// checkedRosterSize is the greatest size that has passed checkErrorBound.
	checkedRosterSize int
	// unreadySince is the first tick at which the engine served no reads, or zero while it serves them.
	unreadySince time.Time
}

// run turns the engine's status into the health verdict, passes the operator's
// instructions to the engine, and ends the driver when the engine asks for that.
func (s *supervisor) run(ctx context.Context) error {
	stopRequested, isStopping, isDraining := s.stopRequested, false, false
	defer s.handOver.reset()
	defer s.health.drainingPayments.Store(nil)
	for lastTick := s.health.bootClock.Read(); ; {
		tick := s.health.bootClock.Read()
		if gap := tick - lastTick; gap > suspensionThreshold {
			now := time.Now()
			s.health.lastSuspension.Store(newSuspension(now.Add(-gap), now, s.health.lastSuspension.Load()))
			s.logger.Warn("the process did not run", "duration_ms", gap.Milliseconds())
		}
		lastTick = tick
		switch drain := s.control.Load().Drain; {
		case drain && !isDraining && !isStopping:
			isDraining = s.handOver.pollCompletion(ctx) && s.runner.step((*engine.Engine).BeginDrain)
		case !drain && isDraining && !isStopping:
			return errRebuildEngine // An engine cannot cancel its drain.
		case !drain:
			s.handOver.reset()
		}
		status := s.runner.getStatus()
		s.noteReadiness(status.ServesReads)
		if s.control.Load().Drain {
			s.publishPendingPayments(status.PendingTransfers)
		}
		if err := errors.Join(s.checkErrorBound(status), s.rules.superviseRules(status.ServesReads), s.checkOwnName(status)); err != nil {
			return err
		}
		s.health.reportEngineStatus(status, s.catchUp.syncer.GetProgress(), tick)
		switch {
		case status.NeedsNewKey:
			return errReplaceKey
		case status.CanExit:
			if err := s.published.waitForHeight(ctx, status.DurableHeight); err != nil {
				return err
			}
			if isStopping {
				return errStopped
			}
			return errDrained
		case s.mayNeedSync(status):
			select {
			case s.catchUp.wakeup <- status:
			default: // A sync step or its back-off is under way.
			}
		case status.ServesReads:
			s.catchUp.syncer.ResetProgress()
			s.health.syncError.Store(nil)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-stopRequested:
			stopRequested, isStopping = nil, s.runner.step((*engine.Engine).BeginShutdown)
		case <-s.timer.After(superviseInterval):
		}
	}
}

// publishPendingPayments lets a drain look up on other nodes what this one cannot finish, as with a full disk.
func (s *supervisor) publishPendingPayments(pendingCount int) {
	var pending []engine.PendingTransfer
	if pendingCount <= maxListedPending {
		s.runner.inspect(func(e *engine.Engine, now time.Duration) { pending = e.ListPending(now) })
	}
	s.health.drainingPayments.Store(new(collections.Map(pending, func(transfer engine.PendingTransfer) chain.Payment { return transfer.Payment })))
}

// refreshHealth is safe to call from any goroutine.
func (s *supervisor) refreshHealth() {
	checkedAt := s.health.bootClock.Read()
	s.health.reportEngineStatus(s.runner.getStatus(), s.catchUp.syncer.GetProgress(), checkedAt)
}

// checkErrorBound keeps a node from joining a roster that has outgrown the genesis parameters. The
// launcher makes the same check, but does not know of nodes that were started by hand.
func (s *supervisor) checkErrorBound(status engine.Status) error {
	if status.Member || s.control.Load().Drain || status.RosterSize <= max(s.checkedRosterSize, len(s.genesis.Validators)) {
		return nil
	}
	if err := snow.CheckSafety(s.genesis.Parameters, status.RosterSize); err != nil {
		return fmt.Errorf("cannot join the roster: %w. Both are fixed at genesis, so drain a node or create a new network", err)
	}
	s.checkedRosterSize = status.RosterSize
	return nil
}

// checkOwnName stops a member that was restarted under another name. The tools find a node by its name in the roster.
func (s *supervisor) checkOwnName(status engine.Status) error {
	self, members := s.rules.self, s.health.rules.Load().members
	if slot, isFound := members.FindSlot(self.ID); isFound && status.Member && members.GetMember(slot).Name != self.Name {
		return fmt.Errorf("the data directory belongs to the member %s, not %s: start the node with --name %[1]s; to rename it, drain it and start %[2]s with an empty data directory",
			members.GetMember(slot).Name, self.Name)
	}
	return nil
}

func isNewValidator(status engine.Status) bool { return status.DurableHeight == 0 && !status.Member }

// noteReadiness gives an engine that has resumed the same startTimeout as one that has started. Until
// then a sync would download the blocks that the engine is fetching.
func (s *supervisor) noteReadiness(servesReads bool) {
	if servesReads {
		s.unreadySince = time.Time{}
	} else if s.unreadySince.IsZero() {
		s.unreadySince = time.Now()
	}
}

func (s *supervisor) mayNeedSync(status engine.Status) bool {
	if s.health.getReport().health == engine.Diverged {
		return false
	}
	return status.NeedsSync || !status.ServesReads && (isNewValidator(status) || time.Since(s.unreadySince) > startTimeout)
}
