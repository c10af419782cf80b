package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
)

func TestHostIsUninstalledAlthoughItCouldNotRecordTheDrain(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, full := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, full)
	applyFault(t, network, host.Kill, "n1")
	require.NoError(t, network.UpdateNodes(t.Context(), []string{"n1"}, func(entry *spec.NodeEntry) { entry.State = inventory.Drained }))
	current, err := network.ReadState()
	require.NoError(t, err)
	require.NoError(t, uninstallHosts(t.Context(), network, network.NewHostGroup(current, []string{full.address}), false))
	require.False(t, host.NewLocal(full.options).HasNodes())
}
