package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/storage/label"
)

func TestDecisionsOnOneNode(t *testing.T) {
	decideStarts := func(observed []inventory.NodeStatus) Steps {
		steps, _ := DecideStarts(nil, observed)
		return steps
	}
	decideReleaseStops := func(observed []inventory.NodeStatus) Steps { return DecideReleaseStops("new", observed) }
	for name, test := range map[string]struct {
		decide func([]inventory.NodeStatus) Steps
		letter string
		change func(*inventory.NodeStatus)
		action host.Action
		reason Reason
	}{
		"up, voter":         {decideStarts, "v", nil, "", NeedsNoChange},
		"up, stopped":       {decideStarts, "s", nil, host.Start, IsStopped},
		"up, paused":        {decideStarts, "p", nil, host.Resume, IsPaused},
		"up, silent host":   {decideStarts, "u", nil, "", HasNoControllingHost},
		"up, drained":       {decideStarts, "D", nil, "", IsNotPresent},
		"up, reserved":      {decideStarts, "s", func(s *inventory.NodeStatus) { s.Reserved = inventory.IntentStop }, "", IsReservedByOther},
		"up, no record":     {decideStarts, "s", func(s *inventory.NodeStatus) { s.RecordMissing = true }, "", HasNoControllingHost},
		"up, missed drain":  {decideStarts, "s", func(s *inventory.NodeStatus) { s.MissedDrain = true }, host.Drain, MissedItsDrain},
		"down, stopped":     {DecideShutdown, "s", nil, host.Stop, NetworkStops},
		"down, silent host": {DecideShutdown, "u", nil, host.Stop, NetworkStops},
		"down, drained":     {DecideShutdown, "D", nil, "", IsNotPresent},
		"down, partitioned": {DecideShutdown, "v", func(s *inventory.NodeStatus) { s.Cuts = []uint64{1} }, host.Heal, HasNetworkFault},
		"release, other":    {decideReleaseStops, "v", nil, host.Stop, RunsOtherRelease},
		"release, same":     {decideReleaseStops, "v", func(s *inventory.NodeStatus) { s.Release = "new" }, "", NeedsNoChange},
		"holder, stopped":   {DecideHolderStarts, "S", nil, host.Start, MayHoldSoleCopy},
		"holder, silent":    {DecideHolderStarts, "u", nil, "", HasNoControllingHost},
		"adopt, running":    {DecideAdoptions, "v", nil, "", NeedsNoChange},
		"adopt, available":  {DecideAdoptions, "s", func(s *inventory.NodeStatus) { s.Disk.Reason = label.Available }, "", NeedsNoChange},
		"adopt, missing":    {DecideAdoptions, "s", func(s *inventory.NodeStatus) { s.Disk.Reason = label.Missing }, host.Adopt, DiskIsUnavailable},
	} {
		observed := buildInventory(test.letter).Nodes
		if test.change != nil {
			test.change(&observed[0])
		}
		steps := test.decide(observed)
		require.Equal(t, Step{"n0", test.action, test.reason}, steps[len(steps)-1], name)
	}
}

func TestStartsEndIfEveryAttemptFails(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		observed := buildInventory(drawLetters(t)).Nodes
		var history StartHistory
		var steps Steps
		for range maxStartAttempts + 1 {
			steps, history = DecideStarts(history, observed)
		}
		require.True(t, steps.IsEmpty(), steps)
	})
}

func TestNodeThatAnotherCommandStopsAfterItsStartStaysStopped(t *testing.T) {
	stopped := buildInventory("s").Nodes
	steps, history := DecideStarts(nil, stopped)
	later, _ := DecideStarts(history.RecordSuccesses(steps), stopped)
	require.Equal(t, Steps{{"n0", "", HasNoAttemptLeft}}, later)
	repeated, _ := DecideStarts(history, stopped)
	require.Equal(t, steps, repeated, "RecordSuccesses has modified its receiver")
}

func TestIsolatedNodeRestartsOnceAndOnlyWithoutAFault(t *testing.T) {
	for hasFault, expected := range map[bool][]string{false: {"n2"}, true: nil} {
		observed := buildInventory("vvj").Nodes
		if hasFault {
			observed[0].Cuts = []uint64{1}
		}
		var history StartHistory
		var restarted []string
		for elapsed := time.Duration(0); elapsed < 4*isolationTimeout; elapsed += time.Second {
			var steps Steps
			steps, history = DecideIsolatedRestarts(history, observed, time.Unix(1, 0).Add(elapsed))
			require.True(t, steps.IsEmpty() || elapsed == isolationTimeout)
			restarted = append(restarted, steps.ListNames(host.Start)...)
		}
		require.Equal(t, expected, restarted)
	}
}
