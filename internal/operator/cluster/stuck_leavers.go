package cluster

import (
	"regexp"
	"slices"
	"time"
)

const (
	// stuckLeaverTimeout is how long a draining node's height may stand still. Even an idle chain grows every second.
	stuckLeaverTimeout = 5 * time.Second
	// leaverCatchUpTimeout is how long it may then be behind, since the chain may just have resumed after a stall.
	leaverCatchUpTimeout = 2 * time.Second
	// leaverResendTimeout is how long a reconnected node has to forward its pending transfers.
	leaverResendTimeout = 5 * time.Second
)

// leaverProgress is a draining node's height, when it reached it, and since when a greater one is known.
type leaverProgress struct {
	height                  uint64
	advancedAt, behindSince time.Time
	// unsentAt is when mayHoldUnsentTransfers was last true.
	unsentAt time.Time
}

// leaverTracker has the progress of each draining node, by name.
type leaverTracker map[string]leaverProgress

// shouldRetire records status, and reports whether the node has left the roster and does not follow the chain.
// One that is at the head of a stalled chain must keep running, because the chain may need it as its spare.
func (l leaverTracker) shouldRetire(status NodeStatus, now time.Time, observeNetwork func() observation) bool {
	progress, isKnown := l[status.Name]
	if !isKnown || status.Detail == nil || status.AcceptedHeight != progress.height {
		l[status.Name] = leaverProgress{height: status.AcceptedHeight, advancedAt: now}
		return false
	}
	if mayHoldUnsentTransfers(status) {
		progress.unsentAt = now
		l[status.Name] = progress
	} else if status.Detail.PendingTransfers > 0 && now.Sub(progress.unsentAt) < leaverResendTimeout {
		return false
	}
	if now.Sub(progress.advancedAt) < stuckLeaverTimeout {
		return false
	}
	observed := observeNetwork()
	if headHeight, _ := observed.GetHead(); headHeight <= progress.height || observed.isMember == nil || observed.isMember[status.Name] {
		return false
	}
	if progress.behindSince.IsZero() {
		progress.behindSince = now
		l[status.Name] = progress
	}
	return now.Sub(progress.behindSince) >= leaverCatchUpTimeout
}

// diskFaultPattern matches the reason or warning of a node that cannot write. No other field of its status says that.
var diskFaultPattern = regexp.MustCompile(`the disk of .* is full|a write to .* has not finished`)

// mayHoldUnsentTransfers reports whether stopping an answering node may drop pending transfers. One that is connected
// but cannot write has forwarded them, and never learns their outcomes.
func mayHoldUnsentTransfers(status NodeStatus) bool {
	hasDiskFault := diskFaultPattern.MatchString(status.Detail.Reason) || slices.ContainsFunc(status.Detail.Warnings, diskFaultPattern.MatchString)
	isCutOff := len(status.Cuts) > 0 || 2*status.Detail.LiveCount < status.Detail.RosterSize
	return status.Detail.PendingTransfers > 0 && (!hasDiskFault || isCutOff)
}
