package cluster

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/process"
)

func identifyExitedProcess() process.Identity {
	exited := process.OS{}.IdentifySelf()
	exited.StartTime += "0"
	return exited
}

func TestAnnouncementOfAKilledCommandIsWithdrawn(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	startOnAgents(t, network, 2, startAgent(t, network, host.Options{}))
	isAnnounced := func(status inventory.NodeStatus) bool { return status.DeletionAnnounced }
	err := network.RunAnnounced(t.Context(), getStatuses(t, network)[1:], func(inventory.Inventory) error { return nil }, func(context.Context) error {
		err := network.UpdateState(t.Context(), func(current *spec.State) error {
			current.Announcements = slices.Clone(current.Announcements)
			current.Announcements[0].Owner = identifyExitedProcess()
			return nil
		})
		requireNames(t, findNames(t, network, isAnnounced), err, "n1")
		runUp(t, network)
		require.Empty(t, findNames(t, network, isAnnounced))
		return nil
	})
	require.NoError(t, err)
}

func TestRepeatedDrainRestoresTheArchiveCount(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4, ArchiveCount: new(2)})
	require.NoError(t, network.UpdateNodes(t.Context(), []string{"n0"}, func(entry *spec.NodeEntry) {
		entry.State, entry.Owner = inventory.Draining, identifyExitedProcess()
	}))
	asked, err := network.ApplyAction(t.Context(), host.ActionRequest{Action: host.Drain, Names: []string{"n0"}})
	require.NoError(t, errors.Join(err, waitForDepartures(t.Context(), network, asked)))
	_, err = Drain(t.Context(), network, selectNames("n0"))
	requireNames(t, findNames(t, network, func(status inventory.NodeStatus) bool { return status.Archive && status.IsPresent() }), err, "n1", "n2")
}

func TestLeaverThatCannotBeLaunchedIsRetired(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 5})
	applyFault(t, network, host.Kill, "n2")
	require.NoError(t, os.Remove(network.GetPath("nodes", "n2", "node.json")))
	_, err := Drain(t.Context(), network, selectNames("n2"))
	requireNames(t, findNames(t, network, func(status inventory.NodeStatus) bool { return status.State == inventory.Drained }), err, "n2")
}

func TestDownCancelsTheCommandsOfAnotherDirectory(t *testing.T) {
	t.Parallel()
	for name, runCommand := range map[string]func(*apply.Executor) ([]string, error){
		"restart": func(network *apply.Executor) ([]string, error) {
			return Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1"), Force: true})
		},
		"add": func(network *apply.Executor) ([]string, error) { return Add(t.Context(), network, AddOptions{}) },
	} {
		t.Run(name, func(t *testing.T) {
			first := newNetwork(t)
			startOnAgents(t, first, 2, startAgent(t, first, host.Options{}))
			second := attachNetwork(t, first)
			ctx, endCommand, err := second.BeginCommand(t.Context())
			require.NoError(t, err)
			defer endCommand()
			// Like every command, this one observes the host first. TestFirstReportCancelsOnlyACommandThatIsOlderThanTheStop covers an earlier stop.
			_, err = second.GetInventory(ctx)
			require.NoError(t, err)
			interceptFirstAction(second, func() { runDown(t, first) })
			_, err = runCommand(second)
			require.ErrorContains(t, err, spec.ErrNetworkStopped.Error())
			require.Empty(t, findNames(t, first, isRunning))
			_, err = second.GetInventory(ctx)
			require.ErrorIs(t, err, spec.ErrNetworkStopped)
			runUp(t, second)
		})
	}
}

func TestDownCancelsACommandThatHasNotObservedTheHost(t *testing.T) {
	t.Parallel()
	first := newNetwork(t)
	startOnAgents(t, first, 2, startAgent(t, first, host.Options{}))
	second := attachNetwork(t, first)
	ctx, endCommand, err := second.BeginCommand(t.Context())
	require.NoError(t, err)
	defer endCommand()
	// Only ages order the command and the stop, so they must differ by more than a request can take.
	spec.GetStopWatch(ctx).BeganAt = time.Now().Add(-time.Hour)
	runDown(t, first)
	_, err = second.ApplyAction(ctx, host.ActionRequest{Action: host.Start, Names: []string{"n1"}})
	require.ErrorContains(t, err, spec.ErrNetworkStopped.Error())
	require.Empty(t, findNames(t, first, isRunning))
	_, err = second.GetInventory(ctx)
	require.ErrorIs(t, err, spec.ErrNetworkStopped)
	runUp(t, second)
}

func TestDownCancelsTheFirstStartOnASpareHost(t *testing.T) {
	t.Parallel()
	first := newNetwork(t)
	spare := startAgent(t, first, host.Options{Site: "west"})
	startOnAgents(t, first, 2, startAgent(t, first, host.Options{Site: "east"}))
	require.NoError(t, addHosts(t.Context(), first, []string{spare.address}))
	local := host.NewLocal(spare.options)
	runDown(t, first)
	require.False(t, local.HasNodes())

	// These are the remaining calls of a command that began before the stop.
	current, err := first.ReadState()
	require.NoError(t, err)
	entry := spec.NodeEntry{Node: inventory.Node{Name: "n2", Site: "west", Host: spare.address}, FirstRelease: host.DefaultRelease}
	_, hostFailures, err := createOnHosts(t.Context(), first, current, []spec.NodeEntry{entry}, provisioning{})
	require.NoError(t, err)
	require.Empty(t, hostFailures)
	failures, err := local.ApplyAction(t.Context(), host.ActionRequest{Action: host.Start, Names: []string{"n2"}, CommandStart: host.CommandStart{Age: time.Hour}})
	require.NoError(t, err)
	require.Len(t, failures, 1)
	require.Contains(t, failures[0].Reason, host.ErrNetworkStopped.Error())
}

func TestCommandFromBeforeADeletionLeavesNothingOnAHost(t *testing.T) {
	t.Parallel()
	first := newNetwork(t)
	listed, spare := startAgent(t, first, host.Options{Site: "east"}), startAgent(t, first, host.Options{Site: "west"})
	startOnAgents(t, first, 2, listed)
	require.NoError(t, addHosts(t.Context(), first, []string{spare.address}))
	second := attachNetwork(t, first)
	current, err := second.ReadState()
	require.NoError(t, err)
	genesis, err := second.GetGenesis()
	require.NoError(t, err)
	ctx := spec.WithStopWatch(t.Context())
	watch := spec.GetStopWatch(ctx)
	watch.BeganAt = watch.BeganAt.Add(-time.Hour)
	_, err = watch.DescribeHost(ctx, spare.address, host.NewLocal(spare.options))
	require.NoError(t, err)
	delayedStart := watch.GetCommandStart(spare.address)
	delayedStart.Age = 0
	_, err = Down(t.Context(), first, DownOptions{Delete: true})
	require.NoError(t, err)

	for _, hosting := range []*testAgent{listed, spare} {
		entry := spec.NodeEntry{Node: inventory.Node{Name: "n2", Site: hosting.options.Site, Host: hosting.address}, FirstRelease: host.DefaultRelease}
		_, _, err = createOnHosts(ctx, second, current, []spec.NodeEntry{entry}, provisioning{})
		require.ErrorIs(t, err, spec.ErrNetworkStopped)
	}
	local := host.NewLocal(spare.options)
	require.ErrorIs(t, local.Install(ctx, host.Installation{Genesis: genesis.Bytes(), CommandStart: delayedStart}), host.ErrNetworkStopped)
	genesisHash, err := local.GetGenesisHash()
	require.NoError(t, err)
	require.Zero(t, genesisHash)

	require.NoError(t, local.Install(ctx, host.Installation{Genesis: genesis.Bytes()}), "a restore installs the same genesis")
	_, err = local.CreateNodes(ctx, host.CreateRequest{CommandStart: delayedStart})
	require.ErrorIs(t, err, host.ErrNetworkStopped)
}
