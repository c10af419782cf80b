package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/label"
)

func TestPartitionsCombine(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	waitForSideCount := func(expected int) {
		clocktest.WaitUntil(t, hosttest.WaitTimeout, "the nodes are on the expected number of sides", func() bool {
			sides := map[uint64]bool{}
			for _, status := range filterSlice(getStatuses(t, network), NodeStatus.IsServing) {
				sides[status.Detail.Counters["partition_side"]] = true
			}
			return len(sides) == expected
		})
	}
	applyFault(t, network, host.Partition, "n0", "n1")
	applyFault(t, network, host.Partition, "n1", "n2")
	waitForSideCount(4)
	applyFault(t, network, host.Heal, "n0")
	waitForSideCount(3)
	applyFault(t, network, host.Heal)
	waitForSideCount(1)
}

func TestInterruptedFaultIsUndoneAndRecorded(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	ctx, cancel := context.WithCancel(t.Context())
	network.ReportProgress = func(string, ...any) { cancel() }
	if _, err := network.Fault(ctx, FaultOptions{Action: host.Kill, Selector: selectNames("n1"), Duration: time.Hour}); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected context.Canceled", err)
	}
	requireNames(t, findNames(t, network, NodeStatus.IsServing), nil, "n0", "n1")
	timeline, err := network.ReadEvents()
	requireNames(t, mapSlice(timeline, func(event events.Event) string { return string(event.Action) }), err, "create", "start", "ready", "kill", "start")
}

func TestWipeDeletesOnlyTheSelectedData(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	applyFault(t, network, host.Wipe, "n1")
	hasData := func(status NodeStatus) bool {
		return label.Observe(vfs.OS{}, status.DataDirectory).MayHaveFiles() || status.PID != 0
	}
	requireNames(t, findNames(t, network, hasData), nil, "n0")
}

func TestAddTakesOverOrphansAndReusesNoName(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	require.NoError(t, network.updateState(t.Context(), func(current *state) error {
		exited := process.Identity{PID: os.Getpid(), StartTime: "an earlier start time"}
		current.appendNode(nodeEntry{Node: Node{Site: "site0", Host: inventory.LocalHost}, FirstRelease: host.DefaultRelease, Owner: exited})
		return nil
	}))
	names, err := network.Add(t.Context(), AddOptions{Count: 2})
	requireNames(t, names, err, "n2", "n3")
	names, err = network.Drain(t.Context(), selectNames("n3"))
	requireNames(t, names, errors.Join(err, network.deleteDrainedNodes(t.Context(), names)), "n3")
	names, err = network.Add(t.Context(), AddOptions{})
	requireNames(t, names, err, "n4")
	requireNames(t, findNames(t, network, NodeStatus.IsServing), nil, "n0", "n1", "n2", "n4")
}

func TestDrainRefusesToCostTheQuorum(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 5})
	applyFault(t, network, host.Kill, "n3", "n4")
	if _, err := network.Drain(t.Context(), selectNames("n2")); !errors.Is(err, inventory.ErrQuorum) {
		t.Fatalf("error %v, expected ErrQuorum", err)
	}
	requireNames(t, findNames(t, network, NodeStatus.IsVoter), nil, "n0", "n1", "n2")
}

func TestConcurrentDrainsLeaveAValidator(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2, ArchiveCount: new(0)})
	var refusalCount atomic.Int32
	var workers sync.WaitGroup
	for _, name := range []string{"n0", "n1"} {
		workers.Go(func() {
			if _, err := network.Drain(t.Context(), selectNames(name)); errors.Is(err, inventory.ErrQuorum) {
				refusalCount.Add(1)
			}
		})
	}
	workers.Wait()
	if voters := findNames(t, network, NodeStatus.IsVoter); len(voters) != 1 || refusalCount.Load() != 1 {
		t.Fatalf("voters %v after %d refusals, expected one of each", voters, refusalCount.Load())
	}
}

func TestDrainWaitsForTheArchivesSuccessor(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4, SiteCount: 2, ArchiveCount: new(1)})
	markerPath := filepath.Join(getStatuses(t, network)[2].DataDirectory, hosttest.NoBackfillFileName)
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	network.ReportProgress = func(format string, arguments ...any) {
		if strings.Contains(fmt.Sprintf(format, arguments...), "copy the archived history") {
			cancel()
		}
	}
	_, err := network.Drain(ctx, selectNames("n0"))
	requireErrorText(t, err, "copy the archived history")
	requireNames(t, findNames(t, network, NodeStatus.IsServing), nil, "n0", "n1", "n2", "n3")

	require.NoError(t, os.Remove(markerPath))
	for range 2 {
		names, err := network.Drain(t.Context(), selectNames("n0"))
		requireNames(t, names, err, "n0")
	}
	report, err := network.Up(t.Context(), UpOptions{})
	requireNames(t, inventory.ListNames(filterSlice(report.Nodes, func(status NodeStatus) bool { return status.IsServing() && status.Detail.Archive })), err, "n2")
}

func TestRolloutStopsOnDivergenceAndRollsBack(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	addMockRelease(t, network, hosttest.DivergingRelease)
	for range 2 {
		if _, err := network.Restart(t.Context(), RestartOptions{Selector: Selector{All: true}, Release: hosttest.DivergingRelease}); !errors.Is(err, ErrDiverged) {
			t.Fatalf("error %v, expected ErrDiverged", err)
		}
		requireNames(t, findNames(t, network, NodeStatus.IsServing), nil, "n0", "n2", "n3")
	}
	names, err := network.Restart(t.Context(), RestartOptions{Selector: Selector{Release: hosttest.DivergingRelease}, Release: host.DefaultRelease, Resync: true})
	requireNames(t, names, err, "n1")
}

func TestUpgradeSkipsUpgradedNodes(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 3})
	_, err := network.Restart(t.Context(), RestartOptions{Selector: Selector{All: true}, Release: "v2"})
	requireErrorText(t, err, `release "v2" is not on the host`)
	addMockRelease(t, network, "v2")
	names, err := network.Restart(t.Context(), RestartOptions{Selector: selectNames("n1"), Release: "v2"})
	requireNames(t, names, err, "n1")
	names, err = network.Restart(t.Context(), RestartOptions{Selector: Selector{All: true}, Release: "v2"})
	requireNames(t, names, err, "n2", "n0")
	names, err = network.Add(t.Context(), AddOptions{})
	requireNames(t, names, err, "n3")
	requireNames(t, findNames(t, network, func(status NodeStatus) bool { return status.Detail.Release != "v2" }), nil)
}

func TestRestartIsGatedUnlessForced(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	_, err := network.Restart(t.Context(), RestartOptions{Selector: selectNames("n0"), Resync: true})
	requireErrorText(t, err, "no other node is known to keep heights")
	applyFault(t, network, host.Kill, "n3")
	if _, err := network.Restart(t.Context(), RestartOptions{Selector: selectNames("n1")}); !errors.Is(err, inventory.ErrQuorum) {
		t.Fatalf("error %v, expected ErrQuorum", err)
	}
	names, err := network.Restart(t.Context(), RestartOptions{Selector: selectNames("n1"), Force: true})
	requireNames(t, names, err, "n1")
	names, err = network.Restart(t.Context(), RestartOptions{Selector: Selector{All: true}})
	requireNames(t, names, err, "n3", "n1", "n2", "n0")
}

func TestChurnLeavesEveryNodeServing(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 8})
	ctx, cancel := context.WithCancel(t.Context())
	var messageCount atomic.Int32
	network.ReportProgress = func(string, ...any) {
		if messageCount.Add(1) == 16 {
			cancel()
		}
	}
	report, err := network.Churn(ctx, ChurnOptions{Rate: 10, MaxDown: 0.25, Seed: 1})
	require.NoError(t, err)
	statuses := getStatuses(t, network)
	expectedSize := 8 + report.Completed[ChurnJoin] - report.Completed[ChurnDrain]
	if len(statuses) != expectedSize || len(filterSlice(statuses, NodeStatus.IsServing)) != expectedSize || expectedSize < 7 || expectedSize > 10 {
		t.Fatalf("%d nodes after %+v:%s", len(statuses), report, describeOutliers(statuses))
	}
	if entries, _ := os.ReadDir(network.getPath("nodes")); len(entries) != expectedSize {
		t.Fatalf("%d node directories, expected %d", len(entries), expectedSize)
	}
}

func TestUpToReleaseMovesEveryNode(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	applyFault(t, network, host.Kill, "n1")
	addMockRelease(t, network, "v2")
	_, err := network.Up(t.Context(), UpOptions{ToRelease: "v2"})
	require.NoError(t, err)
	_, err = network.Add(t.Context(), AddOptions{})
	requireNames(t, findNames(t, network, func(status NodeStatus) bool { return status.Detail.Release == "v2" }), err, "n0", "n1", "n2")
}

func TestDrainKeepsTheNumberOfArchives(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4, ArchiveCount: new(2)})
	_, err := network.Drain(t.Context(), selectNames("n0"))
	requireNames(t, findNames(t, network, func(status NodeStatus) bool { return status.IsPresent() && status.Archive }), err, "n1", "n2")
}

func TestRestartChangesTheRetention(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	_, err := network.Restart(t.Context(), RestartOptions{Selector: Selector{All: true}, RetentionBytes: 1})
	require.ErrorAs(t, err, &OptionError{})
	_, err = network.Restart(t.Context(), RestartOptions{Selector: Selector{All: true}, RetentionBytes: 8 << 20})
	require.NoError(t, err)
	_, err = network.Add(t.Context(), AddOptions{})
	require.NoError(t, err)
	for _, name := range []string{"n0", "n1", "n2"} {
		config, err := statefile.ReadJSON[nodeconfig.Config](network.getPath("nodes", name, "node.json"))
		require.NoError(t, err)
		require.EqualValues(t, 8<<20, config.RetentionBytes, name)
	}
}

func TestUpFailsIfOneOfManyNodesCannotStart(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	require.NoError(t, network.Create(t.Context(), UpOptions{NodeCount: 50, AccountCount: 10}))
	require.NoError(t, os.Remove(network.getPath("nodes", "n7", "node.json")))
	_, err := network.Up(t.Context(), UpOptions{})
	requireErrorText(t, err, "1 node cannot serve; see 'snownet logs n7'")
	_, err = network.Up(t.Context(), UpOptions{MinReady: DefaultMinReady})
	require.NoError(t, err)
}

func TestResyncKeepsAChainThatNoOtherNodeHas(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte(`{"id": "aa"}`)) }))
	defer server.Close()
	holder := NodeStatus{Node: Node{Name: "n0", APIURL: server.URL}}
	holder.SetDetail(&client.Status{Health: client.HealthServing, AcceptedHeight: 9, HistoryFromHeight: 1})
	network := newNetwork(t)
	require.NoError(t, network.Create(t.Context(), UpOptions{NodeCount: 2, AccountCount: 10}))
	checkHead := func(height uint64, blockID string) error {
		resynced := NodeStatus{Node: Node{Name: "n1", Host: inventory.LocalHost}}
		resynced.SetDetail(&client.Status{Health: client.HealthDiverged, AcceptedHeight: height, AcceptedBlockID: blockID})
		return network.checkChainsAreShared(t.Context(), inventory.Inventory{Nodes: []NodeStatus{holder, resynced}}, []string{"n1"})
	}
	require.NoError(t, checkHead(5, "aa"))
	require.ErrorIs(t, checkHead(5, "bb"), inventory.ErrFork)
	require.ErrorIs(t, checkHead(10, "aa"), inventory.ErrFork)
}
