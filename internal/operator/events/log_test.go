package events

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/platform/vfs"
)

func drawEvent(t *rapid.T) Event {
	return Event{
		Action: rapid.SampledFrom([]Action{Create, Start, Ready, Stop, Kill, Wipe, Pause, Resume, Drain, Partition, Heal, Recover}).Draw(t, "action"),
		Nodes:  rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"n0", "n1", "n2"}), 1, 3, rapid.ID).Draw(t, "nodes"),
		Cut:    rapid.Uint64Range(1, 3).Draw(t, "cut"),
	}
}

func TestRotationKeepsEveryNodesState(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(r *rapid.T) {
		var timeline Timeline
		for range rapid.IntRange(1, 30).Draw(r, "eventCount") {
			timeline = append(timeline, drawEvent(r))
		}
		expected, restated := timeline.GetLastStates(), timeline.buildCheckpoint(1)
		for _, state := range expected {
			// A running node that a recovery left out of the roster is not ready.
			state.Ready = state.Ready && state.Member
		}
		require.Equal(r, expected, Timeline(restated).GetLastStates())
	})
}

func TestCursorReadsEachEventOnceAndTheLogIsBounded(t *testing.T) {
	t.Parallel()
	log := Log{vfs.OS{}, t.TempDir(), 600}
	require.NoError(t, log.Append(Event{Action: Create, Nodes: []string{"n0", "n1"}}))
	require.NoError(t, log.Append(Event{Action: Leave, Nodes: []string{"n1"}}))
	_, cursor, err := log.Read(Cursor{})
	require.NoError(t, err)
	staleCursor := cursor
	for index := range 80 {
		require.NoError(t, log.Append(Event{Action: Start, Nodes: []string{"n0"}, Origin: Origin{Command: fmt.Sprint(index)}}))
		var added Timeline
		added, cursor, err = log.Read(cursor)
		require.NoError(t, err)
		require.Len(t, added, 1)
		require.Equal(t, fmt.Sprint(index), added[0].Command)
	}
	entries, err := os.ReadDir(log.directory)
	require.NoError(t, err)
	require.Len(t, entries, maxRotatedCount+2)

	remaining, _, err := log.Read(staleCursor)
	require.NoError(t, err)
	require.True(t, remaining[0].Checkpoint)
	require.Equal(t, map[string]*NodeState{"n0": {Member: true, Running: true}}, remaining.GetLastStates())

	require.NoError(t, log.Delete())
	entries, _ = os.ReadDir(log.directory)
	require.Empty(t, entries)
}

func TestConcurrentWritersLoseNoEvent(t *testing.T) {
	t.Parallel()
	log := Log{vfs.OS{}, t.TempDir(), 2000}
	var writers sync.WaitGroup
	for index := range 40 {
		writers.Go(func() {
			if err := log.Append(Event{Action: Kill, Nodes: []string{fmt.Sprint("n", index)}}); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	timeline, err := log.ReadAll()
	require.NoError(t, err)
	require.Len(t, timeline, 40)
	require.Len(t, slices.Collect(maps.Keys(timeline.GetLastStates())), 40)
}

func TestRelease1LogWithATornLineIsReadAndExtended(t *testing.T) {
	t.Parallel()
	log := NewLog(vfs.OS{}, t.TempDir())
	stored := `{"version":1,"begin_unix_ms":1,"end_unix_ms":2,"action":"create","nodes":["n0"]}` + "\n" + `{"version":1,"begin_un`
	require.NoError(t, os.WriteFile(log.getPath(activeFileName), []byte(stored), 0o600))
	origin := Origin{User: "ci@build", Command: "churn", Seed: new(uint64(1<<64 - 1))}
	require.NoError(t, log.Append(Event{Action: Kill, Nodes: []string{"n0"}, BeginUnixMs: 3, EndUnixMs: 4, Origin: origin}))
	timeline, err := log.ReadAll()
	require.NoError(t, err)
	require.Equal(t, Timeline{
		{Version: 1, BeginUnixMs: 1, EndUnixMs: 2, Action: Create, Nodes: []string{"n0"}},
		{Version: 1, BeginUnixMs: 3, EndUnixMs: 4, Action: Kill, Nodes: []string{"n0"}, Origin: origin},
	}, timeline)
}

func TestInterruptedRotationIsFinished(t *testing.T) {
	t.Parallel()
	log := NewLog(vfs.OS{}, t.TempDir())
	require.NoError(t, log.Append(Event{Action: Create, Nodes: []string{"n0"}}))
	require.NoError(t, os.Rename(log.getPath(activeFileName), log.getPath("events-0.jsonl")))
	require.NoError(t, log.Append(Event{Action: Start, Nodes: []string{"n0"}}))
	active, _, err := readSegment(log.getPath(activeFileName), 0)
	require.NoError(t, err)
	require.Equal(t, map[string]*NodeState{"n0": {Member: true, Running: true}}, active.GetLastStates())
}

func TestTimingBracketsEachFault(t *testing.T) {
	t.Parallel()
	nodes := []string{"n0"}
	timeline := Timeline{{Action: Resume, Nodes: nodes, BeginUnixMs: 30, EndUnixMs: 40}, {Action: Pause, Nodes: nodes, BeginUnixMs: 10, EndUnixMs: 20}}
	for timing, expected := range map[Timing][]int64{LongestFaults: {10, 40}, ShortestFaults: {20, 30}} {
		var paused []int64
		timeline.ScanPhases(timing, func(phase Phase) {
			if phase.Nodes["n0"].Paused {
				paused = append(paused, phase.BeginUnixMs, phase.EndUnixMs)
			}
		})
		require.Equal(t, expected, paused)
	}
}
