package plan

import (
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

const (
	// maxStartAttempts bounds the calls that one operation makes to start one node.
	maxStartAttempts = 2
	// isolationTimeout is how long a running node may look for its peers.
	isolationTimeout = 5 * time.Second
)

// StartHistory is what one operation that starts a network knows of each node, by name. No function modifies it.
type StartHistory map[string]startRecord

type startRecord struct {
	// attemptCount is maxStartAttempts once the node has been seen running, or has been started.
	attemptCount int
	// isStarted means that the operation has given the node the present bootstrap addresses.
	isStarted bool
	// wasRunning means that the operation has found the node running, and has not started it since.
	wasRunning bool
	// isolatedSince is the time since which the node has heard none of its running peers, or zero.
	isolatedSince time.Time
}

func (h StartHistory) clone() StartHistory {
	cloned := StartHistory{}
	maps.Copy(cloned, h)
	return cloned
}

// DecideStarts starts or resumes each node that needs it and has attempts left. A node that another command
// stops later stays stopped.
func DecideStarts(history StartHistory, observed []inventory.NodeStatus) (Steps, StartHistory) {
	next := history.clone()
	return decideEach(observed, func(status inventory.NodeStatus) (host.Action, Reason) {
		record := next[status.Name]
		defer func() { next[status.Name] = record }()
		if !record.isStarted && record.wasRunning && status.PID == 0 && status.StopCause == inventory.ProcessGone {
			// The node may have been about to exit for a stop whose command was interrupted.
			record.attemptCount, record.wasRunning = 0, false
		}
		switch {
		case status.Reserved != "":
			return "", IsReservedByOther
		case IsUncontrolled(status):
			return "", HasNoControllingHost
		case record.attemptCount >= maxStartAttempts:
			return "", HasNoAttemptLeft
		case status.Paused:
			record.attemptCount++
			return host.Resume, IsPaused
		case status.MissedDrain && status.PID == 0:
			record.attemptCount++
			return host.Drain, MissedItsDrain
		case !status.IsPresent():
			return "", IsNotPresent
		case status.PID == 0:
			record.attemptCount++
			return host.Start, IsStopped
		case status.Detail != nil && status.Health != client.HealthDraining:
			// Any other process may be exiting for a stop whose command was interrupted.
			record.attemptCount, record.wasRunning = maxStartAttempts, true
		}
		return "", NeedsNoChange
	}), next
}

// RecordSuccesses returns the history after succeeded, which are among the steps of DecideStarts.
func (h StartHistory) RecordSuccesses(succeeded Steps) StartHistory {
	next := h.clone()
	for _, step := range succeeded {
		record := next[step.Name]
		record.attemptCount, record.isStarted = maxStartAttempts, step.Action != host.Resume
		next[step.Name] = record
	}
	return next
}

// DecideIsolatedRestarts gives host.Start, once, to each node that was already running and hears no peer although no fault
// explains that. All the addresses that it knows may be outdated. The caller stops those nodes first.
func DecideIsolatedRestarts(history StartHistory, observed []inventory.NodeStatus, now time.Time) (Steps, StartHistory) {
	answering := collections.Filter(observed, func(status inventory.NodeStatus) bool { return status.Detail != nil && !HasFailed(status) })
	expectsPeers, next := len(answering) > 1 && !slices.ContainsFunc(observed, inventory.NodeStatus.HasNetworkFault), history.clone()
	return decideEach(observed, func(status inventory.NodeStatus) (host.Action, Reason) {
		record := next[status.Name]
		defer func() { next[status.Name] = record }()
		isIsolated := status.Detail != nil && status.Detail.LiveCount <= 1 && status.Detail.RosterSize > 1 && !status.IsServing() && !HasFailed(status)
		switch {
		case !expectsPeers || !isIsolated || record.isStarted || status.Reserved != "":
			record.isolatedSince = time.Time{}
		case record.isolatedSince.IsZero():
			record.isolatedSince = now
		case now.Sub(record.isolatedSince) >= isolationTimeout:
			record.isStarted = true
			return host.Start, HearsNoPeer
		}
		return "", NeedsNoChange
	}), next
}

// DecideHolderStarts starts the stopped ones of leavers whose blocks must be copied.
func DecideHolderStarts(leavers []inventory.NodeStatus) Steps {
	return decideEach(leavers, func(status inventory.NodeStatus) (host.Action, Reason) {
		switch {
		case status.Reserved != "":
			return "", IsReservedByOther
		case IsUncontrolled(status):
			return "", HasNoControllingHost
		case status.Health == inventory.HealthStopped:
			return host.Start, MayHoldSoleCopy
		}
		return "", NeedsNoChange
	})
}

// DecideAdoptions gives a new key only to those of named whose data directory is not proven to be available.
// Their hosts check that again.
func DecideAdoptions(named []inventory.NodeStatus) Steps {
	return decideEach(named, func(status inventory.NodeStatus) (host.Action, Reason) {
		if status.PID != 0 || status.RecordMissing || status.Disk.IsAvailable() {
			return "", NeedsNoChange
		}
		return host.Adopt, DiskIsUnavailable
	})
}
