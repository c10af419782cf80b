package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
)

// createNetworkWithOldBlocks returns three stopped nodes. n1 holds heights 1 to 10 beyond its retention, of which
// the archive node n0 lacks the last. The release "older" prunes unarchived blocks.
func createNetworkWithOldBlocks(t *testing.T) (*Network, []NodeStatus) {
	network := startNetwork(t, UpOptions{NodeCount: 3})
	addMockRelease(t, network, "newer")
	require.NoError(t, network.AddRelease(t.Context(), "older", writeMockBinary(t, "older", "")))
	statuses := getStatuses(t, network)
	runDown(t, network)
	appendHistory(t, statuses[0].DataDirectory, 1, interval.Range{First: 1, Last: 9})
	appendHistory(t, statuses[1].DataDirectory, 1, interval.Range{First: 1, Last: 10})
	writeRetention(t, network, "n1", 100)
	return network, statuses
}

func writeRetention(t *testing.T, network *Network, name string, retentionBytes int64) {
	configPath := network.getPath("nodes", name, "node.json")
	config, err := statefile.ReadJSON[nodeconfig.Config](configPath)
	config.RetentionBytes = retentionBytes
	require.NoError(t, errors.Join(err, statefile.WriteJSON(configPath, config)))
}

func checkMoveToOlder(t *testing.T, network *Network, names ...string) error {
	return network.ProtectHistory(t.Context(), ReleaseChange{Names: names, Release: "older"})
}

func TestNoUnforcedMoveLetsAnOlderReleasePruneUnarchivedBlocks(t *testing.T) {
	t.Parallel()
	network, statuses := createNetworkWithOldBlocks(t)
	_, err := network.Up(t.Context(), UpOptions{ToRelease: "older"})
	require.ErrorIs(t, err, inventory.ErrHistory)
	_, err = network.Restart(t.Context(), RestartOptions{Selector: Selector{All: true}, Release: "older"})
	require.ErrorIs(t, err, inventory.ErrHistory)
	require.NoError(t, network.ProtectHistory(t.Context(), ReleaseChange{Names: inventory.ListNames(statuses), Release: "newer"}))

	appendHistory(t, statuses[0].DataDirectory, 1, interval.Range{First: 10, Last: 10})
	require.NoError(t, checkMoveToOlder(t, network, "n0", "n1", "n2"))
}

func TestUpChecksTheHistoryOfAHostThatAnswersLate(t *testing.T) {
	t.Parallel()
	network, _ := createNetworkWithOldBlocks(t)
	starter := nodeStarter{network: network, release: "older", attemptCounts: map[string]int{}, isStarted: map[string]bool{}}
	_, err := starter.startNodes(t.Context(), getStatuses(t, network))
	require.ErrorIs(t, err, inventory.ErrHistory)
}

func TestUpDoesNotRefuseNodesThatItHasCheckedAndStopped(t *testing.T) {
	t.Parallel()
	network, _ := createNetworkWithOldBlocks(t)
	starter := nodeStarter{network: network, release: "older", isHistoryChecked: map[string]bool{"n1": true}, attemptCounts: map[string]int{}, isStarted: map[string]bool{}}
	isAttempted, err := starter.startNodes(t.Context(), getStatuses(t, network))
	require.NoError(t, err)
	require.True(t, isAttempted)
}

func TestSurvivorsOfALostArchiveMayRecoverOnAnOlderRelease(t *testing.T) {
	t.Parallel()
	network, _ := createNetworkWithOldBlocks(t)
	change := ReleaseChange{Names: []string{"n2", "n1"}, Release: "older", LostNames: []string{"n0"}, MayPromote: func(inventory.Inventory, NodeStatus) bool { return true }}
	require.NoError(t, network.ProtectHistory(t.Context(), change))
	require.Equal(t, []string{"n0", "n1"}, findNames(t, network, func(status NodeStatus) bool { return status.Archive }))
}

// Like one of release 2, the agent lacks host.ListOldHeightsTask.
func TestUpgradeBehindAnOlderAgentIsNotTakenForARollback(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	hosting := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 4, hosting)
	applyFault(t, network, host.Kill, "n1")
	checkUpgrade := func(archiveStatusJSON string) error {
		require.NoError(t, statefile.Write(filepath.Join(hosting.options.RootDirectory, "nodes", "n0", "data", hosttest.StatusFileName), []byte(archiveStatusJSON)))
		return network.ProtectHistory(t.Context(), ReleaseChange{Names: []string{"n1"}, Release: "newer"})
	}
	require.ErrorIs(t, checkUpgrade(`{"accepted_height": 9, "history_ranges": [{"first": 2, "last": 9}]}`), inventory.ErrHistory)
	require.ErrorIs(t, checkUpgrade(`{"health": "stalled", "accepted_height": 9, "history_ranges": [{"first": 1, "last": 9}]}`), inventory.ErrHistory)
	require.NoError(t, checkUpgrade(`{"accepted_height": 9, "history_ranges": [{"first": 1, "last": 9}]}`))
}

// An agent of release 2 sets neither KeepsUnarchivedBlocks nor PrunesUnarchivedBlocks.
func TestOwnBinaryIsRecognizedBehindAnOlderAgent(t *testing.T) {
	hash, err := host.HashFile(writeMockBinary(t, "newer", ""))
	require.NoError(t, err)
	require.False(t, mayPruneUnarchivedBlocks(host.Release{SHA256: hash}))
	hash[0]++
	require.True(t, mayPruneUnarchivedBlocks(host.Release{SHA256: hash}))
	require.True(t, mayPruneUnarchivedBlocks(host.Release{}))
}

func TestUnreadableDiskDoesNotDisableTheHistoryCheck(t *testing.T) {
	t.Parallel()
	network, statuses := createNetworkWithOldBlocks(t)
	for _, broken := range []NodeStatus{statuses[0], statuses[2]} {
		require.NoError(t, errors.Join(os.RemoveAll(broken.DataDirectory), os.WriteFile(broken.DataDirectory, nil, 0o600)))
		t.Cleanup(func() { require.NoError(t, os.Remove(broken.DataDirectory)) })
	}
	require.ErrorContains(t, checkMoveToOlder(t, network, "n1"), "backfill before n1")
	require.ErrorContains(t, checkMoveToOlder(t, network, "n2"), "the history of n2 cannot be read")
}

func TestHistoryCheckUsesTheNewRetention(t *testing.T) {
	t.Parallel()
	network, _ := createNetworkWithOldBlocks(t)
	writeRetention(t, network, "n1", nodeconfig.MinRetentionBytes)
	r := rollout{network: network, RestartOptions: RestartOptions{Release: "older"}}
	require.NoError(t, r.protectHistory(t.Context(), []string{"n1"}))
	r.RetentionBytes = 100
	require.ErrorIs(t, r.protectHistory(t.Context(), []string{"n1"}), inventory.ErrHistory)

	r.Release = ""
	require.NoError(t, r.protectHistory(t.Context(), []string{"n1"}))
	require.NoError(t, network.local.SetRelease(t.Context(), "n1", "older"))
	require.ErrorIs(t, r.protectHistory(t.Context(), []string{"n1"}), inventory.ErrHistory)
}

func TestRollbackPromotesADivergedNodeWithTheOnlyCopies(t *testing.T) {
	t.Parallel()
	network, statuses := createNetworkWithOldBlocks(t)
	writeRetention(t, network, "n1", nodeconfig.MinRetentionBytes)
	_, err := network.applyAction(t.Context(), host.ActionRequest{Action: host.Start, Names: []string{"n1"}})
	require.NoError(t, err)
	require.NoError(t, network.waitForEach(t.Context(), "start", []string{"n1"}, func(status NodeStatus) bool { return status.Detail != nil }))
	r := rollout{network: network, isRollback: true, RestartOptions: RestartOptions{Release: "older", RetentionBytes: 100}}
	require.ErrorIs(t, r.protectHistory(t.Context(), []string{"n1"}), inventory.ErrHistory)

	require.NoError(t, statefile.Write(filepath.Join(statuses[1].DataDirectory, hosttest.StatusFileName), []byte(`{"health": "diverged"}`)))
	require.NoError(t, r.protectHistory(t.Context(), []string{"n1"}))
	require.True(t, getStatuses(t, network)[1].Archive)
}

func TestNodeMovesToAnOlderReleaseWhileAnotherKeepsItsBlocks(t *testing.T) {
	t.Parallel()
	network, statuses := createNetworkWithOldBlocks(t)
	appendHistory(t, statuses[2].DataDirectory, 1, interval.Range{First: 1, Last: 10})
	writeRetention(t, network, "n2", 100)
	require.NoError(t, checkMoveToOlder(t, network, "n1"))
	holders, err := network.listSoleHolders(t.Context(), ReleaseChange{Names: []string{"n1", "n2"}, Release: "older"})
	require.ErrorIs(t, err, inventory.ErrHistory)
	require.Equal(t, []string{"n1"}, inventory.ListNames(holders))

	require.NoError(t, network.local.SetRelease(t.Context(), "n2", "older"))
	require.ErrorIs(t, checkMoveToOlder(t, network, "n1"), inventory.ErrHistory, "n2 is about to prune its copy")
	writeRetention(t, network, "n2", nodeconfig.MinRetentionBytes)
	require.NoError(t, checkMoveToOlder(t, network, "n1"))
}

func TestRollbackCountsNoNodeThatAnotherCommandIsRestarting(t *testing.T) {
	t.Parallel()
	network, statuses := createNetworkWithOldBlocks(t)
	appendHistory(t, statuses[2].DataDirectory, 1, interval.Range{First: 1, Last: 10})
	require.NoError(t, checkMoveToOlder(t, network, "n1"))
	rivalCtx, endRival, err := network.beginCommand(t.Context())
	require.NoError(t, err)
	defer endRival()
	_, err = network.reserveNodes(rivalCtx, reservation.Stop, func(inventory.Inventory) ([]string, error) { return []string{"n2"}, nil })
	require.NoError(t, err)
	require.ErrorIs(t, checkMoveToOlder(t, network, "n1"), inventory.ErrHistory)
}

func TestRollbackKeepsTheBlocksOfAnUnlistedArchive(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2, ArchiveCount: new(0)})
	require.NoError(t, network.AddRelease(t.Context(), "older", writeMockBinary(t, "older", "")))
	dataDirectory := getStatuses(t, network)[1].DataDirectory
	appendHistory(t, dataDirectory, 1, interval.Range{First: 1, Last: 10})
	writeRetention(t, network, "n1", 100)
	require.NoError(t, checkMoveToOlder(t, network, "n1"))
	require.NoError(t, statefile.Write(filepath.Join(dataDirectory, hosttest.StatusFileName), []byte(`{"known_archives": ["extra0"]}`)))
	require.ErrorIs(t, checkMoveToOlder(t, network, "n1"), inventory.ErrHistory)

	runDown(t, network)
	require.NoError(t, checkMoveToOlder(t, network, "n1"))
	require.NoError(t, statefile.Write(filepath.Join(dataDirectory, nodeconfig.ArchiveFileName), []byte(`{"version": 1, "seen_at": {"extra0": "2026-01-01T00:00:00Z"}}`)))
	require.ErrorIs(t, checkMoveToOlder(t, network, "n1"), inventory.ErrHistory)
}

func TestRollbackCountsTheBlocksThatASilentArchiveHadReported(t *testing.T) {
	t.Parallel()
	network, _, kept := startWithDeadArchive(t)
	kept.stop()
	kept.extraTasks = []host.AnyTask{host.ListOldHeightsTask}
	kept.serve(t)
	dataDirectory := filepath.Join(kept.options.RootDirectory, "nodes", "n1", "data")
	appendHistory(t, dataDirectory, 1, interval.Range{First: 1, Last: 10})
	checkRollback := func(statusJSON string) error {
		require.NoError(t, statefile.Write(filepath.Join(dataDirectory, hosttest.StatusFileName), []byte(statusJSON)))
		return network.ProtectHistory(t.Context(), ReleaseChange{Names: []string{"n1"}, Release: "older", RetentionBytes: 100})
	}
	require.ErrorIs(t, checkRollback(`{"archived_ranges": [{"first": 1, "last": 9}]}`), inventory.ErrHistory)
	require.NoError(t, checkRollback(`{"archived_ranges": [{"first": 1, "last": 10}]}`))
}
