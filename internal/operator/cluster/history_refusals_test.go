package cluster

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/statefile"
)

func expectHistoryRefusal(t *testing.T, issueName string, err error) {
	t.Helper()
	knownissue.ExpectFailure(t, issueName, err)
	require.ErrorIs(t, err, inventory.ErrHistory)
}

func TestLostHeightsBlockNoDrainAfterTheArchiveRestarts(t *testing.T) {
	archive := NodeStatus{Node: Node{Name: "n0", State: inventory.Active, Archive: true}}
	archive.SetDetail(&client.Status{
		Health: client.HealthServing, Archive: true, AcceptedHeight: 30, LossWitnesses: []string{"n1"},
		HistoryRanges: []client.HeightRange{{First: 10, Last: 30}}, LostRanges: []client.HeightRange{{First: 1, Last: 9}},
	})
	current := inventory.Inventory{Nodes: []NodeStatus{archive, {Node: Node{Name: "n1", State: inventory.Active}}}}
	require.NoError(t, checkHandOver(current, []string{"n1"}))
	archive.Detail.LossWitnesses = nil // The archive node keeps them only in memory.
	expectHistoryRefusal(t, "lost-ranges-block-drain", checkHandOver(current, []string{"n1"}))
}

func TestUpRollsBackAHolderFromWhichNoArchiveCanBackfill(t *testing.T) {
	t.Parallel()
	network, statuses := createNetworkWithOldBlocks(t)
	writeRetention(t, network, "n1", nodeconfig.MinRetentionBytes)
	for _, release := range []string{"older", "newer"} {
		_, err := network.Up(t.Context(), UpOptions{ToRelease: release})
		require.NoError(t, err)
	}
	_, err := network.applyAction(t.Context(), host.ActionRequest{Action: host.Stop, Names: []string{"n0", "n2"}})
	require.NoError(t, err)
	writeRetention(t, network, "n1", 100)
	require.NoError(t, statefile.Write(filepath.Join(statuses[1].DataDirectory, hosttest.StatusFileName), []byte(`{"health": "diverged"}`)))
	isRollback, err := network.classifyReleaseChange(t.Context(), getStatuses(t, network), "older")
	require.NoError(t, err)
	require.True(t, isRollback)
	_, err = network.stopOtherReleases(t.Context(), "older", getStatuses(t, network))
	require.NoError(t, err)
	require.True(t, getStatuses(t, network)[1].Archive)
}
