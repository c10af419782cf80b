package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

// backgroundCommand is an operation on its own handle.
type backgroundCommand struct {
	cancel func()
	result chan error
}

// startOperation runs operate until it has reported progress that contains text.
func startOperation(t *testing.T, network *apply.Executor, text string, operate func(context.Context, *apply.Executor) error) backgroundCommand {
	t.Helper()
	handle, err := apply.OpenExecutor(network.GetDirectory())
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	started, hasReported := backgroundCommand{cancel, make(chan error, 1)}, make(chan struct{})
	signalReport := sync.OnceFunc(func() { close(hasReported) })
	handle.ReportProgress = func(format string, arguments ...any) {
		if strings.Contains(fmt.Sprintf(format, arguments...), text) {
			signalReport()
		}
	}
	var worker sync.WaitGroup
	worker.Go(func() { started.result <- operate(ctx, handle) })
	t.Cleanup(worker.Wait)
	select {
	case <-hasReported:
	case err := <-started.result:
		t.Fatalf("the operation ended with %v before it reported %q", err, text)
	}
	return started
}

// startLongFault returns once the fault is in effect. It lasts until it is canceled.
func startLongFault(t *testing.T, network *apply.Executor, action host.Action, names ...string) backgroundCommand {
	t.Helper()
	return startOperation(t, network, " for 1h", func(ctx context.Context, handle *apply.Executor) error {
		_, err := Fault(ctx, handle, FaultOptions{Action: action, Selector: selectNames(names...), Duration: time.Hour})
		return err
	})
}

func (c backgroundCommand) interrupt() error {
	c.cancel()
	return <-c.result
}

func applyShortFault(t *testing.T, network *apply.Executor, action host.Action, names ...string) {
	t.Helper()
	_, err := Fault(t.Context(), network, FaultOptions{Action: action, Selector: selectNames(names...), Duration: time.Millisecond})
	require.NoError(t, err)
}

func isRunning(status inventory.NodeStatus) bool { return status.PID != 0 && !status.Paused }

func TestShortFaultEndsNoOtherFault(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 5})
	pause, kill := startLongFault(t, network, host.Pause, "n0", "n1"), startLongFault(t, network, host.Kill, "n2", "n3")
	applyFault(t, network, host.Pause, "n4")
	applyFault(t, network, host.Kill, "n3")
	applyShortFault(t, network, host.Pause, "n0", "n4")
	applyShortFault(t, network, host.Kill, "n1", "n2")
	requireNames(t, findNames(t, network, isRunning), nil)

	require.ErrorIs(t, pause.interrupt(), context.Canceled)
	require.ErrorIs(t, kill.interrupt(), context.Canceled)
	requireNames(t, findNames(t, network, isRunning), nil, "n0", "n1", "n2")
}

func TestTimedKillStartsANodeThatHadCrashed(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	require.NoError(t, syscall.Kill(getStatuses(t, network)[1].PID, syscall.SIGKILL))
	clocktest.WaitUntil(t, hosttest.WaitTimeout, "n1 has exited", func() bool { return getStatuses(t, network)[1].PID == 0 })
	applyShortFault(t, network, host.Kill, "n1")
	requireNames(t, findNames(t, network, isRunning), nil, "n0", "n1")
}

func TestFaultFailsIfAnotherCommandEndsIt(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	pause := startLongFault(t, network, host.Pause, "n0", "n1")
	applyFault(t, network, host.Resume, "n1")
	requireErrorText(t, pause.interrupt(), "ended the fault early on n1")
}

func TestRestartWaitsForAFaultToEnd(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	kill := startLongFault(t, network, host.Kill, "n3")
	restart := startOperation(t, network, "reserved by", func(ctx context.Context, handle *apply.Executor) error {
		_, err := Restart(ctx, handle, plan.RestartOptions{Selector: selectNames("n2", "n3")})
		return err
	})
	requireNames(t, findNames(t, network, isRunning), nil, "n0", "n1", "n2")
	require.ErrorIs(t, kill.interrupt(), context.Canceled)
	require.NoError(t, <-restart.result)
}

func TestDownCancelsOtherCommands(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 6})
	kill := startLongFault(t, network, host.Kill, "n5")
	churn := startOperation(t, network, " took ", func(ctx context.Context, handle *apply.Executor) error {
		_, err := Churn(ctx, handle, ChurnOptions{Rate: 20, MaxDown: 0.4})
		return err
	})
	_, err := Down(t.Context(), network, DownOptions{})
	require.NoError(t, err)
	require.ErrorIs(t, <-kill.result, spec.ErrNetworkStopped)
	require.ErrorIs(t, <-churn.result, spec.ErrNetworkStopped)
	requireNames(t, findNames(t, network, isRunning), nil)
}

func TestConcurrentResyncsKeepAnArchive(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 6, ArchiveCount: new(2)})
	var workers sync.WaitGroup
	for _, name := range []string{"n0", "n1"} {
		workers.Go(func() {
			if _, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames(name), Resync: true}); err != nil {
				t.Error(err)
			}
		})
	}
	workers.Wait()
	requireOneArchiveAtATime(t, network)
}

func TestRestartOfAllKeepsAnArchive(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 6, ArchiveCount: new(2)})
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, BatchSize: 2})
	require.NoError(t, err)
	requireOneArchiveAtATime(t, network)
}

// requireOneArchiveAtATime checks that n0 and n1 were both restarted, and were never down together.
func requireOneArchiveAtATime(t *testing.T, network *apply.Executor) {
	t.Helper()
	timeline, err := network.GetEventLog().ReadAll()
	require.NoError(t, err)
	wasStopped := map[string]bool{}
	timeline.ScanPhases(events.LongestFaults, func(phase events.Phase) {
		if phase.Cause.Action == events.Stop {
			require.True(t, phase.Nodes["n0"].Ready || phase.Nodes["n1"].Ready, "both archive nodes are down after %+v", phase.Cause)
			wasStopped[phase.Cause.Nodes[0]] = true
		}
	})
	require.True(t, wasStopped["n0"] && wasStopped["n1"])
}

func TestRolloutIncludesTheNodesThatJoinMeanwhile(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 6})
	addMockRelease(t, network, "v2")
	pause := startLongFault(t, network, host.Pause, "n5", "n4")
	rollout := startOperation(t, network, "reserved by", func(ctx context.Context, handle *apply.Executor) error {
		_, err := Restart(ctx, handle, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: "v2", BatchSize: 2})
		return err
	})
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: host.DefaultRelease})
	requireErrorText(t, err, "is moving the network to release v2")
	_, err = Add(t.Context(), network, AddOptions{})
	isUpgraded := func(status inventory.NodeStatus) bool { return status.Release == "v2" }
	require.Contains(t, findNames(t, network, isUpgraded), "n6", err)
	_, err = Add(t.Context(), network, AddOptions{Release: host.DefaultRelease})
	require.NoError(t, err)

	require.ErrorIs(t, pause.interrupt(), context.Canceled)
	require.NoError(t, <-rollout.result)
	require.Len(t, findNames(t, network, isUpgraded), 8)
}

func TestWaitEndsWithoutProgressOnly(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2, ArchiveCount: new(1)})
	require.NoError(t, os.WriteFile(filepath.Join(getStatuses(t, network)[1].DataDirectory, hosttest.NoBackfillFileName), nil, 0o600))
	network.ProgressTimeout = time.Millisecond
	_, err := Drain(t.Context(), network, selectNames("n0"))
	requireErrorText(t, err, "no progress for 1ms")

	remainingBlocks := uint64(4)
	require.NoError(t, network.WaitUntil(t.Context(), "backfill", nil, func([]inventory.NodeStatus) ([]inventory.NodeStatus, error) {
		if remainingBlocks--; remainingBlocks == 0 {
			return nil, nil
		}
		return []inventory.NodeStatus{{Detail: &client.Status{Sync: client.SyncStatus{Phase: "backfill", LagBlocks: remainingBlocks}}}}, nil
	}))
}

func TestEventsNameTheirOrigin(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	network.Origin = events.Origin{User: "ci@build", Command: "churn", Seed: new(uint64(7))}
	ctx, cancel := context.WithCancel(t.Context())
	network.ReportProgress = func(string, ...any) { cancel() }
	_, err := Churn(ctx, network, ChurnOptions{})
	timeline, readErr := network.ReadEvents()
	require.NoError(t, errors.Join(err, readErr))
	require.Equal(t, network.Origin, timeline[len(timeline)-1].Origin)
}

func TestStatusNamesMissingHeightsDisagreementsAndFullDisks(t *testing.T) {
	t.Parallel()
	buildStatus := func(name, release string, detail client.Status) inventory.NodeStatus {
		status := inventory.NodeStatus{Node: inventory.Node{Name: name, State: inventory.Active, Archive: true}, Release: release}
		detail.Health, detail.AcceptedHeight, detail.HistoryRanges = client.HealthStalled, 90, inventory.Heights{{First: 1, Last: 9}, {First: 21, Last: 90}}
		status.SetDetail(&detail)
		return status
	}
	report := observe.Report{}
	report.AddDiagnosis(inventory.Inventory{Nodes: []inventory.NodeStatus{
		buildStatus("n0", "v1", client.Status{Disagreement: &client.Disagreement{Height: 91, Proposer: "n1", ClaimedResult: "aa", ComputedResult: "bb"}}),
		buildStatus("n1", "v2", client.Status{DiskFullInSeconds: 3 * 3600}),
	}})
	require.Equal(t, inventory.Heights{{First: 10, Last: 20}}, report.MissingHeights)
	require.Len(t, report.Findings, 3)
	require.Contains(t, report.Findings[0], "no node holds heights 10-20")
	require.Contains(t, report.Findings[1], "height 91: n1 on release v2 proposed result aa, but n0 on release v1 computed bb")
	require.Contains(t, report.Findings[2], "n1 is full in 3 hours")
}

func TestOperatorsWithTwoDirectoriesKeepAnArchive(t *testing.T) {
	t.Parallel()
	first, second := newNetwork(t), newNetwork(t)
	address := startAgent(t, first, host.Options{}).address
	_, err := Up(t.Context(), first, UpOptions{NodeCount: 6, AccountCount: 10, ArchiveCount: new(2), HostAddresses: []string{address}})
	require.NoError(t, errors.Join(err, Attach(t.Context(), second, first.GetPath(spec.OperatorFileName), nil)))
	checkHistory := func(name string) func(inventory.Inventory) error {
		return func(current inventory.Inventory) error { return current.CheckHistoryIsCopied([]string{name}) }
	}
	nodes := getStatuses(t, first)
	deleteSecondArchive := func(context.Context) error {
		return second.RunAnnounced(t.Context(), nodes[1:2], checkHistory("n1"), func(context.Context) error { return nil })
	}
	require.ErrorIs(t, first.RunAnnounced(t.Context(), nodes[:1], checkHistory("n0"), deleteSecondArchive), inventory.ErrHistory)
	require.NoError(t, deleteSecondArchive(t.Context()))
}
