package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

func TestDrainPromotesAStoppedNodeIfItsSiteHasNoVoter(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 6, SiteCount: 3})
	applyFault(t, network, host.Kill, "n3")
	_, err := Drain(t.Context(), network, selectNames("n0"))
	require.NoError(t, err)
	require.Len(t, findNames(t, network, holdsWholeHistory), 3, "running archive nodes")
	runUp(t, network)
	require.Contains(t, findNames(t, network, holdsWholeHistory), "n3")
}

func TestDrainPrefersASiteWithoutAnArchive(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 9, SiteCount: 3, ArchiveCount: new(2)})
	// site0 gets both archive nodes, n0 and n3, and keeps the voter n6.
	_, err := network.CallHostsWithAction(t.Context(), host.ActionRequest{Action: host.Promote, Names: []string{"n3"}})
	require.NoError(t, err)
	_, err = Drain(t.Context(), network, selectNames("n1", "n4", "n7"))
	requireNames(t, findNames(t, network, holdsWholeHistory), err, "n0", "n3")

	_, err = Drain(t.Context(), network, selectNames("n0"))
	requireNames(t, findNames(t, network, holdsWholeHistory), err, "n2", "n3")
}

func TestSiteKeepsAnArchiveIfItsOtherHostIsUnreachableDuringTheDrain(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	agents := collections.Map([]string{"east", "east", "west", "west", "west"}, func(site string) *testAgent {
		return startAgent(t, network, host.Options{Site: site})
	})
	startOnAgents(t, network, len(agents), agents...)
	eastNodes := collections.Filter(getStatuses(t, network), func(status inventory.NodeStatus) bool { return status.Site == "east" })
	require.True(t, eastNodes[0].Archive)
	require.Equal(t, agents[1].address, eastNodes[1].Host)
	agents[1].stop()
	_, err := Drain(t.Context(), network, selectNames(eastNodes[0].Name))
	agents[1].serve(t)
	require.NoError(t, err)
	runUp(t, network)

	require.Contains(t, findNames(t, network, holdsWholeHistory), eastNodes[1].Name)
}
