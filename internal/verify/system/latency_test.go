package system

import (
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/platform/process"
)

const (
	// maxLatency is that of P3.
	maxLatency = 2 * time.Second
	// A run with a late transfer continues until that has an answer or the age lateAnswerTimeout.
	lateAnswerTimeout = 30 * time.Second
	// While a transfer under P3 is older than minTracedAge, the record gets each node's view in every traceInterval in which it changes.
	minTracedAge, traceInterval = 250 * time.Millisecond, 50 * time.Millisecond
)

// isTimed reports whether P3 applies to sent. The caller holds the world's mutex.
func (c *clients) isTimed(sent *submission) bool {
	return !sent.hasConflict && sent.submittedAt.After(c.disturbedAt)
}

// checkLatency reports whether P3 applies to sent. The first late transfer is the run's violation. The caller holds the mutex.
func (w *world) checkLatency(sent *submission) (isTimed bool) {
	c, age := w.clients, time.Since(sent.submittedAt)
	if sent == c.late && age > lateAnswerTimeout {
		w.failLocked("P3", "it has no answer after %s", age)
	}
	if w.ctx.Err() != nil || sent != c.late && !c.isTimed(sent) {
		return false
	}
	if age > c.maxTimedLatency {
		c.slowest, c.maxTimedLatency = sent, age
	}
	if age > maxLatency && c.late == nil {
		c.late = sent
		w.addViolation("P3", fmt.Sprintf("%+v, sent at %.3f s, had no answer for %s, while 80%% of the roster was up", sent.Payment, sent.submittedAt.Sub(w.startedAt).Seconds(), maxLatency))
	}
	return true
}

// traceDelays records the roles and heights that explain a slow transfer, which the nodes do not log.
func (w *world) traceDelays() {
	c, previousViews := w.clients, map[string]string{}
	isSlow := func(sent *submission) bool { return c.isTimed(sent) && time.Since(sent.submittedAt) > minTracedAge }
	writeChange := func(name, view string) {
		if view != previousViews[name] {
			previousViews[name] = view
			w.writeLine("trace", "%s %s", name, view)
		}
	}
	for w.sleep(traceInterval) {
		if !readLocked(w, func() bool { return slices.ContainsFunc(c.outstanding, isSlow) }) {
			clear(previousViews)
			continue
		}
		stats := c.pool.Load().GetStats()
		writeChange("pool", fmt.Sprintf("connected=%d serving=%d queued=%d resent=%d", stats.Connected, stats.Serving, stats.Queued, stats.Resent))
		for _, running := range w.listRunningNodes() {
			if running.GetState() == process.Running {
				writeChange(running.config.Name, running.describeView())
			}
		}
	}
}

func (n *nodeProcess) describeView() string {
	status := n.node.GetStatus()
	var demotions []string
	for _, demotion := range status.Demotions {
		demotions = append(demotions, fmt.Sprint(demotion.Name, "@", demotion.Height))
	}
	return fmt.Sprintf("height=%d+%d live=%d/%d proposer=%s backup=%s demoted=%v proposed=%d pending=%d verdict_timeouts=%d", status.AcceptedHeight, status.UndecidedBlocks,
		status.LiveCount, status.RosterSize, status.Proposer, status.Backup, demotions, status.Counters["proposed_blocks"], status.PendingTransfers, status.Counters["verdict_timeouts"])
}

// describeSlowest needs the mutex. scripts/run-system-seeds.sh reads its result.
func (w *world) describeSlowest() string {
	if w.clients == nil || w.clients.slowest == nil {
		return "none"
	}
	return fmt.Sprintf("%.3f s, sent at %.3f s", w.clients.maxTimedLatency.Seconds(), w.clients.slowest.submittedAt.Sub(w.startedAt).Seconds())
}
