package cluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
)

// cancelOnWait returns a context that ends once an operation of network reports that it waits for nodes.
func cancelOnWait(t *testing.T, network *apply.Executor) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	network.ReportProgress = func(format string, arguments ...any) {
		if strings.HasPrefix(fmt.Sprintf(format, arguments...), "waiting for") {
			cancel()
		}
	}
	return ctx
}

// writeFirstSegment gives a mock a history file that may hold the first blocks, and returns its path.
func writeFirstSegment(t *testing.T, node inventory.NodeStatus) string {
	t.Helper()
	path := filepath.Join(node.DataDirectory, "history", "0000000000000001.ascending.sealed")
	require.NoError(t, statefile.Write(vfs.OS{}, path, []byte("blocks")))
	return path
}

func holdsWholeHistory(status inventory.NodeStatus) bool {
	return status.IsVoter() && status.Detail.HistoryFromHeight == 1
}

func TestStartingArchiveIsNeitherResyncedNorDrained(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	nodes := getStatuses(t, network)
	markerPaths := []string{filepath.Join(nodes[0].DataDirectory, hosttest.StartingFileName), filepath.Join(nodes[1].DataDirectory, hosttest.NoBackfillFileName)}
	for _, path := range markerPaths {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	_, err := Restart(cancelOnWait(t, network), network, plan.RestartOptions{Selector: selectNames("n0"), Resync: true})
	require.ErrorIs(t, err, inventory.ErrHistory)
	current, err := network.GetInventory(t.Context())
	require.NoError(t, err)
	require.Contains(t, observe.DescribeMissingHeights(current, current.ListMissingHeights()), "n0 may")
	_, err = Drain(cancelOnWait(t, network), network, selectNames("n0"))
	requireErrorText(t, err, "copy the archived history")

	for _, path := range markerPaths {
		require.NoError(t, os.Remove(path))
	}
	_, err = Drain(t.Context(), network, selectNames("n0"))
	requireNames(t, findNames(t, network, holdsWholeHistory), err, "n1")
}

func TestHostRefusesToWipeBlocksThatItsNodeDidNotReport(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 6})
	applyFault(t, network, host.Kill, "n0")
	path := writeFirstSegment(t, getStatuses(t, network)[1])
	resync := plan.RestartOptions{Selector: selectNames("n1"), Resync: true}
	_, err := Restart(t.Context(), network, resync)
	requireErrorText(t, err, "keep heights 1-49 of n1")
	require.FileExists(t, path)
	require.NotZero(t, getStatuses(t, network)[1].PID)

	applyFault(t, network, host.Start, "n0")
	_, err = Restart(t.Context(), network, resync)
	require.NoError(t, err)
	require.FileExists(t, path, "a resync keeps the history")
}

func TestResyncRefusesANodeWhoseLastBlockCannotBeRead(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	applyFault(t, network, host.Kill, "n1")
	require.NoError(t, os.WriteFile(filepath.Join(getStatuses(t, network)[1].DataDirectory, "snapshots", "0000000000000024.snapshot"), nil, 0o600))
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1"), Resync: true})
	require.ErrorIs(t, err, inventory.ErrFork)
}

func TestResyncKeepsABlockThatOnlyTheNodesHistoryHas(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	applyFault(t, network, host.Kill, "n1")
	require.NoError(t, store.Use(getStatuses(t, network)[1].DataDirectory, store.Options{}, func(opened *store.Store) error {
		return opened.History.Append(chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Rules: chain.Rules1, Height: 1}, nil, nil)})
	}))
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1"), Resync: true})
	require.ErrorIs(t, err, inventory.ErrFork)
	requireErrorText(t, err, "at height 1, but n0 has block")
}

func TestHostRemovalKeepsADrainedNodeWithTheOnlyCopy(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	removed, kept := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	kept.stop()
	kept.extraTasks = []host.AnyTask{observe.VerifyHistoryTask}
	kept.serve(t)
	startOnAgents(t, network, 2, removed, kept)
	_, err := Drain(t.Context(), network, selectNames("n0"))
	require.NoError(t, err)
	statuses := getStatuses(t, network)
	appendHistory(t, statuses[0].DataDirectory, 1, interval.Range{First: 1, Last: 1})
	_, headID, err := history.ReadHead(statuses[0].DataDirectory, 1)
	require.NoError(t, err)
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, filepath.Join(statuses[1].DataDirectory, hosttest.BlockFileName), client.BlockHeader{ID: headID.String()}))
	paths, err := filepath.Glob(filepath.Join(statuses[0].DataDirectory, "history", "*1.ascending.*"))
	require.NoError(t, err)
	path := paths[0]
	applyFault(t, network, host.Kill, "n1")
	_, err = RemoveHosts(t.Context(), network, []string{removed.address}, false)
	requireErrorText(t, err, inventory.ErrHistory.Error())
	require.FileExists(t, path)

	applyFault(t, network, host.Start, "n1")
	_, err = RemoveHosts(t.Context(), network, []string{removed.address}, false)
	require.NoError(t, err)
	require.NoFileExists(t, path)
}

func TestHostUnderTwoAddressesKeepsItsNodes(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	started := startAgent(t, network, host.Options{})
	alias := strings.Replace(started.address, "127.0.0.1", "[::ffff:127.0.0.1]", 1)
	requireErrorText(t, Create(t.Context(), network, UpOptions{AccountCount: 10, HostAddresses: []string{started.address, alias}}), "list a host once")

	// Release 2 accepted such a list.
	startOnAgents(t, network, 3, started)
	require.NoError(t, network.UpdateState(t.Context(), func(current *spec.State) error {
		current.AppendHosts([]string{alias})
		current.Nodes[2].Host = alias
		return nil
	}))
	attached := newNetwork(t)
	require.NoError(t, Attach(t.Context(), attached, network.GetPath(spec.OperatorFileName), []string{started.address, alias}))
	requireNames(t, findNames(t, attached, inventory.NodeStatus.IsPresent), nil, "n0", "n1", "n2")
	_, err := RemoveHosts(t.Context(), network, []string{alias}, false)
	requireNames(t, findNames(t, network, func(status inventory.NodeStatus) bool { return status.IsVoter() && status.Host == started.address }), err, "n0", "n1", "n2")
}
