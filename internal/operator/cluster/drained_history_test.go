package cluster

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
)

func TestUpArchivesTheBlocksThatOnlyADrainedArchiveHolds(t *testing.T) {
	t.Parallel()
	network, statuses := createGapAboveDrainedArchive(t)
	runUp(t, network)
	_, err := store.ReadAcceptedHeader(statuses[1].DataDirectory, 1)
	require.NoError(t, err)
	require.Equal(t, []string{"n1"}, findNames(t, network, inventory.NodeStatus.IsServing))
}

func TestCopyFromADrainedNodeWaitsForAnArchiveThatStartsLate(t *testing.T) {
	t.Parallel()
	network, statuses := createGapAboveDrainedArchive(t)
	statusPath := filepath.Join(statuses[1].DataDirectory, hosttest.StatusFileName)
	require.NoError(t, statefile.Write(vfs.OS{}, statusPath, []byte(`{"health": "catching_up"}`)))
	network.ReportProgress = func(string, ...any) { _ = os.Remove(statusPath) }
	holders, err := listDrainedHolders(t.Context(), network, getStatuses(t, network))
	require.NoError(t, err)
	require.Len(t, holders, 1)
	require.NoFileExists(t, statusPath, "the wait ended before the archive node served")
}

func TestDownEndsTheCopyFromADrainedNode(t *testing.T) {
	t.Parallel()
	network, statuses := createGapAboveDrainedArchive(t)
	// The lock of the source delays the copy until the test ends.
	ctx, cancel := context.WithTimeout(t.Context(), hosttest.WaitTimeout)
	var lockHolder sync.WaitGroup
	defer lockHolder.Wait()
	defer cancel()
	isLocked := make(chan struct{})
	network.ReportProgress = func(format string, _ ...any) {
		if strings.HasPrefix(format, "restarting") {
			lockHolder.Go(func() {
				_ = statefile.RunDirectoryLocked(ctx, vfs.OS{}, filepath.Dir(statuses[0].DataDirectory), func() error {
					close(isLocked)
					<-ctx.Done()
					return nil
				})
			})
			<-isLocked
		}
	}
	upErrors := make(chan error, 1)
	go func() {
		_, err := Up(ctx, network, UpOptions{})
		upErrors <- err
	}()
	require.Eventually(t, func() bool { return getStatuses(t, network)[1].PID == 0 }, hosttest.WaitTimeout, 10*time.Millisecond)
	_, err := Down(t.Context(), network, DownOptions{})
	require.NoError(t, err)
	require.ErrorIs(t, <-upErrors, spec.ErrNetworkStopped)
	require.NoError(t, ctx.Err(), "Up waited for the source until the timeout")
}

// createGapAboveDrainedArchive returns a network whose archive node n1 reports the heights from 50 on, and the statuses.
// The drained n0 holds heights 1 to 55.
func createGapAboveDrainedArchive(t *testing.T) (*apply.Executor, []inventory.NodeStatus) {
	network := startNetwork(t, UpOptions{NodeCount: 2})
	_, err := Drain(t.Context(), network, selectNames("n0"))
	require.NoError(t, err)
	statuses := getStatuses(t, network)
	storeExecutedChain(t, network, statuses[0].DataDirectory, interval.Range{First: 1, Last: 55}, chain.Header{})
	storeExecutedChain(t, network, statuses[1].DataDirectory, interval.Range{First: 50, Last: 60}, chain.Header{})
	require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(statuses[1].DataDirectory, hosttest.NoBackfillFileName), nil))
	return network, statuses
}

func TestInterruptedRecoveryStillArchivesTheBlocksOfADrainedNode(t *testing.T) {
	t.Parallel()
	network, statuses := createGapAboveDrainedArchive(t)
	require.NoError(t, FinishRecovery(t.Context(), network))
	_, err := store.ReadAcceptedHeader(statuses[1].DataDirectory, 1)
	require.Error(t, err, "no recovery was interrupted")

	require.NoError(t, network.SetRecoveryMinReady(t.Context(), 1))
	require.NoError(t, FinishRecovery(t.Context(), network))
	_, err = store.ReadAcceptedHeader(statuses[1].DataDirectory, 1)
	require.NoError(t, err)
	current, err := network.ReadState()
	require.NoError(t, err)
	require.Zero(t, current.RecoveryMinReady)
}

func TestUpDoesNotWaitForABlockThatWasPrunedMeanwhile(t *testing.T) {
	t.Parallel()
	network, statuses := createGapAboveDrainedArchive(t)
	statuses[1].Detail.HistoryFromHeight = 40 // In this earlier report, only heights 1 to 39 are missing.
	ctx, cancel := context.WithTimeout(t.Context(), hosttest.WaitTimeout)
	defer cancel()
	holders, err := listDrainedHolders(ctx, network, statuses)
	require.NoError(t, err)
	require.Len(t, holders, 1)
}

func TestDrainedChainAboveTheHeadIsNotDeleted(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	_, err := Drain(t.Context(), network, selectNames("n1"))
	require.NoError(t, err)
	statuses := getStatuses(t, network)
	appendHistory(t, statuses[1].DataDirectory, 1, interval.Range{First: 50, Last: 60})
	require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(statuses[0].DataDirectory, hosttest.StatusFileName), []byte(`{"accepted_height": 20}`)))
	require.ErrorIs(t, deleteDrainedNodes(t.Context(), network, []string{"n1"}), inventory.ErrFork)
	require.DirExists(t, statuses[1].DataDirectory)
}

func TestSilentArchiveThatAnotherDirectoryPromotedIsNotDrained(t *testing.T) {
	t.Parallel()
	for name, isObserved := range map[string]bool{"reported by its host": true, "reported by its peers": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newNetwork(t)
			kept, silent := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
			_, err := Up(t.Context(), network, UpOptions{NodeCount: 5, AccountCount: 10, ArchiveCount: new(0), HostAddresses: []string{kept.address, silent.address}})
			require.NoError(t, err)
			peerDirectory := getStatuses(t, network)[0].DataDirectory
			_, err = attachNetwork(t, network).CallHostsWithAction(t.Context(), host.ActionRequest{Action: host.Promote, Names: []string{"n1"}})
			require.NoError(t, err)
			if isObserved {
				getStatuses(t, network)
			} else {
				require.NoError(t, statefile.WriteJSON(vfs.OS{}, filepath.Join(peerDirectory, hosttest.StatusFileName), map[string]client.ArchiveSet{"archive_set": {Members: []client.Archive{{Name: "n1"}}}}))
			}
			silent.stop()
			current, err := network.GetInventory(t.Context())
			require.NoError(t, err)
			require.Equal(t, client.HealthServing, current.Nodes[0].Health)
			require.True(t, current.Nodes[1].Archive)
			require.ErrorIs(t, plan.CheckMissingHeights(current, []string{"n1"}), inventory.ErrHistory)
		})
	}
}

func TestUpArchivesTheBlocksOfARestoredDrainedNode(t *testing.T) {
	t.Parallel()
	network, statuses := createGapAboveDrainedArchive(t)
	keepOnlyDataDirectory(t, network.GetDirectory(), "n0")
	runUp(t, network)
	_, err := store.ReadAcceptedHeader(statuses[1].DataDirectory, 1)
	require.NoError(t, err)
	require.Equal(t, []string{"n1"}, findNames(t, network, inventory.NodeStatus.IsPresent))

	require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(statuses[1].DataDirectory, hosttest.StatusFileName), []byte(`{"accepted_height": 20}`)))
	require.ErrorIs(t, deleteDrainedNodes(t.Context(), network, []string{"n0"}), inventory.ErrFork)
}

func TestUnforcedDiscardRefusesTheBlocksOfADrainedNode(t *testing.T) {
	t.Parallel()
	network, _ := createGapAboveDrainedArchive(t)
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, network.GetPath("nodes", hosttest.ArchiveSetFileName), client.ArchiveSet{}))
	err := Discard(t.Context(), network, inventory.Heights{{First: 1, Last: 1}}, false)
	require.ErrorIs(t, err, inventory.ErrMayBeHeld)
	require.ErrorContains(t, err, "the disk of the drained node n0")
}

// A node does not report the blocks that it withholds, so its drain neither copies nor discards them.
func TestUnreportedBlocksAreDeletedOnlyAfterTheirDiscard(t *testing.T) {
	t.Parallel()
	for _, archiveCount := range []int{0, 1} {
		network := startNetwork(t, UpOptions{NodeCount: 2, ArchiveCount: &archiveCount})
		_, err := Drain(t.Context(), network, selectNames("n0"))
		require.NoError(t, err)
		statuses := getStatuses(t, network)
		storeExecutedChain(t, network, statuses[0].DataDirectory, interval.Range{First: 1, Last: 9}, chain.Header{})
		require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(statuses[1].DataDirectory, hosttest.NoBackfillFileName), nil))
		require.NoError(t, statefile.WriteJSON(vfs.OS{}, network.GetPath("nodes", hosttest.ArchiveSetFileName), client.ArchiveSet{IsDisabled: archiveCount == 0}))
		network.ProgressTimeout = time.Second
		require.ErrorContains(t, deleteDrainedNodes(t.Context(), network, []string{"n0"}), "heights 1-9 of n0")
		require.NoError(t, Discard(t.Context(), network, inventory.Heights{{First: 1, Last: 9}}, true))
		require.NoError(t, deleteDrainedNodes(t.Context(), network, []string{"n0"}))
	}
}
