package node

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage"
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
	// maxPublicationDelay is the same for the time that an executed block waits for the history.
	maxPublicationDelay = time.Second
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
	// checkedAt is the time of bootClock from just before engine was read.
	checkedAt time.Duration
	bootClock clock.BootClock
	// head is the published head: the history has every block up to it.
	head     chainHead
	engine   engine.Status
	progress statesync.Progress
}

func (r *healthReport) isConfirmed() bool { return r.servesReads && r.engine.IsConfirmed }

// healthMonitor holds the current report and the observations that outlast a driver.
type healthMonitor struct {
	bootClock     clock.BootClock
	dataDirectory string
	server        *api.Server
	metrics       *metricSet
	logger        *slog.Logger

	// logWrite and historyWrite belong to the log writer and to the publisher.
	logWrite, historyWrite requiredWrite
	// unpublishedSince is when the oldest block that the publisher is appending was executed, or nil.
	unpublishedSince atomic.Pointer[time.Time]
	// snapshotProgressAt is when the write of a snapshot last advanced, or nil if none is under way.
	snapshotProgressAt atomic.Pointer[time.Time]
	// syncError is the failure of the last sync step, or nil.
	syncError      atomic.Pointer[error]
	lastSuspension atomic.Pointer[suspension]
	// drainingPayments has the pending transfers of a draining node, unless they are too many. It is nil for any other.
	drainingPayments atomic.Pointer[[]chain.Payment]
	// newestSnapshot is nil until the node has loaded or reached a scheduled snapshot.
	newestSnapshot atomic.Pointer[snapshotHash]
	// rules is nil until the first driver runs.
	rules atomic.Pointer[ruleView]
	// snapshotProofHeight is that of the block which carries the hash of a snapshot that was loaded unchecked, or 0.
	snapshotProofHeight atomic.Uint64
	// difference says where the results of the last mismatched block differ from its proposer's.
	difference atomic.Pointer[string]
	// firstServedAtUnixMs is 0 until the process serves reads, and constant afterwards.
	firstServedAtUnixMs atomic.Int64
	invalidProposals    invalidProposalFile

	mutex  sync.Mutex
	report healthReport
	// forkReason is set, until the process ends, once peers turn out to follow another chain, or the
	// history to hold another release's outcomes.
	forkReason     string
	oldDiskWarning string
	usage          *diskUsage
	damages        []string
}

func (h *healthMonitor) getReport() healthReport {
	h.mutex.Lock()
	report := h.report
	h.mutex.Unlock()
	if report.isExpired() {
		h.updateReport(func(*healthReport) {})
		report.applyExpiry()
	}
	return report
}

func (h *healthMonitor) isDiskLow() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.usage != nil && h.usage.FreeBytes < lowDiskBytes
}

// updateReport applies change to the report and publishes the result to the API.
func (h *healthMonitor) updateReport(change func(*healthReport)) {
	h.mutex.Lock()
	previous, report := h.report.health, &h.report
	change(report)
	report.applyExpiry()
	if h.forkReason != "" {
		report.health, report.reason, report.servesReads = engine.Diverged, h.forkReason, false
	}
	if report.engine.Member {
		h.oldDiskWarning = ""
	}
	if report.servesReads {
		h.firstServedAtUnixMs.CompareAndSwap(0, time.Now().UnixMilli())
	}
	state := api.State{
		AcceptedHeight: report.head.Height, BlockID: report.head.BlockID, Epoch: report.head.Epoch,
		Health: string(report.health), Reason: report.reason, ServesReads: report.servesReads, IsConfirmed: report.isConfirmed(),
		IsBusy: report.engine.IsBusy,
	}
	h.server.PublishState(state)
	h.mutex.Unlock()
	if state.Health != string(previous) {
		h.logger.Info("health changed", "health", state.Health, "reason", state.Reason, "height", state.AcceptedHeight)
	}
}

func (h *healthMonitor) reportHead(head chainHead) {
	h.updateReport(func(report *healthReport) { report.head = head })
}

// reportStarting sets the verdict of a node without a running engine.
func (h *healthMonitor) reportStarting(phase statesync.Phase, reason string) {
	h.updateReport(func(report *healthReport) {
		*report = healthReport{health: engine.CatchingUp, reason: reason, head: report.head, progress: statesync.Progress{Phase: phase}}
	})
}

// reportEngineStatus sets the verdict of a node with a running engine.
func (h *healthMonitor) reportEngineStatus(status engine.Status, progress statesync.Progress, checkedAt time.Duration) {
	h.invalidProposals.addProposals(status.InvalidProposals)
	if difference := h.difference.Load(); difference != nil && (status.Health == engine.Diverged || status.Disagreement != nil && status.Health == engine.Stalled) {
		status.Reason += "; " + *difference
	}
	diskFault := h.describeDiskFault()
	if status.Counters.ForgeriesWithVerdicts > h.getReport().engine.Counters.ForgeriesWithVerdicts {
		h.logger.Error(describeForgery(status.Forgeries[len(status.Forgeries)-1]))
	}
	h.updateReport(func(report *healthReport) {
		*report = decideHealth(*report, status, progress, diskFault)
		// The node votes meanwhile, since the chain may need it to get there. With a wrong snapshot it rejects that block.
		if height := h.snapshotProofHeight.Load(); report.servesReads && report.head.Height < height {
			report.health, report.servesReads = engine.CatchingUp, false
			report.reason = fmt.Sprintf("no archive node supplied the blocks to check the stored snapshot, so reads wait for block %d, which carries its hash", height)
			report.progress = statesync.Progress{Phase: phaseConfirm, LagBlocks: height - report.head.Height}
		}
		report.checkedAt, report.bootClock = checkedAt, h.bootClock
	})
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
		if report.reason = diskFault; client.IsServing(string(report.health)) || report.health == engine.Stalled {
			report.health = engine.Lagging
		}
	}
	return report
}

// describeDiskFault says why the node cannot write, or returns "".
func (h *healthMonitor) describeDiskFault() string {
	if h.logWrite.isDiskFull.Load() || h.historyWrite.isDiskFull.Load() {
		return fmt.Sprintf("the disk of %s is full; the node resumes by itself once space is freed", h.dataDirectory)
	}
	if duration := max(h.logWrite.getDuration(), h.historyWrite.getDuration()); duration > slowWriteTimeout {
		return fmt.Sprintf("a write to %s has not finished after %s", h.dataDirectory, duration.Truncate(time.Second))
	}
	if since := h.unpublishedSince.Load(); since != nil && time.Since(*since) > maxPublicationDelay {
		return fmt.Sprintf("slow writes to %s delay answers by more than %s", h.dataDirectory, maxPublicationDelay)
	}
	return ""
}

func (h *healthMonitor) reportFork(cause error) {
	h.updateReport(func(*healthReport) {
		h.forkReason = fmt.Sprintf("%v; %s", cause, forkAdvice)
	})
}

// reportOldDisk records why the node has a new key. The status shows it until that key is a member.
func (h *healthMonitor) reportOldDisk(retiredID chain.ValidatorID, evidence string) {
	h.logger.Warn("the disk may lack votes of this validator; continuing with a new key", "old_validator_id", retiredID, "evidence", evidence)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.oldDiskWarning = fmt.Sprintf("the disk is older than the node's last votes (%s), so the node has a new key and keeps its data; "+
		"it votes again once a quorum of the other validators admits it, or after `snownet recover` if too few are left", evidence)
}

func (h *healthMonitor) reportDamage(damage *storage.DamageError) {
	h.logger.Error("moved a damaged file to quarantine; peers will replace what was damaged", "path", damage.Path, "offset", damage.Offset, "reason", damage.Reason)
	h.metrics.damagedFiles.Inc()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.damages = append(h.damages, fmt.Sprintf("%v; the file was moved to quarantine", damage))
	h.damages = h.damages[max(0, len(h.damages)-maxDamageWarnings):]
}

func (h *healthMonitor) reportDiskUsage(usage diskUsage) {
	h.metrics.diskFreeBytes.Set(float64(usage.FreeBytes))
	if usage.FreeBytes < lowDiskBytes && !h.isDiskLow() {
		h.logger.Warn("the disk is nearly full", "free_bytes", usage.FreeBytes, "used_bytes", usage.UsedBytes)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.usage = &usage
}
