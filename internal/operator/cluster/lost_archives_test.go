package cluster

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/store"
)

// startWithDeadArchive returns four mocks. The host of the archive node n0, which has no other node, is silent.
func startWithDeadArchive(t *testing.T) (network *Network, dead, kept *testAgent) {
	network = newNetwork(t)
	dead, kept = startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, dead, kept)
	dead.stop()
	_, err := network.Add(t.Context(), AddOptions{Count: 2})
	require.NoError(t, err)
	return network, dead, kept
}

func readArchiveNames(t *testing.T, hosting *testAgent) nodeconfig.ArchiveNames {
	control, err := statefile.ReadJSON[nodeconfig.Control](filepath.Join(hosting.options.RootDirectory, "nodes", "n1", "control.json"))
	require.NoError(t, err)
	return control.ArchiveNames
}

func listLostNames(names nodeconfig.ArchiveNames) []string {
	return slices.Sorted(maps.Keys(names.LostArchives))
}

func TestRemovedArchiveIsRetiredAtOnePosition(t *testing.T) {
	t.Parallel()
	network, dead, kept := startWithDeadArchive(t)
	_, err := network.RemoveHosts(t.Context(), []string{dead.address}, true)
	require.NoError(t, err)
	expected := readArchiveNames(t, kept).LostArchives
	require.NotZero(t, expected["n0"].Height)
	runUp(t, network)
	applyShortFault(t, network, host.Kill, "n1")
	require.Equal(t, expected, readArchiveNames(t, kept).LostArchives)
	require.Empty(t, readArchiveNames(t, kept).RetiredArchives)
}

func TestRemovalFromAStoppedNetworkRetiresAtTheStoredHead(t *testing.T) {
	t.Parallel()
	network, dead, kept := startWithDeadArchive(t)
	kept.stop()
	kept.extraTasks = []host.AnyTask{ReadHeadTask, ReadHeaderTask}
	kept.serve(t)
	applyFault(t, network, host.Kill, "n1", "n2", "n3")
	block := chain.NewBlock(chain.Header{Rules: chain.Rules2, Epoch: 1, Height: 7}, nil, nil)
	require.NoError(t, store.Use(filepath.Join(kept.options.RootDirectory, "nodes", "n2", "data"), store.Options{}, func(opened *store.Store) error {
		return opened.Log.Commit([]chain.Record{
			{Kind: chain.BlockRecord, Height: block.Height, BlockID: block.ID, Block: block}, {Kind: chain.AcceptRecord, Height: block.Height, BlockID: block.ID},
		})
	}))
	_, err := network.RemoveHosts(t.Context(), []string{dead.address}, true)
	require.NoError(t, err)
	require.Equal(t, nodeconfig.ChainPosition{Epoch: 1, Height: 7}, readArchiveNames(t, kept).LostArchives["n0"])
}

func TestDrainedNodeCanBeGivenUpWhileAnArchiveWaitsForIt(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	_, err := network.Drain(t.Context(), selectNames("n1"))
	require.NoError(t, err)
	require.NoError(t, statefile.WriteJSON(network.getPath("nodes", "n0", "data", hosttest.EvictedNodesFileName), []string{"n1"}))
	_, err = network.Drain(t.Context(), selectNames("n1"))
	require.NoError(t, err)
	control, err := statefile.ReadJSON[nodeconfig.Control](network.getPath("nodes", "n0", "control.json"))
	requireNames(t, listLostNames(control.ArchiveNames), err, "n1")
}

func TestUnlistedEvictedNodeCanBeGivenUp(t *testing.T) {
	t.Parallel()
	network, dead, kept := startWithDeadArchive(t)
	path := filepath.Join(kept.options.RootDirectory, "nodes", "n1", "data", hosttest.EvictedNodesFileName)
	require.NoError(t, statefile.WriteJSON(path, []string{"manual", "n9"}))
	attached := attachNetwork(t, network)
	_, err := attached.RemoveHosts(t.Context(), []string{dead.address}, true)
	requireNames(t, listLostNames(readArchiveNames(t, kept)), err, "n0", "n9")
	_, err = attached.Drain(t.Context(), selectNames("manual"))
	requireNames(t, listLostNames(readArchiveNames(t, kept)), err, "manual", "n0", "n9")
}

func TestDestroyedArchiveIsRetiredOnlyUpToAPosition(t *testing.T) {
	t.Parallel()
	network, _, kept := startWithDeadArchive(t)
	position := nodeconfig.ChainPosition{Epoch: 1, Height: 9}
	require.NoError(t, network.RetireLostNodes(t.Context(), []string{"n0"}, position))
	applyShortFault(t, network, host.Kill, "n1")
	require.Equal(t, nodeconfig.ArchiveNames{KnownArchives: []string{"n0"}, LostArchives: map[string]nodeconfig.ChainPosition{"n0": position}}, readArchiveNames(t, kept))
}

func TestArchiveOfAHostThatIsAddedAgainIsNoLongerRetired(t *testing.T) {
	t.Parallel()
	network, dead, kept := startWithDeadArchive(t)
	_, err := network.RemoveHosts(t.Context(), []string{dead.address}, true)
	requireNames(t, listLostNames(readArchiveNames(t, kept)), err, "n0")
	expected := readArchiveNames(t, kept).LostArchives
	dead.serve(t)
	runUp(t, network, kept.address, dead.address)
	require.Equal(t, expected, readArchiveNames(t, kept).LostArchives, "the position precedes the return")
	require.Empty(t, readArchiveNames(t, kept).RetiredArchives)
}

func TestHostRemovalRetiresAnUnlistedArchive(t *testing.T) {
	t.Parallel()
	network, dead, kept := startWithDeadArchive(t)
	attached := attachNetwork(t, network)
	_, err := attached.Drain(t.Context(), selectNames("n0"))
	require.ErrorIs(t, err, inventory.ErrHistory)
	_, err = attached.RemoveHosts(t.Context(), []string{dead.address}, true)
	require.NoError(t, err)
	require.Contains(t, readArchiveNames(t, kept).LostArchives, "n0")
}

func TestDrainHandsOverTheRoleOfAnUnlistedArchive(t *testing.T) {
	t.Parallel()
	network, _, kept := startWithDeadArchive(t)
	attached := newNetwork(t)
	require.NoError(t, attached.Attach(t.Context(), network.getPath(OperatorFileName), []string{kept.address}))
	_, err := attached.Drain(t.Context(), selectNames("n0"))
	require.ErrorIs(t, err, inventory.ErrHistory)
	require.Empty(t, readArchiveNames(t, kept).LostArchives)
	require.NoError(t, statefile.WriteJSON(filepath.Join(kept.options.RootDirectory, "nodes", "n1", "data", hosttest.FullHistoryFileName), true))
	names, err := attached.Drain(t.Context(), selectNames("n0"))
	requireNames(t, names, err, "n0")
	require.Contains(t, readArchiveNames(t, kept).LostArchives, "n0")
	require.Equal(t, []string{"n1"}, readArchiveNames(t, kept).KnownArchives)
}

func TestUpRepeatsARetirementThatNoNodeGot(t *testing.T) {
	t.Parallel()
	network, dead, kept := startWithDeadArchive(t)
	kept.stop()
	_, err := network.RemoveHosts(t.Context(), []string{dead.address}, true)
	kept.serve(t)
	runUp(t, network)
	requireNames(t, listLostNames(readArchiveNames(t, kept)), err, "n0")
}

func TestForcedRemovalOfTheOnlyArchivePromotesASuccessor(t *testing.T) {
	t.Parallel()
	for name, isAttached := range map[string]bool{"listed": false, "unlisted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, dead, kept := startWithDeadArchive(t)
			if isAttached {
				network = attachNetwork(t, network)
			}
			_, err := network.RemoveHosts(t.Context(), []string{dead.address}, true)
			require.NoError(t, err)
			require.Contains(t, readArchiveNames(t, kept).KnownArchives, "n1")
			require.Equal(t, []string{"n1"}, findNames(t, network, func(status NodeStatus) bool { return status.Archive }))
		})
	}
}

func TestForcedRemovalGivesUpTheCopyOnASpare(t *testing.T) {
	t.Parallel()
	network, dead, kept := startWithDeadArchive(t)
	copyName := "n1" + nodeconfig.OtherCopySuffix
	require.NoError(t, statefile.WriteJSON(filepath.Join(kept.options.RootDirectory, "nodes", "n1", "data", hosttest.EvictedNodesFileName), []string{copyName}))
	_, err := attachNetwork(t, network).RemoveHosts(t.Context(), []string{dead.address}, true)
	requireNames(t, listLostNames(readArchiveNames(t, kept)), err, "n0", copyName)
}
