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
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/collections"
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
			for _, status := range collections.Filter(getStatuses(t, network), inventory.NodeStatus.IsServing) {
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
	if _, err := Fault(ctx, network, FaultOptions{Action: host.Kill, Selector: selectNames("n1"), Duration: time.Hour}); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected context.Canceled", err)
	}
	requireNames(t, findNames(t, network, inventory.NodeStatus.IsServing), nil, "n0", "n1")
	timeline, err := network.ReadEvents()
	requireNames(t, collections.Map(timeline, func(event events.Event) string { return string(event.Action) }), err, "create", "start", "ready", "kill", "start")
}

func TestWipeDeletesOnlyTheSelectedData(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	applyFault(t, network, host.Wipe, "n1")
	hasData := func(status inventory.NodeStatus) bool {
		return label.Observe(vfs.OS{}, status.DataDirectory).MayHaveFiles() || status.PID != 0
	}
	requireNames(t, findNames(t, network, hasData), nil, "n0")
}

func TestAddTakesOverOrphansAndReusesNoName(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	require.NoError(t, network.UpdateState(t.Context(), func(current *spec.State) error {
		exited := process.Identity{PID: os.Getpid(), StartTime: "an earlier start time"}
		current.AppendNode(current.Settings.NextNodeIndex, spec.NodeEntry{Node: inventory.Node{Site: "site0", Host: inventory.LocalHost}, FirstRelease: host.DefaultRelease, Owner: exited})
		return nil
	}))
	names, err := Add(t.Context(), network, AddOptions{Count: 2})
	requireNames(t, names, err, "n2", "n3")
	names, err = Drain(t.Context(), network, selectNames("n3"))
	requireNames(t, names, errors.Join(err, deleteDrainedNodes(t.Context(), network, names)), "n3")
	names, err = Add(t.Context(), network, AddOptions{})
	requireNames(t, names, err, "n4")
	requireNames(t, findNames(t, network, inventory.NodeStatus.IsServing), nil, "n0", "n1", "n2", "n4")
}

func TestDrainRefusesToCostTheQuorum(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 5})
	applyFault(t, network, host.Kill, "n3", "n4")
	if _, err := Drain(t.Context(), network, selectNames("n2")); !errors.Is(err, inventory.ErrQuorum) {
		t.Fatalf("error %v, expected ErrQuorum", err)
	}
	requireNames(t, findNames(t, network, inventory.NodeStatus.IsVoter), nil, "n0", "n1", "n2")
}

func TestConcurrentDrainsLeaveAValidator(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2, ArchiveCount: new(0)})
	var refusalCount atomic.Int32
	var workers sync.WaitGroup
	for _, name := range []string{"n0", "n1"} {
		workers.Go(func() {
			if _, err := Drain(t.Context(), network, selectNames(name)); errors.Is(err, inventory.ErrQuorum) {
				refusalCount.Add(1)
			}
		})
	}
	workers.Wait()
	if voters := findNames(t, network, inventory.NodeStatus.IsVoter); len(voters) != 1 || refusalCount.Load() != 1 {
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
	_, err := Drain(ctx, network, selectNames("n0"))
	requireErrorText(t, err, "copy the archived history")
	requireNames(t, findNames(t, network, inventory.NodeStatus.IsServing), nil, "n0", "n1", "n2", "n3")

	require.NoError(t, os.Remove(markerPath))
	for range 2 {
		names, err := Drain(t.Context(), network, selectNames("n0"))
		requireNames(t, names, err, "n0")
	}
	report, err := Up(t.Context(), network, UpOptions{})
	requireNames(t, inventory.ListNames(collections.Filter(report.Nodes, func(status inventory.NodeStatus) bool { return status.IsServing() && status.Detail.Archive })), err, "n2")
}

func TestRolloutStopsOnDivergenceAndRollsBack(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	addMockRelease(t, network, hosttest.DivergingRelease)
	for range 2 {
		if _, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: hosttest.DivergingRelease}); !errors.Is(err, plan.ErrDiverged) {
			t.Fatalf("error %v, expected ErrDiverged", err)
		}
		requireNames(t, findNames(t, network, inventory.NodeStatus.IsServing), nil, "n0", "n2", "n3")
	}
	names, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{Release: hosttest.DivergingRelease}, Release: host.DefaultRelease, Resync: true})
	requireNames(t, names, err, "n1")
}

func TestUpgradeSkipsUpgradedNodes(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 3})
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: "v2"})
	requireErrorText(t, err, `release "v2" is not on the host`)
	addMockRelease(t, network, "v2")
	names, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1"), Release: "v2"})
	requireNames(t, names, err, "n1")
	names, err = Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: "v2"})
	requireNames(t, names, err, "n2", "n0")
	names, err = Add(t.Context(), network, AddOptions{})
	requireNames(t, names, err, "n3")
	requireNames(t, findNames(t, network, func(status inventory.NodeStatus) bool { return status.Detail.Release != "v2" }), nil)
}

func TestRestartIsGatedUnlessForced(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n0"), Resync: true})
	requireErrorText(t, err, "no other node is known to keep heights")
	applyFault(t, network, host.Kill, "n3")
	if _, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1")}); !errors.Is(err, inventory.ErrQuorum) {
		t.Fatalf("error %v, expected ErrQuorum", err)
	}
	names, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1"), Force: true})
	requireNames(t, names, err, "n1")
	names, err = Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}})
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
	report, err := Churn(ctx, network, ChurnOptions{Rate: 10, MaxDown: 0.25, Seed: 1})
	require.NoError(t, err)
	statuses := getStatuses(t, network)
	expectedSize := 8 + report.Completed[plan.ChurnJoin] - report.Completed[plan.ChurnDrain]
	if len(statuses) != expectedSize || len(collections.Filter(statuses, inventory.NodeStatus.IsServing)) != expectedSize || expectedSize < 7 || expectedSize > 10 {
		t.Fatalf("%d nodes after %+v:%s", len(statuses), report, inventory.DescribeOutliers(statuses))
	}
	if entries, _ := os.ReadDir(network.GetPath("nodes")); len(entries) != expectedSize {
		t.Fatalf("%d node directories, expected %d", len(entries), expectedSize)
	}
}

func TestUpToReleaseMovesEveryNode(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	applyFault(t, network, host.Kill, "n1")
	addMockRelease(t, network, "v2")
	_, err := Up(t.Context(), network, UpOptions{ToRelease: "v2"})
	require.NoError(t, err)
	_, err = Add(t.Context(), network, AddOptions{})
	requireNames(t, findNames(t, network, func(status inventory.NodeStatus) bool { return status.Detail.Release == "v2" }), err, "n0", "n1", "n2")
}

func TestDrainKeepsTheNumberOfArchives(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4, ArchiveCount: new(2)})
	_, err := Drain(t.Context(), network, selectNames("n0"))
	requireNames(t, findNames(t, network, func(status inventory.NodeStatus) bool { return status.IsPresent() && status.Archive }), err, "n1", "n2")
}

func TestRestartChangesTheRetention(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, RetentionBytes: 1})
	require.ErrorAs(t, err, &plan.OptionError{})
	_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, RetentionBytes: 8 << 20})
	require.NoError(t, err)
	_, err = Add(t.Context(), network, AddOptions{})
	require.NoError(t, err)
	for _, name := range []string{"n0", "n1", "n2"} {
		config, err := statefile.ReadJSON[nodeconfig.Config](network.GetPath("nodes", name, "node.json"))
		require.NoError(t, err)
		require.EqualValues(t, 8<<20, config.RetentionBytes, name)
	}
}

func TestUpFailsIfOneOfManyNodesCannotStart(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	require.NoError(t, Create(t.Context(), network, UpOptions{NodeCount: 50, AccountCount: 10}))
	require.NoError(t, os.Remove(network.GetPath("nodes", "n7", "node.json")))
	_, err := Up(t.Context(), network, UpOptions{})
	requireErrorText(t, err, "1 node cannot serve; see 'snownet logs n7'")
	_, err = Up(t.Context(), network, UpOptions{MinReady: DefaultMinReady})
	require.NoError(t, err)
}

func TestResyncKeepsAChainThatNoOtherNodeHas(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte(`{"id": "aa"}`)) }))
	defer server.Close()
	holder := inventory.NodeStatus{Node: inventory.Node{Name: "n0", APIURL: server.URL}}
	holder.SetDetail(&client.Status{Health: client.HealthServing, AcceptedHeight: 9, HistoryFromHeight: 1})
	network := newNetwork(t)
	require.NoError(t, Create(t.Context(), network, UpOptions{NodeCount: 2, AccountCount: 10}))
	checkHead := func(height uint64, blockID string) error {
		resynced := inventory.NodeStatus{Node: inventory.Node{Name: "n1", Host: inventory.LocalHost}}
		resynced.SetDetail(&client.Status{Health: client.HealthDiverged, AcceptedHeight: height, AcceptedBlockID: blockID})
		return network.CheckChainsAreShared(t.Context(), inventory.Inventory{Nodes: []inventory.NodeStatus{holder, resynced}}, []string{"n1"})
	}
	require.NoError(t, checkHead(5, "aa"))
	require.ErrorIs(t, checkHead(5, "bb"), inventory.ErrFork)
	require.ErrorIs(t, checkHead(10, "aa"), inventory.ErrFork)
}
