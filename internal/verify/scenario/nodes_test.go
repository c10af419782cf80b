package scenario

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/verify/finding"
)

func requireVerdict(t *testing.T, r *rehearsal, expected finding.Verdict, text string) {
	t.Helper()
	run := r.buildRun()
	require.Equal(t, expected, run.Verdict, run.Format())
	if expected != finding.Pass {
		require.Contains(t, run.Format(), text)
	}
}

func stopProcess(status *inventory.NodeStatus) {
	status.PID, status.Health = 0, inventory.HealthStopped
}

// TestCrashAfterARestart restarts n0 before the sample at 1 s.
func TestCrashAfterARestart(t *testing.T) {
	type changes []func(*inventory.NodeStatus)
	for name, test := range map[string]struct {
		samples          changes
		loggedStartCount int
		expected         finding.Verdict
	}{
		"no crash":                    {changes{changeProcess, changeProcess}, 2, finding.Pass},
		"dies before any sample":      {changes{stopProcess}, 2, finding.Fail},
		"dies after one sample":       {changes{changeProcess, stopProcess}, 2, finding.Fail},
		"restarted by its agent":      {changes{changeProcess, func(status *inventory.NodeStatus) { status.PID = 3 }}, 2, finding.Fail},
		"restarted before any sample": {changes{changeProcess}, 3, finding.Fail},
	} {
		t.Run(name, func(t *testing.T) {
			r := newPassingRehearsal(t)
			recordEvent(r, -time.Second, events.Start)
			recordEvent(r, 100*time.Millisecond, events.Kill)
			recordEvent(r, 900*time.Millisecond, events.Start)
			for _, change := range test.samples {
				recordSample(r, change)
			}
			for range test.loggedStartCount {
				r.logs["n0"] = append(r.logs["n0"], logRecord{Time: r.timeZero, Message: logStarted})
			}
			requireVerdict(t, r, test.expected, "exited by itself")
		})
	}
}

func TestStackDumpOfADrainingNodeIsACrash(t *testing.T) {
	for offset, expected := range map[time.Duration]finding.Verdict{-time.Hour: finding.Pass, time.Second: finding.Fail} {
		r := newPassingRehearsal(t)
		r.startedAt = r.timeZero
		recordEvent(r, 0, events.Drain)
		r.logs["n0"] = []logRecord{{Time: r.startedAt.Add(offset)}, {line: "panic: test"}, {line: "goroutine 7 [running]:"}}
		requireVerdict(t, r, expected, "exited by itself")
	}
}

func TestOnlyAKillExcusesAnExitDuringADrain(t *testing.T) {
	r := newPassingRehearsal(t)
	recordEvent(r, -time.Second, events.Start)
	recordEvent(r, 0, events.Drain)
	recordEvent(r, time.Second, events.Exit)
	requireVerdict(t, r, finding.Fail, "exited by itself")
	recordEvent(r, 500*time.Millisecond, events.Kill)
	require.Empty(t, r.findCrashes())
}

func TestExitDuringADrainOfTheSavedNetworkIsNoCrash(t *testing.T) {
	r := newPassingRehearsal(t)
	r.startedAt = r.timeZero
	recordEvent(r, -3*time.Second, events.Start)
	recordEvent(r, -2*time.Second, events.Drain)
	recordEvent(r, -time.Second, events.Exit)
	requireVerdict(t, r, finding.Pass, "")
	recordEvent(r, 0, events.Start)
	recordEvent(r, time.Second, events.Exit)
	requireVerdict(t, r, finding.Fail, "exited by itself")
}

func TestOnlyACommandExcusesAPause(t *testing.T) {
	r := newPassingRehearsal(t)
	recordEvent(r, -time.Second, events.Start)
	recordSample(r, func(status *inventory.NodeStatus) { status.Paused = true })
	requireVerdict(t, r, finding.Fail, "no command paused it")
	recordEvent(r, 0, events.Pause)
	requireVerdict(t, r, finding.Pass, "")
}

func TestOnlyALostQuorumExcusesANodeThatDoesNotServe(t *testing.T) {
	const stopped, serving, stalled, catchingUp = inventory.HealthStopped, client.HealthServing, client.HealthStalled, client.HealthCatchingUp
	for healths, expected := range map[[5]string]finding.Verdict{
		{stopped, serving, serving, serving, serving}:    finding.Pass,
		{stopped, serving, serving, serving, catchingUp}: finding.Fail,
		{stopped, stalled, stalled, stalled, stalled}:    finding.Fail,
		{stopped, stopped, stopped, stalled, stalled}:    finding.Pass,
		{stopped, stopped, stopped, stalled, catchingUp}: finding.Unchecked,
	} {
		r, latest := newPassingRehearsal(t), &observe.Report{RosterSize: len(healths)}
		for _, health := range healths {
			latest.Nodes = append(latest.Nodes, inventory.NodeStatus{Node: inventory.Node{State: inventory.Active}, Health: health, Detail: &client.Status{Member: true}})
		}
		r.parameters = new(chain.DefaultParameters())
		r.monitor.latest.Store(latest)
		requireVerdict(t, r, expected, "serve at the end")
	}
}

func TestSlowNodeThatNeverServesIsMissingEvidence(t *testing.T) {
	for health, expected := range map[string]finding.Verdict{client.HealthLagging: finding.Pass, client.HealthCatchingUp: finding.Unchecked} {
		r := newPassingRehearsal(t)
		recordSample(r, func(status *inventory.NodeStatus) { status.Health, status.LinkFaults = health, []string{"delay"} })
		requireVerdict(t, r, expected, "it is unknown whether n0")
	}
}

func TestOldLogLinesAreNoExercises(t *testing.T) {
	for offset, expected := range map[time.Duration]finding.Verdict{-time.Hour: finding.Fail, time.Second: finding.Pass} {
		r := newPassingRehearsal(t)
		r.startedAt, r.Requirements = r.timeZero, map[string][]exercise{"v1": {useStateSync}}
		r.recordLoggedExercises("n0", []logRecord{{Time: r.timeZero.Add(offset), Message: logStarted, Release: "v1"}, {Time: r.timeZero.Add(offset), Message: logDownloaded}})
		requireVerdict(t, r, expected, "use state sync")
	}
}

func TestOnlyAWaitingJoinExcusesAnEvictionAfter3Seconds(t *testing.T) {
	for _, test := range []struct {
		isJoining     bool
		absentSeconds int
		expected      finding.Verdict
	}{{true, 4, finding.Pass}, {true, 1, finding.Fail}, {false, 4, finding.Fail}} {
		r := newPassingRehearsal(t)
		r.parameters, r.monitor = new(chain.DefaultParameters()), newMonitor(r.timeZero)
		nodes := []inventory.NodeStatus{{Node: inventory.Node{Name: "killed", State: inventory.Active}, Health: inventory.HealthStopped}}
		for _, name := range []string{"n0", "n1", "n2", "n3", "new"} {
			detail := &client.Status{Voting: name != "new" || !test.isJoining}
			nodes = append(nodes, inventory.NodeStatus{Node: inventory.Node{Name: name, State: inventory.Active}, Health: client.HealthServing, Detail: detail})
		}
		for second := range test.absentSeconds + 1 {
			now := r.timeZero.Add(time.Duration(second) * time.Second)
			r.monitor.recordStatuses(&observe.Report{RosterSize: 5 - second/test.absentSeconds, Nodes: nodes}, now, now)
		}
		requireVerdict(t, r, test.expected, "the roster shrank")
	}
}

func TestArchiveMustFinishItsBackfill(t *testing.T) {
	for lowestHeight, expected := range map[uint64]finding.Verdict{1: finding.Pass, 100: finding.Fail} {
		synctest.Test(t, func(t *testing.T) {
			r, height := newPassingRehearsal(t), uint64(300)
			r.network = &apply.Executor{Observer: &observe.Observer{Directory: &spec.Directory{ReportProgress: func(string, ...any) {}}}}
			takeSample := func() {
				latest := &observe.Report{}
				height = max(height-1, lowestHeight)
				for _, first := range []uint64{1, height} {
					detail := &client.Status{Archive: true, HistoryRanges: []client.HeightRange{{First: first, Last: 500}}}
					latest.Nodes = append(latest.Nodes, inventory.NodeStatus{Node: inventory.Node{State: inventory.Active}, Health: client.HealthServing, Detail: detail})
				}
				r.monitor.latest.Store(latest)
			}
			takeSample()
			r.waitForBackfill(t.Context(), takeSample)
			requireVerdict(t, r, expected, "does not backfill height 99")
		})
	}
}

func TestExercisesOfANodeThatChurnDeletedCount(t *testing.T) {
	r := newPassingRehearsal(t)
	r.deletedLogs, r.Requirements = map[string][]logRecord{}, map[string][]exercise{"v1": {writeSnapshot, recoverFromCrash, restoreSnapshot, leaveRoster}}
	recordEvent(r, 3*time.Second, events.Kill)
	var records []logRecord
	for index, message := range []string{logStarted, logStored, logStored, "another message", logStarted, logRestored, logLeft} {
		records = append(records, logRecord{Time: r.timeZero.Add(time.Duration(index) * time.Second), Message: message, Release: "v1", ValidatorID: "key"})
	}
	r.keepDeletedLogs(map[string][]logRecord{"n0": records})
	require.Len(t, r.deletedLogs["n0"], 5)
	r.recordLoggedExercises("n0", r.deletedLogs["n0"])
	requireVerdict(t, r, finding.Pass, "")
}

func TestStallIsAwaitedOnSidesWithoutAQuorum(t *testing.T) {
	// Each digit is a node's partition, or 0 for none. The nodes of partition 1 have a roster of firstRosterSize.
	for _, test := range []struct {
		cuts            string
		firstRosterSize int
		expected        []string
	}{
		{"00001", 5, []string{"n4"}},
		{"00011", 5, []string{"n3", "n4"}},
		{"01111", 5, []string{"n0"}},
		{"1111112222", 6, []string{"n6", "n7", "n8", "n9"}},
		{"11111", 5, nil},
		{"00000", 5, nil},
	} {
		var nodes []inventory.NodeStatus
		for index, digit := range test.cuts {
			node := inventory.NodeStatus{Node: inventory.Node{Name: fmt.Sprint("n", index), State: inventory.Active}, PID: 1}
			node.SetDetail(&client.Status{Health: client.HealthServing, Member: true, RosterSize: len(test.cuts)})
			if digit != '0' {
				node.Cuts = []uint64{uint64(digit)}
			}
			if digit == '1' {
				node.Detail.RosterSize = test.firstRosterSize
			}
			nodes = append(nodes, node)
		}
		require.ElementsMatch(t, test.expected, inventory.ListNames(listStallCandidates(nodes, chain.DefaultParameters().Theta)), test.cuts)
	}
}
