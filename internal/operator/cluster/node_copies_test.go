package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// replacedHostFixture is a network whose n1 is stopped on repaired, and whose spare has taken that machine's address.
type replacedHostFixture struct {
	network, staleDirectory *apply.Executor
	first, repaired, spare  *testAgent
}

func newReplacedHostFixture(t *testing.T) (f replacedHostFixture) {
	f.network = newNetwork(t)
	f.first, f.repaired, f.spare = startAgent(t, f.network, host.Options{}), startAgent(t, f.network, host.Options{}), startAgent(t, f.network, host.Options{})
	startOnAgents(t, f.network, 2, f.first, f.repaired)
	f.staleDirectory = attachNetwork(t, f.network)
	applyFault(t, f.network, host.Kill, "n1")
	swapAddresses(t, f.repaired, f.spare)
	return f
}

func (f replacedHostFixture) listAddresses() []string {
	return []string{f.first.address, f.repaired.address, f.spare.address}
}

func requireRunningNames(t *testing.T, hosting *testAgent, expected ...string) {
	t.Helper()
	_, running := listHostedNames(t, hosting)
	require.Equal(t, expected, running)
}

func TestSpareKeepsItsNodesWhenTheRepairedMachineTakesItsAddress(t *testing.T) {
	t.Parallel()
	f := newReplacedHostFixture(t)
	runUp(t, f.network)
	attached := attachNetwork(t, f.network)
	runDown(t, f.network)
	swapAddresses(t, f.repaired, f.spare)
	for _, network := range []*apply.Executor{attached, f.staleDirectory, f.network} {
		runUp(t, network, f.listAddresses()...)
		requireRunningNames(t, f.spare, "n1")
		requireRunningNames(t, f.repaired)
		runDown(t, network)
	}
}

func TestAttachWithASilentSpareListsNoSupersededCopy(t *testing.T) {
	t.Parallel()
	f := newReplacedHostFixture(t)
	runUp(t, f.network)
	runUp(t, f.network, f.listAddresses()...)
	expectedPID := getStatuses(t, f.network)[1].PID
	f.spare.stop()
	attached := attachNetwork(t, f.network)
	require.Empty(t, findNames(t, attached, func(status inventory.NodeStatus) bool { return status.Host == f.repaired.address }))
	f.spare.serve(t)
	runUp(t, attached)
	require.Equal(t, expectedPID, getStatuses(t, attached)[1].PID)
	requireRunningNames(t, f.repaired)
}

func TestCopyThatNeverServedSupersedesNothing(t *testing.T) {
	t.Parallel()
	f := newReplacedHostFixture(t)
	require.NoError(t, Create(t.Context(), f.network, UpOptions{}))
	runUp(t, f.network, f.listAddresses()...)
	requireRunningNames(t, f.repaired, "n1")
	requireRunningNames(t, f.spare)
}
