package cluster

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// startWithDeadArchive returns four mocks. The host of the archive node n0, which has no other node, is silent.
func startWithDeadArchive(t *testing.T) (network *apply.Executor, dead, kept *testAgent) {
	network = newNetwork(t)
	dead, kept = startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, dead, kept)
	dead.stop()
	set := client.ArchiveSet{Members: []client.Archive{{Name: "n0", Instance: "dead"}}}
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, filepath.Join(kept.options.RootDirectory, "nodes", hosttest.ArchiveSetFileName), set))
	_, err := Add(t.Context(), network, AddOptions{Count: 2})
	require.NoError(t, err)
	return network, dead, kept
}

func listArchiveSet(t *testing.T, network *apply.Executor) []string {
	current, err := network.GetInventory(t.Context())
	require.NoError(t, err)
	return collections.Map(current.GetArchiveSet().Members, func(member client.Archive) string { return member.Name })
}

func TestDrainHandsOverTheRoleOfAnUnlistedArchive(t *testing.T) {
	t.Parallel()
	network, _, kept := startWithDeadArchive(t)
	attached := newNetwork(t)
	require.NoError(t, Attach(t.Context(), attached, network.GetPath(spec.OperatorFileName), []string{kept.address}))
	_, err := Drain(t.Context(), attached, selectNames("n0"))
	require.ErrorIs(t, err, inventory.ErrHistory)
	require.Equal(t, []string{"n0"}, listArchiveSet(t, attached))
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, filepath.Join(kept.options.RootDirectory, "nodes", "n1", "data", hosttest.FullHistoryFileName), true))
	names, err := Drain(t.Context(), attached, selectNames("n0"))
	requireNames(t, names, err, "n0")
	require.Equal(t, []string{"n1"}, listArchiveSet(t, attached))
}

func TestForcedRemovalOfTheOnlyArchivePromotesASuccessor(t *testing.T) {
	t.Parallel()
	for name, isAttached := range map[string]bool{"listed": false, "unlisted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, dead, _ := startWithDeadArchive(t)
			if isAttached {
				network = attachNetwork(t, network)
			}
			_, err := Drain(t.Context(), network, selectNames("n0"))
			require.ErrorIs(t, err, inventory.ErrHistory)
			_, err = RemoveHosts(t.Context(), network, []string{dead.address}, true)
			requireNames(t, listArchiveSet(t, network), err, "n1")
			require.Equal(t, []string{"n1"}, findNames(t, network, func(status inventory.NodeStatus) bool { return status.Archive }))
		})
	}
}

func TestRemovalFromAStoppedNetworkLeavesTheArchiveInTheSet(t *testing.T) {
	t.Parallel()
	network, dead, _ := startWithDeadArchive(t)
	applyFault(t, network, host.Kill, "n1", "n2", "n3")
	_, err := RemoveHosts(t.Context(), network, []string{dead.address}, true)
	require.NoError(t, err)
	runUp(t, network)
	require.Equal(t, []string{"n0", "n1"}, listArchiveSet(t, network))
	_, err = Drain(t.Context(), network, selectNames("n0"))
	requireNames(t, listArchiveSet(t, network), err, "n1")
}

func TestDiscardedHeightsBlockNoDrainOfASilentNode(t *testing.T) {
	archive := inventory.NodeStatus{Node: inventory.Node{Name: "n0", State: inventory.Active, Archive: true}}
	archive.SetDetail(&client.Status{
		Health: client.HealthServing, Archive: true, AcceptedHeight: 30, ArchiveSet: &client.ArchiveSet{Height: 30, Members: []client.Archive{{Name: "n0"}}},
		HistoryRanges: []client.HeightRange{{First: 10, Last: 30}}, LostRanges: []client.HeightRange{{First: 1, Last: 9}},
	})
	current := inventory.Inventory{Nodes: []inventory.NodeStatus{archive, {Node: inventory.Node{Name: "n1", State: inventory.Active}}}}
	expectError := func(expected error) {
		t.Helper()
		require.ErrorIs(t, plan.CheckMissingHeights(current, []string{"n1"}), expected)
		require.ErrorIs(t, plan.CheckHandOver(current, []string{"n1"}), expected)
	}
	expectError(inventory.ErrHistory)
	archive.Detail.ArchiveSet.Discarded = archive.Detail.LostRanges
	expectError(nil)
	archive.Detail.HistoryRanges[0].First++
	expectError(inventory.ErrHistory)
}

func TestArchivesAreDisabledOnlyIfEveryRoleIsKnown(t *testing.T) {
	node := inventory.NodeStatus{Node: inventory.Node{Name: "n0", State: inventory.Active}}
	node.SetDetail(&client.Status{Health: client.HealthServing, ArchiveSet: new(client.ArchiveSet)})
	changes, err := plan.DecideDisabledArchives(inventory.Inventory{Nodes: []inventory.NodeStatus{node}})
	require.NoError(t, err)
	require.Equal(t, []client.ArchiveChange{{Kind: client.DisableArchives}}, changes)
	witness := inventory.NodeStatus{Node: inventory.Node{Name: "n1", State: inventory.Active}}
	witness.SetDetail(&client.Status{Health: client.HealthServing, ArchiveSet: new(client.ArchiveSet), KnownArchives: []string{"extra"}})
	for name, current := range map[string]inventory.Inventory{
		"an evicted archive node":    {Nodes: []inventory.NodeStatus{node, witness}},
		"a silent host":              {Nodes: []inventory.NodeStatus{node}, SilentHosts: map[string]string{"host": "timeout"}},
		"a silent hand-started node": {Nodes: []inventory.NodeStatus{node, {Node: inventory.Node{Name: "extra", State: inventory.Active, Unmanaged: true}}}},
		"a stopped archive node":     {Nodes: []inventory.NodeStatus{node, {Node: inventory.Node{Name: "n1", State: inventory.Active, Archive: true}}}},
	} {
		changes, _ = plan.DecideDisabledArchives(current)
		require.Empty(t, changes, name)
	}
}
