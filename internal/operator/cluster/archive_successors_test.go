package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
)

func TestUnreadableArchiveDoesNotPreventASuccessor(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 3})
	runDown(t, network)
	current, err := network.GetInventory(t.Context())
	require.NoError(t, err)
	current.Nodes[1].Archive = true

	require.NoError(t, ReplaceLostArchives(t.Context(), network, current, []string{"n1"}, []string{"n0", "n2"}))
	require.False(t, getStatuses(t, network)[2].Archive, "n0 is an intact archive node")
	require.NoError(t, ReplaceLostArchives(t.Context(), network, current, []string{"n1"}, []string{"n2"}))
	require.True(t, getStatuses(t, network)[2].Archive)
}

// The operator's directory keeps a promotion that a restore of the hosts has undone.
func TestStatusListsNoArchiveRoleThatOnlyTheDirectoryHas(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	require.NoError(t, network.UpdateNodes(t.Context(), []string{"n1"}, func(entry *spec.NodeEntry) { entry.Archive = true }))
	status := getStatuses(t, network)[1]
	require.False(t, status.Detail.Archive)
	require.False(t, status.Archive)
}

func TestFailedPromotionListsNoArchiveNode(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, second := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, second)
	statuses := getStatuses(t, network)
	second.stop()
	_, err := promoteSuccessors(t.Context(), network, inventory.Inventory{Nodes: statuses}, statuses[:1])
	require.Error(t, err)
	require.False(t, getStatuses(t, network)[1].Archive)
}

func TestLostNodeWithAnUnknownRoleGetsASuccessor(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	runDown(t, network)
	current, err := network.GetInventory(t.Context())
	require.NoError(t, err)
	current.Nodes[0].Archive, current.Nodes[0].Unmanaged = false, true
	require.NoError(t, ReplaceLostArchives(t.Context(), network, current, []string{"n0"}, []string{"n1"}))
	require.True(t, getStatuses(t, network)[1].Archive)
}

func TestLostArchiveThatAnotherDirectoryPromotedGetsASuccessor(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		archiveCount int
		isPromoted   bool
	}{
		"no archive":         {0, false},
		"required, unlisted": {1, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startNetwork(t, UpOptions{NodeCount: 2, ArchiveCount: new(0)})
			runDown(t, network)
			current, err := network.GetInventory(t.Context())
			require.NoError(t, err)
			current.ArchiveCount = test.archiveCount
			require.NoError(t, ReplaceLostArchives(t.Context(), network, current, []string{"n0"}, []string{"n1"}))
			require.Equal(t, test.isPromoted, getStatuses(t, network)[1].Archive)
		})
	}
}
