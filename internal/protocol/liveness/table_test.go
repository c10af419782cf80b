package liveness

import (
	"testing"
	"time"

	"rowena.example/snownet/internal/chain/roster"
)

func newTable(slotCount roster.Slot) *Table {
	table := &Table{}
	for slot := range slotCount {
		table.ResetSlot(0, slot)
	}
	return table
}

// measureDetection lets slot 1 beat for a second, and returns how long after that it is suspected.
func measureDetection(t *testing.T, queriesPerTick uint64) time.Duration {
	t.Helper()
	observer, origin := newTable(100), newTable(100)
	for tick := range uint64(200) {
		now := time.Duration(tick) * Interval
		if now <= time.Second {
			origin.Beat(now, 1)
		}
		observer.Merge(now, origin.AppendSegment(nil, 1000))
		if observer.Refresh(now, tick*queriesPerTick, now); !observer.IsLive(1) {
			return now - time.Second
		}
	}
	t.Fatal("the silent slot was never suspected")
	return 0
}

func TestTimeoutFollowsTheQueryRate(t *testing.T) {
	if busy, idle := measureDetection(t, 20), measureDetection(t, 1); busy != MinTimeout+Interval || idle != MaxTimeout+Interval {
		t.Errorf("suspected after %s when busy and %s when idle, expected one interval past %s and %s", busy, idle, MinTimeout, MaxTimeout)
	}
}

func TestSegmentsCoverTheTableAndCountersWrap(t *testing.T) {
	const slotCount = 7
	observer, origin := newTable(slotCount), newTable(slotCount)
	for now := time.Duration(1); now < 70_000; now++ {
		for slot := range roster.Slot(slotCount) {
			origin.Beat(now, slot)
		}
		for range 3 {
			observer.Merge(now, origin.AppendSegment(nil, 2+3*counterSize))
		}
		for slot := range roster.Slot(slotCount) {
			if observer.GetLastAdvance(slot) != now {
				t.Fatalf("slot %d did not advance at beat %d", slot, now)
			}
		}
	}
}

func TestRestartedNodeResumesItsCounter(t *testing.T) {
	peer, restarted := newTable(2), newTable(2)
	for range 500 {
		peer.Beat(0, 1)
	}
	restarted.Merge(1, peer.AppendSegment(nil, 100))
	restarted.Beat(2, 1)
	if peer.Merge(3, restarted.AppendSegment(nil, 100)); peer.GetLastAdvance(1) != 3 {
		t.Error("the peer ignored the first beat after the restart")
	}
}

func TestOnlyACounterThatKeepsAdvancingIsConfirmed(t *testing.T) {
	observer, origin, now := newTable(2), newTable(2), time.Duration(0)
	for _, step := range []struct {
		name              string
		silence, beatTime time.Duration
		expected          bool
	}{
		{"trusted after a start", MinTimeout, 0, false},
		{"first heard of", 0, Interval, false},
		{"beating", 0, MinTimeout, true},
		{"silent, and not yet suspected", maxSteadyGap + Interval, 0, false},
		{"its last beats arrive late", 0, 3 * Interval, false},
		{"beating again", 0, MinTimeout, true},
	} {
		now += step.silence
		for range step.beatTime / Interval {
			now += Interval
			origin.Beat(now, 1)
			observer.Merge(now, origin.AppendSegment(nil, 100))
		}
		if observer.Refresh(now, 0, 0); !observer.IsLive(1) || observer.IsConfirmed(now, 1) != step.expected {
			t.Errorf("%s: live is %t and confirmed is %t, expected true and %t", step.name, observer.IsLive(1), observer.IsConfirmed(now, 1), step.expected)
		}
	}
}

func TestSuspicionDoesNotWaitForAFurtherTick(t *testing.T) {
	const silentSince = Interval + time.Millisecond
	table := newTable(100)
	table.Beat(silentSince, 1)
	for tick := range uint64(MinTimeout/Interval) + 2 {
		table.Refresh(time.Duration(tick)*Interval, 100*tick, time.Duration(tick)*Interval)
	}
	now := silentSince + MinTimeout + time.Millisecond
	if table.Refresh(now, 1000, now); table.IsLive(1) {
		t.Errorf("the slot is live after a silence of %s, expected a suspicion after %s", now-silentSince, MinTimeout)
	}
}
