package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/statefile"
)

func TestNodesAreToldOfTheDrainOfAStoppedNode(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 5, ArchiveCount: new(0)})
	applyFault(t, network, host.Kill, "n1")
	_, err := network.Drain(t.Context(), selectNames("n1"))
	require.NoError(t, err)
	control, err := statefile.ReadJSON[nodeconfig.Control](network.getPath("nodes", "n3", "control.json"))
	require.NoError(t, err)
	require.Equal(t, []string{"n1"}, listLostNames(control.ArchiveNames))
}

func TestNodesAreToldOfArchivesAndTheirDrains(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4, ArchiveCount: new(2)})
	requireArchiveNames := func(expected nodeconfig.ArchiveNames) {
		t.Helper()
		control, err := statefile.ReadJSON[nodeconfig.Control](network.getPath("nodes", "n3", "control.json"))
		require.NoError(t, err)
		require.Equal(t, expected, control.ArchiveNames)
	}
	requireArchiveNames(nodeconfig.ArchiveNames{KnownArchives: []string{"n0", "n1"}})
	_, err := network.Drain(t.Context(), selectNames("n0"))
	require.NoError(t, err)
	stored, err := network.readState()
	require.NoError(t, err)
	expected := nodeconfig.ArchiveNames{KnownArchives: []string{"n1", "n2"}, LostArchives: stored.LostArchives}
	require.Equal(t, []string{"n0"}, listLostNames(expected))
	requireArchiveNames(expected)
}
