package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/protocol/engine"
)

// The phases of a start that fetch nothing. statesync has the others.
const (
	phaseStarting statesync.Phase = "starting"
	phaseRestore  statesync.Phase = "restore"
	// phaseConfirm is the engine's wait for evidence that the node has every acknowledged block.
	phaseConfirm statesync.Phase = "confirm"
)

const (
	// slowWriteTimeout is how long one disk write may take before the node reports itself not ready.
	slowWriteTimeout = 2 * time.Second
	// lowDiskBytes is the free space below which the node warns and pauses its backfill. At the
	// reference load, the log and the history fill it in about five minutes.
	lowDiskBytes      = 256 << 20
	diskUsageInterval = 2 * time.Second
	// maxDamageWarnings bounds the damage reports in the status. The oldest is dropped.
	maxDamageWarnings = 4
)

// forkAdvice follows the report of a fork. Either side may be the right one, so it advises no deletion.
const forkAdvice = "keep this node's data directory, which may hold the only copy of acknowledged blocks; `snownet audit` compares the nodes' chains"

// healthReport is the one verdict behind /v1/status, /readyz and the metrics.
type healthReport struct {
	health      engine.Health
	reason      string
	servesReads bool
	// head is the published head: the history has every block up to it.
	head     chainHead
	engine   engine.Status
	progress statesync.Progress
}

// healthState holds the current report and the observations that outlast a driver.
type healthState struct {
	mutex  sync.Mutex
	report healthReport
	// forkReason is set, until the process ends, once peers turn out to follow another chain, or the
	// history to hold another release's outcomes.
	forkReason     string
	oldDiskWarning string
	usage          *store.Usage
	damages        []string
}

func (h *healthState) getReport() healthReport {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.report
}

func (h *healthState) isDiskLow() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.usage != nil && h.usage.FreeBytes < lowDiskBytes
}

// updateHealth applies change to the report and publishes the result to the API.
func (n *Node) updateHealth(change func(*healthReport)) {
	n.health.mutex.Lock()
	previous, report := n.health.report.health, &n.health.report
	change(report)
	if n.health.forkReason != "" {
		report.health, report.reason, report.servesReads = engine.Diverged, n.health.forkReason, false
	}
	if report.engine.Member {
		n.health.oldDiskWarning = ""
	}
	if report.servesReads {
		n.firstServedAtUnixMs.CompareAndSwap(0, time.Now().UnixMilli())
	}
	state := api.State{AcceptedHeight: report.head.Height, Health: string(report.health), Reason: report.reason, ServesReads: report.servesReads}
	n.server.PublishState(state)
	n.health.mutex.Unlock()
	if state.Health != string(previous) {
		n.logger.Info("health changed", "health", state.Health, "reason", state.Reason, "height", state.AcceptedHeight)
	}
}

func (n *Node) publishHead(head chainHead) {
	n.updateHealth(func(report *healthReport) { report.head = head })
}

// reportStarting sets the verdict of a node without a running engine.
func (n *Node) reportStarting(phase statesync.Phase, reason string) {
	n.updateHealth(func(report *healthReport) {
		*report = healthReport{health: engine.CatchingUp, reason: reason, head: report.head, progress: statesync.Progress{Phase: phase}}
	})
}

// reportEngineStatus sets the verdict of a node with a running engine.
func (n *Node) reportEngineStatus(status engine.Status, progress statesync.Progress) {
	diskFault := n.describeDiskFault()
	n.updateHealth(func(report *healthReport) { *report = decideHealth(*report, status, progress, diskFault) })
}

// decideHealth returns the report that follows previous.
func decideHealth(previous healthReport, status engine.Status, progress statesync.Progress, diskFault string) healthReport {
	report := healthReport{
		health: status.Health, reason: status.Reason, servesReads: status.ServesReads && status.Health != engine.Diverged,
		head: previous.head, engine: status, progress: progress,
	}
	// Reads begin only once the history, too, has every block with which the engine caught up.
	if report.servesReads && !previous.servesReads && report.head.Height < status.DurableHeight {
		report.health, report.reason, report.servesReads = engine.CatchingUp, "indexing the last accepted blocks", false
	}
	// The roster of a node that is far behind may have left, which its engine takes for a stall.
	if report.health == engine.Stalled && !report.servesReads && progress.LagBlocks > 0 {
		report.health, report.reason = engine.CatchingUp, fmt.Sprintf("%d blocks behind its peers", progress.LagBlocks)
	}
	switch {
	case report.health == engine.CatchingUp && progress.Phase == "":
		report.progress = statesync.Progress{Phase: phaseConfirm, LagBlocks: status.NetworkHeight - min(status.NetworkHeight, status.DurableHeight)}
	case report.health == engine.CatchingUp && progress.IsLagGrowing:
		report.reason = fmt.Sprintf("losing ground: %d blocks behind and importing %.1f blocks/s, fewer than the network accepts", progress.LagBlocks, progress.BlocksPerSecond)
	}
	if diskFault != "" && report.health != engine.Diverged {
		if report.reason = diskFault; report.health == engine.Serving || report.health == engine.Stalled {
			report.health = engine.Lagging
		}
	}
	return report
}

// describeDiskFault says why the node cannot write, or returns "".
func (n *Node) describeDiskFault() string {
	if n.logWrite.isDiskFull.Load() || n.historyWrite.isDiskFull.Load() {
		return fmt.Sprintf("the disk of %s is full; the node resumes by itself once space is freed", n.config.DataDirectory)
	}
	if duration := max(n.logWrite.getDuration(), n.historyWrite.getDuration()); duration > slowWriteTimeout {
		return fmt.Sprintf("a write to %s has not finished after %s", n.config.DataDirectory, duration.Truncate(time.Second))
	}
	return ""
}

func (n *Node) reportFork(cause error) {
	n.updateHealth(func(*healthReport) {
		n.health.forkReason = fmt.Sprintf("%v; %s", cause, forkAdvice)
	})
}

// reportOldDisk records why the node has a new key. The status shows it until that key is a member.
func (n *Node) reportOldDisk(retiredID chain.ValidatorID, evidence string) {
	n.logger.Warn("the disk may lack votes of this validator; continuing with a new key", "old_validator_id", retiredID, "evidence", evidence)
	n.health.mutex.Lock()
	defer n.health.mutex.Unlock()
	n.health.oldDiskWarning = fmt.Sprintf("the disk is older than the node's last votes (%s), so the node has a new key and keeps its data; "+
		"it votes again once a quorum of the other validators admits it, or after `snownet recover` if too few are left", evidence)
}

func (n *Node) reportDamage(damage *store.DamageError) {
	n.logger.Error("moved a damaged file to quarantine; peers will replace what was damaged", "path", damage.Path, "offset", damage.Offset, "reason", damage.Reason)
	n.metrics.damagedFiles.Inc()
	n.health.mutex.Lock()
	defer n.health.mutex.Unlock()
	n.health.damages = append(n.health.damages, fmt.Sprintf("%v; the file was moved to quarantine", damage))
	n.health.damages = n.health.damages[max(0, len(n.health.damages)-maxDamageWarnings):]
}

// watchDisk does the periodic disk work in the background, so that a frozen disk does not block the
// status. It ends the session if files that a restart needs are gone.
func (s *session) watchDisk(ctx context.Context) error {
	for ; ctx.Err() == nil; clock.Sleep(ctx, diskUsageInterval) {
		if err := s.storage.CheckFiles(); errors.Is(err, store.ErrFileRemoved) {
			return err
		}
		_ = s.archives.Refresh(s.network.ListPeers(), time.Now()) // The next call repeats a failed write.
		usage, err := s.storage.GetUsage()
		if err != nil {
			continue // A file was removed during the listing.
		}
		s.metrics.diskFreeBytes.Set(float64(usage.FreeBytes))
		if usage.FreeBytes < lowDiskBytes && !s.health.isDiskLow() {
			s.logger.Warn("the disk is nearly full", "free_bytes", usage.FreeBytes, "used_bytes", usage.UsedBytes)
		}
		s.health.mutex.Lock()
		s.health.usage = &usage
		s.health.mutex.Unlock()
	}
	return nil
}
