package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestHostIsUninstalledAlthoughItCouldNotRecordTheDrain(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, full := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, full)
	applyFault(t, network, host.Kill, "n1")
	require.NoError(t, network.updateNodes(t.Context(), []string{"n1"}, func(entry *nodeEntry) { entry.State = inventory.Drained }))
	current, err := network.readState()
	require.NoError(t, err)
	require.NoError(t, network.uninstallHosts(t.Context(), network.newHostGroup(current, []string{full.address}), false))
	require.False(t, host.NewLocal(full.options).HasNodes())
}
