package cluster

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/knownissue"
)

func TestLeaverIsRetiredOnlyIfTheChainAdvancesWithoutIt(t *testing.T) {
	t.Parallel()
	buildStatus := func(name string, height uint64) (status NodeStatus) {
		status.Name, status.AcceptedHeight, status.Detail = name, height, &client.Status{}
		return status
	}
	tracker, startedAt := leaverTracker{}, time.Now()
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
		leaver, observed := buildStatus("n2", step.leaverHeight), observation{isMember: map[string]bool{"n0": true, "n1": true}}
		observed.Nodes = []NodeStatus{buildStatus("n0", step.headHeight), leaver}
		isRetired := tracker.shouldRetire(leaver, startedAt.Add(step.elapsed), func() observation { return observed })
		require.Equal(t, step.expected, isRetired, "%+v", step)
	}
}

func TestOnlyAConnectedLeaverWithADiskFaultHasSentItsPendingTransfers(t *testing.T) {
	t.Parallel()
	const fullDisk = "the disk of /data is full; the node resumes by itself once space is freed"
	for _, test := range []struct {
		detail   client.Status
		cuts     []uint64
		expected bool
	}{
		{client.Status{}, []uint64{1}, false},
		{client.Status{PendingTransfers: 1}, nil, true},
		{client.Status{PendingTransfers: 1, Reason: fullDisk}, nil, false},
		{client.Status{PendingTransfers: 1, Reason: fullDisk}, []uint64{1}, true},
		{client.Status{PendingTransfers: 1, Reason: fullDisk, LiveCount: 1, RosterSize: 5}, nil, true},
		{client.Status{PendingTransfers: 1, Reason: fullDisk, LiveCount: 4, RosterSize: 5}, nil, false},
		{client.Status{PendingTransfers: 1, Warnings: []string{"a write to /data has not finished after 9s"}}, nil, false},
	} {
		var status NodeStatus
		status.Detail, status.Cuts = &test.detail, test.cuts
		require.Equal(t, test.expected, mayHoldUnsentTransfers(status), "%+v", test)
	}
}

func TestReconnectedLeaverIsRetiredOnlyAfterTheResendTimeout(t *testing.T) {
	t.Parallel()
	var leaver, peer NodeStatus
	leaver.Name, leaver.AcceptedHeight, leaver.Detail = "n2", 40, &client.Status{PendingTransfers: 1, Reason: "the disk of /data is full", RosterSize: 5}
	peer.Name, peer.AcceptedHeight, peer.Detail = "n0", 50, &client.Status{}
	observed := observation{isMember: map[string]bool{"n0": true}}
	observed.Nodes = []NodeStatus{peer, leaver}
	tracker, startedAt := leaverTracker{}, time.Now()
	shouldStop := func(elapsed time.Duration, liveCount int) bool {
		leaver.Detail.LiveCount = liveCount
		return tracker.shouldRetire(leaver, startedAt.Add(elapsed), func() observation { return observed }) && !mayHoldUnsentTransfers(leaver)
	}
	for _, elapsed := range []time.Duration{0, 10 * time.Second, 20 * time.Second} {
		require.False(t, shouldStop(elapsed, 1))
	}
	require.False(t, shouldStop(21*time.Second, 5))
	require.True(t, shouldStop(20*time.Second+leaverResendTimeout, 5))
}

// The status is the one that a connected node with a full disk reports after five of six nodes have left the roster.
func TestConnectedLeaverWithAStaleRosterIsRetired(t *testing.T) {
	t.Parallel()
	var leaver, peer NodeStatus
	leaver.Name, leaver.AcceptedHeight = "n5", 22
	leaver.Detail = &client.Status{PendingTransfers: 147, Reason: "the disk of /data is full", LiveCount: 1, RosterSize: 6}
	peer.Name, peer.AcceptedHeight, peer.Detail = "n0", 188, &client.Status{LiveCount: 1, RosterSize: 1}
	observed := observation{isMember: map[string]bool{"n0": true}}
	observed.Nodes = []NodeStatus{peer, leaver}
	tracker, startedAt, isStuck := leaverTracker{}, time.Now(), false
	for _, elapsed := range []time.Duration{0, 20 * time.Second, 40 * time.Second} {
		isStuck = tracker.shouldRetire(leaver, startedAt.Add(elapsed), func() observation { return observed })
	}
	require.True(t, isStuck)
	var violation error
	if mayHoldUnsentTransfers(leaver) {
		violation = errors.New("n5 counts as cut off, so the drain waits for its pending transfers")
	}
	knownissue.ExpectFailure(t, "drain-waits-behind-stale-roster", violation)
}
