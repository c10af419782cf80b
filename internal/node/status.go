package node

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"runtime/metrics"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/cpuload"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/verification"
	"rowena.example/snownet/internal/storage/store"
)

// skewWarningThreshold is the clock skew that the status warns of. Skew affects no promise.
const skewWarningThreshold = 5 * time.Second

// GetStatus implements api.Backend. It touches neither the engine nor the disk, so it answers in
// every state.
func (n *Node) GetStatus() client.Status {
	report := n.health.getReport()
	status := client.Status{
		Name: n.config.Name, Site: n.config.Site, Release: n.config.Release, GenesisHash: n.config.GenesisHash.String(),
		Health: string(report.health), Reason: report.reason,
		Epoch: new(report.head.Epoch), AcceptedHeight: report.head.Height, LagMs: report.engine.Lag.Milliseconds(),
		Member: report.engine.Member, Voting: report.engine.Voting, Archive: n.isArchive(),
		RosterSize: report.engine.RosterSize, LiveCount: report.engine.LiveCount,
		Proposer: report.engine.Proposer, Backup: report.engine.Backup, Collectors: report.engine.Collectors,
		HistoryFromHeight: report.head.Height + 1, Bottleneck: report.engine.Bottleneck,
		PendingTransfers: report.engine.PendingTransfers, PooledTransfers: report.engine.PooledTransfers, UndecidedBlocks: report.engine.UndecidedBlocks,
		PID: n.pid, CredentialVersion: n.getCredentialVersion(), StartedAtUnixMs: n.startedAt.UnixMilli(), FirstServedAtUnixMs: n.health.firstServedAtUnixMs.Load(),
		CPUSeconds: cpuload.ReadProcessTime().Seconds(),
		Counters:   listEngineCounters(report.engine.Counters), Traffic: n.metrics.readTraffic(n.config.GenesisHash),
	}
	if payments := n.health.drainingPayments.Load(); payments != nil {
		status.PendingIDs = collections.Map(*payments, func(payment chain.Payment) string { return payment.FormatID(n.config.GenesisHash) })
	}
	status.DisputedBy = report.engine.DisputedBy
	if report.engine.Slowness != "" && report.health == engine.Serving {
		status.Warnings = append(status.Warnings, "slower than its peers: "+report.engine.Slowness)
	}
	if found := report.engine.Disagreement; found != nil {
		status.Disagreement = &client.Disagreement{
			Height: found.Height, BlockID: found.BlockID.String(), Proposer: found.Proposer,
			ClaimedResult: found.Claimed.String(), ComputedResult: found.Computed.String(), Cause: found.Cause,
		}
	}
	for _, demotion := range report.engine.Demotions {
		status.Demotions = append(status.Demotions, client.Demotion{Name: demotion.Name, Fault: string(demotion.Fault), Height: demotion.Height})
	}
	n.addVerdictStatus(&status, &report.engine)
	status.InvalidProposals = n.health.invalidProposals.listProposals()
	status.MemoryBytes, status.PeakMemoryBytes = readResidentBytes()
	if !report.head.BlockID.IsZero() {
		status.AcceptedBlockID, status.Digest = report.head.BlockID.String(), report.head.digest.String()
		status.Position = client.Position{Height: report.head.Height, BlockID: status.AcceptedBlockID, Epoch: report.head.Epoch}
	}
	status.Unconfirmed = client.NegatedBool(!report.isConfirmed())
	maps.Copy(status.Counters, n.server.GetCounters())
	if last := n.health.lastSuspension.Load(); last != nil {
		status.Counters["last_suspension_begin_unix_ms"] = uint64(last.begin.UnixMilli())
		status.Counters["last_suspension_end_unix_ms"] = uint64(last.end.UnixMilli())
		status.EarlierSuspensions = last.earlier
	}
	n.health.addDiskStatus(&status)
	if s := n.currentSession.Load(); s != nil {
		s.addSessionStatus(&status)
		if report.progress.Phase == "" {
			report.progress = s.backfiller.GetProgress()
		}
	}
	status.Sync = newSyncStatus(report.progress)
	return status
}

func (n *Node) addVerdictStatus(status *client.Status, report *engine.Status) {
	status.Verify, status.ReliesOnVerdicts = string(report.Verify), report.IsOverBudget
	for _, forgery := range report.Forgeries {
		status.Forgeries = append(status.Forgeries, client.Forgery{
			Height: forgery.Height, BlockID: forgery.BlockID.String(), Index: forgery.Index, TransferID: forgery.Payment.FormatID(n.config.GenesisHash),
		})
	}
	if len(report.Forgeries) > 0 {
		status.Warnings = append(status.Warnings, describeForgery(report.Forgeries[0]))
	}
}

func describeForgery(forgery verification.Forgery) string {
	return fmt.Sprintf("transfer %d of block %d (%s) has an invalid signature, although three machines found it valid; if that block is accepted, the transfer stands. "+
		"Check the machines and this release", forgery.Index, forgery.Height, forgery.Payment.Describe())
}

func newSyncStatus(progress statesync.Progress) client.SyncStatus {
	return client.SyncStatus{Phase: string(progress.Phase), LagBlocks: progress.LagBlocks, BlocksPerSecond: progress.BlocksPerSecond, EtaMs: progress.TimeLeft.Milliseconds()}
}

func (h *healthMonitor) addDiskStatus(status *client.Status) {
	if fault := h.describeDiskFault(); fault != "" && fault != status.Reason {
		status.Warnings = append(status.Warnings, fault)
	}
	if fault := h.describeSnapshotFault(); fault != "" {
		status.Warnings = append(status.Warnings, fault)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	status.Warnings = slices.Concat(status.Warnings, h.damages)
	if h.oldDiskWarning != "" {
		status.Warnings = append(status.Warnings, h.oldDiskWarning)
	}
	if usage := h.usage; usage != nil {
		status.DiskBytes, status.DiskFullInSeconds = uint64(usage.UsedBytes), uint64(usage.timeUntilFull.Seconds())
		if usage.timeUntilFull > 0 && usage.timeUntilFull < diskFullWarningTime {
			status.Warnings = append(status.Warnings, fmt.Sprintf("at the recent rate, the archive's disk at %s is full in %s; enlarge it, or add an archive node with more space",
				h.dataDirectory, usage.timeUntilFull.Round(time.Minute)))
		}
		if usage.FreeBytes < lowDiskBytes {
			status.Warnings = append(status.Warnings, fmt.Sprintf("the disk of %s has %d MiB left; free space or lower retention_bytes", h.dataDirectory, usage.FreeBytes>>20))
		}
	}
}

func (s *session) addSessionStatus(status *client.Status) {
	n := s.node
	status.Instance = n.GetInstance().String()
	status.ValidatorID = s.self.ID.String()
	var synced []interval.Range
	if accumulator := n.storage.History.GetAccumulator(); accumulator != nil {
		synced = interval.Merge(n.storage.History.ListSyncedRanges(), n.storage.History.ListStubRanges())
		n.addWithheldStatus(status, accumulator.GetHead().Height)
	}
	status.HistoryRanges = convertRanges(synced)
	s.addArchiveStatus(status)
	if !status.Archive {
		status.RetentionBytes = cmp.Or(n.config.RetentionBytes, store.DefaultRetentionBytes)
	}
	if last := len(synced) - 1; last >= 0 && synced[last].Last >= max(status.AcceptedHeight, 1) {
		status.HistoryFromHeight = synced[last].First
	}
	if manifests := n.storage.Snapshots.ListScheduled(); len(manifests) > 0 {
		status.SnapshotHeight = manifests[0].Height
	}
	if newest := n.health.newestSnapshot.Load(); newest != nil {
		status.SnapshotHeight, status.SnapshotHash = newest.height, newest.hash.String()
	}
	if rules := n.health.rules.Load(); rules != nil {
		status.Rules = rules.buildStatus()
	}
	if conflict := s.network.GetVersionConflict(); conflict != "" {
		status.Warnings = append(status.Warnings, conflict)
	} else if cause := cmp.Or(s.network.GetIsolationCause(), s.network.GetIPVersionConflict()); cause != "" && !client.IsServing(status.Health) {
		status.Warnings = append(status.Warnings, cause)
	}
	skew := s.network.GetClockSkew()
	if status.ClockSkewMs = skew.Milliseconds(); skew.Abs() > skewWarningThreshold {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the clock differs from the peers' median by %s", skew.Round(time.Second)))
	}
	if err := n.health.syncError.Load(); err != nil {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the last sync step failed: %v", *err))
	}
	for name, value := range s.network.GetCounters() {
		status.Counters["p2p_"+name] = value
	}
	status.Counters["sync_bytes_received"] = s.syncClient.GetReceivedBytes()
}

func convertRanges(ranges []interval.Range) (converted []client.HeightRange) {
	for _, heights := range ranges {
		converted = append(converted, client.HeightRange(heights))
	}
	return converted
}

func listEngineCounters(counters engine.Counters) map[string]uint64 {
	return map[string]uint64{
		"queries": counters.Queries, "rounds": counters.Rounds, "round_timeouts": counters.RoundTimeouts,
		"proposed_blocks": counters.ProposedBlocks, "abandoned_blocks": counters.AbandonedBlocks,
		"invalid_blocks": counters.InvalidBlocks, "dropped_blocks": counters.DroppedBlocks,
		"fetch_requests": counters.FetchRequests, "later_ballots": counters.LaterBallots,
		"resent_transfers": counters.ResentTransfers, "dropped_transfers": counters.DroppedTransfers,
		"refused_transfers": counters.RefusedTransfers, "malformed_packets": counters.MalformedPackets,
		"invalid_transfers": counters.InvalidTransfers, "rival_conflicts": counters.RivalConflicts,
		"sampled_acceptances": counters.SampledAcceptances, "counted_acceptances": counters.CountedAcceptances, "adopted_acceptances": counters.AdoptedAcceptances,
		"route_timeouts": counters.RouteTimeouts, "relay_timeouts": counters.RelayTimeouts, "demotions": counters.Demotions, "damaged_chunks": counters.DamagedChunks,
		"verified_signatures": counters.VerifiedSignatures, "covered_signatures": counters.CoveredSignatures, "issued_verdicts": counters.IssuedVerdicts,
		"shared_signatures": counters.SharedSignatures, "sharing_timeouts": counters.SharingTimeouts,
		"verdict_timeouts": counters.VerdictTimeouts, "incomplete_verdicts": counters.IncompleteVerdicts, "forgeries_with_verdicts": counters.ForgeriesWithVerdicts,
		"rival_heights": counters.RivalHeights, "near_even_splits": counters.NearEvenSplits,
	}
}

// readResidentBytes returns the resident set size and its peak. Without /proc, both are the Go
// runtime's mapped memory.
func readResidentBytes() (current, peak uint64) {
	data, _ := os.ReadFile("/proc/self/status")
	if _, fields, found := strings.Cut(string(data), "VmHWM:"); found {
		if _, err := fmt.Sscanf(fields, "%d kB\nVmRSS: %d", &peak, &current); err == nil {
			return current << 10, peak << 10
		}
	}
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	current = samples[0].Value.Uint64() - samples[1].Value.Uint64()
	return current, current
}
