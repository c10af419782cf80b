package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestLeaverIsRetiredOnlyIfTheChainAdvancesWithoutIt(t *testing.T) {
	t.Parallel()
	buildStatus := func(name string, height uint64) (status inventory.NodeStatus) {
		status.Name, status.AcceptedHeight, status.Detail = name, height, &client.Status{}
		return status
	}
	tracker, startedAt := LeaverTracker{}, time.Now()
	for _, step := range []struct {
		elapsed                  time.Duration
		leaverHeight, headHeight uint64
		expected                 bool
	}{
		{0, 40, 40, false},
		{10 * time.Second, 40, 40, false},
		{20 * time.Second, 40, 40, false},
		{30 * time.Second, 40, 41, false},
		{31 * time.Second, 41, 42, false},
		{36 * time.Second, 41, 50, false},
		{38 * time.Second, 41, 52, true},
	} {
		leaver, observed := buildStatus("n2", step.leaverHeight), inventory.Inventory{IsMember: map[string]bool{"n0": true, "n1": true}}
		observed.Nodes = []inventory.NodeStatus{buildStatus("n0", step.headHeight), leaver}
		isRetired := tracker.ShouldRetire(leaver, startedAt.Add(step.elapsed), func() inventory.Inventory { return observed }, func() bool { return false })
		require.Equal(t, step.expected, isRetired, "%+v", step)
	}
}

func TestLeaverWithPendingTransfersIsRetiredAtTheirTimeout(t *testing.T) {
	t.Parallel()
	for name, detail := range map[string]client.Status{
		"cut off":      {PendingTransfers: 1, LiveCount: 1, RosterSize: 5},
		"full disk":    {PendingTransfers: 1, Reason: "the disk of /data is full", LiveCount: 4, RosterSize: 5},
		"stale roster": {PendingTransfers: 147, Reason: "the disk of /data is full", LiveCount: 1, RosterSize: 6},
	} {
		var leaver, peer inventory.NodeStatus
		leaver.Name, leaver.AcceptedHeight, leaver.Detail = "n5", 22, &detail
		peer.Name, peer.AcceptedHeight, peer.Detail = "n0", 188, &client.Status{LiveCount: 1, RosterSize: 1}
		observed := inventory.Inventory{IsMember: map[string]bool{"n0": true}}
		observed.Nodes = []inventory.NodeStatus{peer, leaver}
		tracker, startedAt := LeaverTracker{}, time.Now()
		const timeout = stuckLeaverTimeout + LeaverPendingTimeout
		for _, elapsed := range []time.Duration{0, stuckLeaverTimeout, timeout - time.Millisecond, timeout} {
			require.Equal(t, elapsed == timeout, tracker.ShouldRetire(leaver, startedAt.Add(elapsed), func() inventory.Inventory { return observed }, func() bool { return false }), "%s after %s", name, elapsed)
		}
	}
}

func TestLeaverWhosePendingTransfersAreDecidedNeedsNoTimeout(t *testing.T) {
	t.Parallel()
	var leaver, peer inventory.NodeStatus
	leaver.Name, leaver.AcceptedHeight, leaver.Detail = "n3", 22, &client.Status{PendingTransfers: 11}
	peer.Name, peer.AcceptedHeight, peer.Detail = "n0", 188, &client.Status{}
	observed := inventory.Inventory{IsMember: map[string]bool{"n0": true}}
	observed.Nodes = []inventory.NodeStatus{peer, leaver}
	tracker, startedAt := LeaverTracker{}, time.Now()
	const retiredAt = stuckLeaverTimeout + leaverCatchUpTimeout
	for _, elapsed := range []time.Duration{0, stuckLeaverTimeout, retiredAt - time.Millisecond, retiredAt} {
		require.Equal(t, elapsed == retiredAt, tracker.ShouldRetire(leaver, startedAt.Add(elapsed), func() inventory.Inventory { return observed }, func() bool { return true }), "after %s", elapsed)
	}
}

func TestWaitForEvictionCountsTowardsThePendingTimeout(t *testing.T) {
	t.Parallel()
	var leaver, peer inventory.NodeStatus
	leaver.Name, leaver.AcceptedHeight, leaver.Detail = "n4", 22, &client.Status{PendingTransfers: 1}
	peer.Name, peer.AcceptedHeight, peer.Detail = "n0", 188, &client.Status{}
	tracker, startedAt := LeaverTracker{}, time.Now()
	const evictedAt = time.Minute
	for _, elapsed := range []time.Duration{0, stuckLeaverTimeout, evictedAt - time.Second, evictedAt, evictedAt + leaverCatchUpTimeout} {
		observed := inventory.Inventory{IsMember: map[string]bool{"n0": true, "n4": elapsed < evictedAt}}
		observed.Nodes = []inventory.NodeStatus{peer, leaver}
		require.Equal(t, elapsed > evictedAt, tracker.ShouldRetire(leaver, startedAt.Add(elapsed), func() inventory.Inventory { return observed }, func() bool { return false }), "after %s", elapsed)
	}
}

func TestSilentLeaverIsRetiredOnlyAfterItsEvictionFromAnAdvancingChain(t *testing.T) {
	t.Parallel()
	const retiredAt = stuckLeaverTimeout + time.Second + LeaverPendingTimeout
	for name, testCase := range map[string]struct {
		isMember, isStalled, stallsLater, isHostUnreachable, isIntermittent, expected bool
	}{
		"evicted":                {expected: true},
		"answers intermittently": {isIntermittent: true, expected: true},
		"in the roster":          {isMember: true},
		"stalled chain":          {isStalled: true},
		"chain stalls later":     {stallsLater: true},
		"unreachable host":       {isHostUnreachable: true},
	} {
		tracker, startedAt := LeaverTracker{}, time.Now()
		for elapsed := time.Duration(0); elapsed <= retiredAt; elapsed += time.Second {
			var leaver, peer inventory.NodeStatus
			leaver.Name, leaver.HostUnreachable = "n4", testCase.isHostUnreachable
			if testCase.isIntermittent && elapsed%(3*time.Second) == 0 {
				leaver.SetDetail(&client.Status{AcceptedHeight: 22, PendingTransfers: 1})
			}
			peer.Name, peer.AcceptedHeight, peer.Detail = "n0", 188, &client.Status{}
			if testCase.stallsLater {
				peer.AcceptedHeight += uint64(min(elapsed, retiredAt/2) / time.Second)
			} else if !testCase.isStalled {
				peer.AcceptedHeight += uint64(elapsed / time.Second)
			}
			observed := inventory.Inventory{IsMember: map[string]bool{"n0": true, "n4": testCase.isMember}}
			observed.Nodes = []inventory.NodeStatus{peer, leaver}
			isRetired := tracker.ShouldRetire(leaver, startedAt.Add(elapsed), func() inventory.Inventory { return observed }, func() bool { return leaver.Detail.PendingTransfers == 0 })
			require.Equal(t, testCase.expected && elapsed == retiredAt, isRetired, "%s after %s", name, elapsed)
		}
	}
}
