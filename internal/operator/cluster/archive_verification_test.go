package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
)

const damagedArchiveHeight = 7

// startWithDamagedArchive starts the archive nodes n0 and n1 on an agent with extraTasks. Both report
// damagedArchiveHeight, which is corrupt on n1 and which a mock never repairs. repairArchive restores that block.
func startWithDamagedArchive(t *testing.T, extraTasks ...host.AnyTask) (network *apply.Executor, intactDirectory string, repairArchive func()) {
	network = newNetwork(t)
	network.RepairInterval = time.Millisecond
	hosting := startAgent(t, network, host.Options{})
	hosting.stop()
	hosting.extraTasks = extraTasks
	hosting.serve(t)
	_, err := Up(t.Context(), network, UpOptions{NodeCount: 6, ArchiveCount: new(2), AccountCount: 10, HostAddresses: []string{hosting.address}})
	require.NoError(t, err)
	getDataDirectory := func(name string) string { return filepath.Join(hosting.options.RootDirectory, "nodes", name, "data") }
	for _, name := range []string{"n0", "n1"} {
		appendHistory(t, getDataDirectory(name), 1, interval.Range{First: 1, Last: 20})
		status := []byte(`{"history_ranges": [{"first": 1, "last": 20}]}`)
		require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(getDataDirectory(name), hosttest.StatusFileName), status))
	}
	for _, name := range []string{"n2", "n3", "n4", "n5"} { // A successor of n0 does not get the block.
		require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(getDataDirectory(name), hosttest.NoBackfillFileName), nil))
	}
	header, err := store.ReadAcceptedHeader(getDataDirectory("n1"), damagedArchiveHeight)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(getDataDirectory("n1"), "history", "*1.ascending.*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	intact, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], bytes.Replace(intact, header.Parent[:], make([]byte, len(chain.Hash{})), 1), 0o600))
	return network, getDataDirectory("n0"), func() { require.NoError(t, os.WriteFile(paths[0], intact, 0o600)) }
}

func TestResyncKeepsTheOnlyIntactCopyOfABlock(t *testing.T) {
	t.Parallel()
	network, intactDirectory, repairArchive := startWithDamagedArchive(t, observe.VerifyHistoryTask)
	options := plan.RestartOptions{Selector: selectNames("n0"), Resync: true}
	_, err := Restart(t.Context(), network, options)
	require.ErrorIs(t, err, plan.ErrDamagedCopy)
	require.ErrorContains(t, err, "heights 7 of n0")
	_, err = store.ReadAcceptedHeader(intactDirectory, damagedArchiveHeight)
	require.NoError(t, err)

	repairArchive()
	names, err := Restart(t.Context(), network, options)
	requireNames(t, names, err, "n0")
}

func TestResyncDetectsDamageAtTheEndOfTheOtherHistory(t *testing.T) {
	t.Parallel()
	network, intactDirectory, _ := startWithDamagedArchive(t, observe.VerifyHistoryTask)
	damagedDirectory := filepath.Join(intactDirectory, "..", "..", "n1", "data")
	require.NoError(t, statefile.RemoveMatching(vfs.OS{}, filepath.Join(damagedDirectory, "history"), `[0-9].*`))
	options := plan.RestartOptions{Selector: selectNames("n0"), Resync: true}
	_, err := Restart(t.Context(), network, options)
	require.ErrorIs(t, err, plan.ErrDamagedCopy)
	require.ErrorContains(t, err, "heights 1-20 of n0")

	appendHistory(t, damagedDirectory, 1, interval.Range{First: 1, Last: 19})
	_, err = Restart(t.Context(), network, options)
	require.ErrorIs(t, err, plan.ErrDamagedCopy)
	require.ErrorContains(t, err, "heights 20 of n0")

	appendHistory(t, damagedDirectory, 1, interval.Range{First: 20, Last: 20})
	names, err := Restart(t.Context(), network, options)
	requireNames(t, names, err, "n0")
}

func TestHeightsWrittenAfterTheStatusAreNoGaps(t *testing.T) {
	t.Parallel()
	gaps := inventory.AllHeights().Subtract(inventory.Heights{{First: 2, Last: 10}})
	status := inventory.NodeStatus{Detail: &client.Status{AcceptedHeight: 30}}
	require.Equal(t, "1", plan.ExcludeUnwrittenHeights(gaps, status).String())
	status.Detail.HistoryRanges = []client.HeightRange{{First: 1, Last: 20}}
	require.Equal(t, "1, 11-20", plan.ExcludeUnwrittenHeights(gaps, status).String())
}

func TestDrainedArchiveWithTheOnlyIntactCopyIsNotDeleted(t *testing.T) {
	t.Parallel()
	network, intactDirectory, repairArchive := startWithDamagedArchive(t, observe.VerifyHistoryTask)
	names, err := Drain(t.Context(), network, selectNames("n0"))
	requireNames(t, names, err, "n0")
	_, headID, err := history.ReadHead(intactDirectory, 20)
	require.NoError(t, err)
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, filepath.Join(intactDirectory, "../../n1/data", hosttest.BlockFileName), client.BlockHeader{ID: headID.String()}))
	network.ProgressTimeout = time.Millisecond // The successor's backfill never ends.
	require.ErrorContains(t, deleteDrainedNodes(t.Context(), network, names), inventory.ErrHistory.Error())
	_, err = store.ReadAcceptedHeader(intactDirectory, damagedArchiveHeight)
	require.NoError(t, err)

	repairArchive()
	require.NoError(t, deleteDrainedNodes(t.Context(), network, names))
	require.NoDirExists(t, intactDirectory)
}

// The agent lacks VerifyHistoryTask.
func TestResyncKeepsTheOnlyIntactCopyIfTheVerificationFails(t *testing.T) {
	t.Parallel()
	network, intactDirectory, _ := startWithDamagedArchive(t)
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n0"), Resync: true})
	require.ErrorIs(t, err, plan.ErrDamagedCopy)
	_, err = store.ReadAcceptedHeader(intactDirectory, damagedArchiveHeight)
	require.NoError(t, err)
}

// slowHost needs an hour for a task, and blocks in Describe from pausedAt on.
type slowHost struct {
	host.Host
	pausedAt time.Time
}

func (h slowHost) Describe(ctx context.Context) (host.Description, error) {
	if time.Now().After(h.pausedAt) {
		<-ctx.Done()
	}
	return host.Description{}, ctx.Err()
}

func (slowHost) RunTask(ctx context.Context, _ host.AnyTask, _ json.RawMessage) (json.RawMessage, error) {
	clock.Sleep(ctx, time.Hour)
	return json.RawMessage("[]"), context.Cause(ctx)
}

func TestVerificationIsCanceledOnlyIfTheHostStopsAnswering(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		target := slowHost{pausedAt: time.Now().Add(90 * time.Minute)}
		_, err := observe.VerifyHistoryOnHost(t.Context(), target, "n1")
		require.NoError(t, err)
		_, err = observe.VerifyHistoryOnHost(t.Context(), target, "n1")
		require.ErrorContains(t, err, "has not answered")
		require.LessOrEqual(t, time.Since(target.pausedAt), observe.HostLossTimeout)
	})
}

func TestArchiveBehindASilentAgentIsNoCopy(t *testing.T) {
	t.Parallel()
	var current inventory.Inventory
	for _, name := range []string{"n0", "n1"} {
		status := inventory.NodeStatus{Node: inventory.Node{Name: name, State: inventory.Active, Archive: true}, HostUnreachable: name == "n1"}
		status.SetDetail(&client.Status{Health: client.HealthServing, Archive: true, AcceptedHeight: 20, HistoryRanges: []client.HeightRange{{First: 1, Last: 20}}})
		current.Nodes = append(current.Nodes, status)
	}
	require.NoError(t, current.CheckHistoryIsCopied([]string{"n0"}), "n1 itself reports every block")
	gaps, err := newNetwork(t).VerifyRemainingArchives(t.Context(), current, func(status inventory.NodeStatus) bool { return status.Name == "n0" })
	require.NoError(t, err)
	require.ErrorIs(t, gaps.CheckCopiesAreIntact(current, []string{"n0"}), plan.ErrDamagedCopy)
	require.ErrorIs(t, gaps.ExcludeDamagedHeights(current).ListCopies([]string{"n0"}).CheckCovers("n0", true, inventory.Heights{{First: 1, Last: 20}}), inventory.ErrHistory)
}
