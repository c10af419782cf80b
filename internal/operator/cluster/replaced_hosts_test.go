package cluster

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestRepairedMachineLeavesItsNodesToASilentSpare(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, repaired, spare := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, repaired)
	applyFault(t, network, host.Kill, "n1")
	swapAddresses(t, repaired, spare)
	runUp(t, network)
	spare.stop()
	require.NoError(t, Create(t.Context(), network, UpOptions{HostAddresses: []string{first.address, spare.address, repaired.address}}))
	spare.serve(t)
	require.Equal(t, spare.address, getStatuses(t, network)[1].Host)
}

func TestAttachReusesNoNameAfterLosingEveryCounter(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	away, emptied := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, away, emptied)
	away.stop()
	used, err := Add(t.Context(), network, AddOptions{})
	require.NoError(t, errors.Join(err, host.NewLocal(emptied.options).Uninstall(t.Context())))
	away.serve(t)
	added, err := Add(t.Context(), attachNetwork(t, network), AddOptions{})
	require.NoError(t, err)
	require.NotEqual(t, used, added)
}

func TestUnforcedHostRemovalKeepsADivergedChain(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, removed := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 3, first, removed)
	dataDirectory := getStatuses(t, network)[1].DataDirectory
	require.NoError(t, lineage.WriteVerdict(vfs.OS{}, dataDirectory, lineage.Verdict{Epoch: 1}))
	_, err := RemoveHosts(t.Context(), network, []string{removed.address}, false)
	require.ErrorContains(t, err, inventory.ErrFork.Error())
	require.NotNil(t, lineage.ReadVerdict(dataDirectory))
	_, err = RemoveHosts(t.Context(), network, []string{removed.address}, true)
	require.NoError(t, err)
}
