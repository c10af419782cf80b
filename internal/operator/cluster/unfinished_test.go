package cluster

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
)

func TestUpFinishesADrainThatTheHostMissed(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, away := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 3, first, away)
	away.stop()
	names, err := Drain(t.Context(), network, selectNames("n1"))
	requireNames(t, names, err, "n1")
	away.serve(t)
	runDown(t, network)
	runUp(t, network)
	// Only the node's own process writes this file.
	clocktest.WaitUntil(t, hosttest.WaitTimeout, "n1 runs and leaves", func() bool {
		return statefile.Exists(filepath.Join(away.options.RootDirectory, "nodes", "n1", nodeconfig.DrainedFileName))
	})
}

func TestHostThatReturnedEmptyCanBeRemoved(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, emptied := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 3, first, emptied)
	require.NoError(t, host.NewLocal(emptied.options).Uninstall(t.Context()))
	removed, err := RemoveHosts(t.Context(), network, []string{emptied.address}, false)
	requireNames(t, removed.Nodes, err, "n1")
	runDown(t, network)
}

func startWithDivergedNode(t *testing.T, name string) *apply.Executor {
	network := startNetwork(t, UpOptions{NodeCount: 5})
	addMockRelease(t, network, hosttest.DivergingRelease)
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames(name), Release: hosttest.DivergingRelease})
	require.ErrorIs(t, err, plan.ErrDiverged)
	return network
}

func TestDrainingNodeIsRolledBackByName(t *testing.T) {
	t.Parallel()
	network := startWithDivergedNode(t, "n0")
	require.NoError(t, network.UpdateNodes(t.Context(), []string{"n0"}, func(entry *spec.NodeEntry) { entry.State = inventory.Draining }))
	names, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n0"), Release: host.DefaultRelease})
	requireNames(t, names, err, "n0")
	require.True(t, getStatuses(t, network)[0].IsServing())
}

func TestLeaverThatHasDivergedOrExitedIsRetired(t *testing.T) {
	t.Parallel()
	network := startWithDivergedNode(t, "n1")
	applyFault(t, network, host.Kill, "n2")
	err := waitForDepartures(t.Context(), network, []string{"n1", "n2"})
	requireNames(t, findNames(t, network, func(status inventory.NodeStatus) bool { return status.State == inventory.Drained }), err, "n1", "n2")
}

func TestAddLeavesAnUnfinishedNodeOnADeadHost(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, dead := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, dead)
	exitedOwner := process.OS{}.IdentifySelf()
	exitedOwner.StartTime += "0"
	require.NoError(t, network.UpdateNodes(t.Context(), []string{"n1"}, func(entry *spec.NodeEntry) { entry.Owner = exitedOwner }))
	dead.stop()
	names, err := Add(t.Context(), network, AddOptions{})
	requireNames(t, names, err, "n2")
}

func TestOverlappingDrainsKeepTheArchiveCount(t *testing.T) {
	t.Parallel()
	first := newNetwork(t)
	_, err := Up(t.Context(), first, UpOptions{NodeCount: 8, AccountCount: 10, ArchiveCount: new(3), HostAddresses: []string{startAgent(t, first, host.Options{}).address}})
	require.NoError(t, err)
	second := attachNetwork(t, first)
	var firstErr error
	interceptFirstAction(second, func() { _, firstErr = Drain(t.Context(), first, selectNames("n0")) })
	_, err = Drain(t.Context(), second, selectNames("n1"))
	requireNames(t, findNames(t, first, holdsWholeHistory), errors.Join(firstErr, err), "n2", "n3", "n4")
}
