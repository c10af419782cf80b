package cluster

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
)

func TestNoUnforcedMoveLetsAnOlderReleasePruneUnarchivedBlocks(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	require.NoError(t, network.AddRelease(t.Context(), "older", writeMockBinary(t, "older", "")))
	statuses := getStatuses(t, network)
	runDown(t, network)
	// The gap begins a second file, which alone exceeds half of the retention.
	appendHistory(t, statuses[1].DataDirectory, 1, store.Range{First: 1, Last: 10})
	appendHistory(t, statuses[1].DataDirectory, 1, store.Range{First: 20, Last: 30})
	require.NoError(t, network.checkReleaseKeepsHistory(t.Context(), statuses, "older", 0))
	require.ErrorIs(t, network.checkReleaseKeepsHistory(t.Context(), statuses, "older", 100), inventory.ErrHistory, "the new retention counts")
	configPath := network.getPath("nodes", "n1", "node.json")
	config, err := statefile.ReadJSON[nodeconfig.Config](configPath)
	limited := config
	limited.RetentionBytes = 100
	require.NoError(t, errors.Join(err, statefile.WriteJSON(configPath, limited)))

	appendHistory(t, statuses[0].DataDirectory, 1, store.Range{First: 1, Last: 9})
	_, err = network.Up(t.Context(), UpOptions{ToRelease: "older"})
	require.ErrorIs(t, err, inventory.ErrHistory)
	_, err = network.Restart(t.Context(), RestartOptions{Selector: Selector{All: true}, Release: "older"})
	require.ErrorIs(t, err, inventory.ErrHistory)
	addMockRelease(t, network, "newer")
	require.NoError(t, network.checkReleaseKeepsHistory(t.Context(), statuses, "newer", 0))

	appendHistory(t, statuses[0].DataDirectory, 1, store.Range{First: 10, Last: 10})
	require.NoError(t, network.checkReleaseKeepsHistory(t.Context(), statuses, "older", 0))
}

func TestRollbackCountsTheBlocksThatASilentArchiveHadReported(t *testing.T) {
	t.Parallel()
	network, _, kept := startWithDeadArchive(t)
	kept.stop()
	kept.extraTasks = []host.AnyTask{host.ListOldHeightsTask}
	kept.serve(t)
	dataDirectory := filepath.Join(kept.options.RootDirectory, "nodes", "n1", "data")
	appendHistory(t, dataDirectory, 1, store.Range{First: 1, Last: 10})
	appendHistory(t, dataDirectory, 1, store.Range{First: 20, Last: 30})
	checkRollback := func(statusJSON string) error {
		require.NoError(t, statefile.Write(filepath.Join(dataDirectory, hosttest.StatusFileName), []byte(statusJSON)))
		return network.checkReleaseKeepsHistory(t.Context(), getStatuses(t, network)[1:2], "older", 100)
	}
	require.ErrorIs(t, checkRollback(`{"archived_ranges": [{"first": 1, "last": 9}]}`), inventory.ErrHistory)
	require.NoError(t, checkRollback(`{"archived_ranges": [{"first": 1, "last": 10}]}`))
}
