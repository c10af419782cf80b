package plan

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

// buildDenseNetwork returns serving voters, four consecutive ones on each host. The first three are archive nodes.
func buildDenseNetwork(nodeCount int) (inventory.Inventory, *Rollout) {
	nodes := make([]inventory.NodeStatus, nodeCount)
	for index := range nodes {
		node := inventory.Node{Name: fmt.Sprint("n", index), Host: fmt.Sprint("h", index/4), State: inventory.Active, Archive: index < 3}
		nodes[index] = inventory.NodeStatus{Node: node, PID: 1, Release: "default"}
		nodes[index].SetDetail(&client.Status{Health: client.HealthServing, Member: true, Voting: true, RosterSize: nodeCount, AcceptedHeight: 100, Release: "default"})
	}
	rollout := &Rollout{IsSelected: collections.BuildSet(inventory.ListNames(nodes)), IsDone: map[string]bool{}}
	return inventory.Inventory{Nodes: nodes, Theta: chain.DefaultParameters().Theta}, rollout
}

func TestBatchesTakeOneNodeOfAHostAndOneArchiveNodeLate(t *testing.T) {
	current, rollout := buildDenseNetwork(2000)
	var archiveCounts []int
	for len(rollout.IsDone) < len(current.Nodes) {
		names, err := rollout.ChooseBatch(current)
		require.NoError(t, err)
		require.Len(t, names, min(300, len(current.Nodes)-len(rollout.IsDone)))
		isChosen, hosts, archiveCount := collections.BuildSet(names), map[string]bool{}, 0
		for _, status := range current.Filter(func(status inventory.NodeStatus) bool { return isChosen[status.Name] }) {
			if rollout.IsDone[status.Name] = true; status.Archive {
				archiveCount++
			} else {
				require.False(t, hosts[status.Host], "two nodes of host %s", status.Host)
				hosts[status.Host] = true
			}
		}
		archiveCounts = append(archiveCounts, archiveCount)
	}
	require.Equal(t, []int{0, 0, 0, 1, 1, 1, 0}, archiveCounts)
}

func TestEachBatchHasAboutAQuarterOfItsHostsFirstNodes(t *testing.T) {
	current, rollout := buildDenseNetwork(600)
	firstNames := map[string]string{}
	for _, status := range slices.Backward(current.Nodes) {
		firstNames[status.Host] = status.Name
	}
	isFirst := collections.BuildSet(slices.Collect(maps.Values(firstNames)))
	for len(rollout.IsDone) < len(current.Nodes) {
		names, err := rollout.ChooseBatch(current)
		require.NoError(t, err)
		require.InDelta(t, len(names)/4, len(collections.Filter(names, func(name string) bool { return isFirst[name] })), 4)
		maps.Copy(rollout.IsDone, collections.BuildSet(names))
	}
}

func TestDefaultBatchShrinksByTheNodesThatAreDown(t *testing.T) {
	for downCount, expected := range map[int]int{0: 30, 4: 26, 10: 20, 16: 20} {
		current, rollout := buildDenseNetwork(200)
		for index := range downCount {
			status := &current.Nodes[199-index]
			status.Detail, status.Health, status.HostUnreachable = nil, inventory.HealthUnreachable, true
		}
		names, err := rollout.ChooseBatch(current)
		require.NoError(t, err)
		require.Len(t, names, expected, "%d nodes down", downCount)
	}
}

func TestDefaultBatchIsAShareOfTheHostsUnderAHighLoad(t *testing.T) {
	for nodeCount, expected := range map[int]int{24: 3, 100: 10, 600: 22} {
		current, rollout := buildDenseNetwork(nodeCount)
		current.Nodes[7].Detail.PendingTransfers = minLoadedPendingCount
		require.Equal(t, expected, rollout.GetDownLimit(current), "%d nodes", nodeCount)
		rollout.BatchSize = 20
		require.Equal(t, 20, rollout.GetDownLimit(current))
	}
}

func TestNoNodeStartsBesideTheProposerUnderAHighLoad(t *testing.T) {
	const proposerIndex = 41
	current, rollout := buildDenseNetwork(600)
	proposer := current.Nodes[proposerIndex]
	for _, status := range current.Nodes {
		status.Detail.Proposer, status.Detail.PendingTransfers = proposer.Name, 20
	}
	current.Nodes[0].Detail.Proposer = "n100" // One node has not heard of the last handover.
	for !rollout.IsDone[proposer.Name] {
		for _, status := range current.Filter(func(status inventory.NodeStatus) bool { return status.Host == proposer.Host }) {
			require.False(t, rollout.IsDone[status.Name], "%s was restarted before the proposer", status.Name)
		}
		names, err := rollout.ChooseBatch(current)
		require.NoError(t, err)
		maps.Copy(rollout.IsDone, collections.BuildSet(names))
	}
	require.GreaterOrEqual(t, len(rollout.IsDone), len(current.Nodes)-3, "the proposer's successor may be on a host that is not done")
}

func TestArchiveNodeWaitsForOneThatIsStillStarting(t *testing.T) {
	current, rollout := buildDenseNetwork(200)
	for _, status := range slices.Concat(current.Nodes[:1], current.Nodes[20:]) {
		rollout.IsDone[status.Name] = true
	}
	rollout.Stragglers, current.Nodes[0].Detail, current.Nodes[0].Health = []string{"n0"}, nil, client.HealthCatchingUp
	names, err := rollout.ChooseBatch(current)
	require.NoError(t, err)
	require.Contains(t, AdmitNodes(current, names, nil, 30), "n1")
	require.ElementsMatch(t, inventory.ListNames(current.Nodes[3:20]), AdmitNodes(current, names, current.Nodes[:1], 30))
	require.Len(t, AdmitNodes(current, names, current.Nodes[20:45], 30), 5)
}

func TestFewLaggingNodesGetNoBatchOfTheirOwn(t *testing.T) {
	for laggingCount, expected := range map[int]int{3: 27, 11: 11} {
		current, rollout := buildDenseNetwork(200)
		for index := range laggingCount {
			current.Nodes[100+index].Detail.Voting = false
		}
		names, err := rollout.ChooseBatch(current)
		require.NoError(t, err)
		require.Len(t, names, expected)
	}
}
