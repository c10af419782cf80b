package plan

import (
	"cmp"
	"time"

	"rowena.example/snownet/internal/operator/inventory"
)

const (
	// stuckLeaverTimeout is how long a draining node's height may stand still. Even an idle chain grows every second.
	stuckLeaverTimeout = 5 * time.Second
	// leaverCatchUpTimeout is how long it may then be behind, since the chain may just have resumed after a stall.
	leaverCatchUpTimeout = 2 * time.Second
	// LeaverPendingTimeout is how long a node with pending transfers must also have been behind, in the roster or
	// outside it. It forwards them if it is reconnected.
	LeaverPendingTimeout = 20 * time.Second
)

// leaverProgress is a draining node's height, when it reached it, since when a greater one is known,
// and since when the node has also been outside the roster.
type leaverProgress struct {
	height uint64
	// silentHeight stands in for the height of a node that does not answer. It is the highest head of the earlier checks.
	silentHeight                          uint64
	advancedAt, behindSince, outsideSince time.Time
}

// LeaverTracker has the progress of each draining node, by name.
type LeaverTracker map[string]leaverProgress

// ShouldRetire records status, and reports whether the node has left the roster and does not follow the chain.
// One that is at the head of a stalled chain must keep running, because the chain may need it as its spare.
// arePendingDecided reports whether the network has decided all of its pending transfers, which then need no timeout.
// A process that does not answer may be at the head, and may have pending transfers.
func (l LeaverTracker) ShouldRetire(status inventory.NodeStatus, now time.Time, observeNetwork func() inventory.Inventory, arePendingDecided func() bool) bool {
	progress, isKnown := l[status.Name]
	isSilent := status.Detail == nil
	if !isKnown || isSilent && IsUncontrolled(status) || !isSilent && status.AcceptedHeight != progress.height {
		l[status.Name] = leaverProgress{height: status.AcceptedHeight, advancedAt: now}
		return false
	}
	if now.Sub(progress.advancedAt) < stuckLeaverTimeout {
		return false
	}
	observed := observeNetwork()
	headHeight, _ := observed.GetHead()
	earlierHeight := cmp.Or(progress.silentHeight, headHeight)
	if isSilent {
		progress.silentHeight = max(earlierHeight, headHeight)
		l[status.Name] = progress
	}
	if headHeight <= progress.height || isSilent && headHeight <= earlierHeight {
		return false
	}
	isOutside := observed.IsMember != nil && !observed.IsMember[status.Name]
	progress.behindSince = cmp.Or(progress.behindSince, now)
	if isOutside {
		progress.outsideSince = cmp.Or(progress.outsideSince, now)
	}
	l[status.Name] = progress
	return isOutside && now.Sub(progress.outsideSince) >= leaverCatchUpTimeout &&
		(now.Sub(progress.behindSince) >= LeaverPendingTimeout || !isSilent && (status.Detail.PendingTransfers == 0 || arePendingDecided()))
}

// IsBehind reports whether ShouldRetire has found that the named node has left the roster and does not follow the chain.
func (l LeaverTracker) IsBehind(name string) bool { return !l[name].outsideSince.IsZero() }
