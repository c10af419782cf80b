package ledgerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/platform/knownissue"
)

// The hosts return to height 1 in the same epoch, and the operator's directory keeps answeredHeight.
func TestReaderAcceptsANetworkThatWasRestoredFromABackup(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	answeredHeight := 2 * ledger.Genesis.Parameters.Depth
	for range answeredHeight {
		network.AcceptBlock()
	}
	require.NoError(t, ledger.RecordHeight(t.Context(), answeredHeight))
	restored := apitest.StartForTest(t, 1) // It has the same genesis.
	restored.AcceptBlock()

	// checkDirectory runs the last attempt of OpenReader, without its wait for readTimeout.
	checkDirectory := func(directory string) error {
		reopened, err := New(&testNetwork{Network: restored, directory: directory})
		require.NoError(t, err)
		node := probedNode{Client: reopened.connectNode(restored.Nodes[0].URL), status: restored.Nodes[0].GetStatus()}
		require.True(t, node.isServing())
		return reopened.checkCurrent(t.Context(), node, true)
	}
	require.NoError(t, checkDirectory(t.TempDir()))
	knownissue.ExpectFailure(t, "reads-fail-after-host-restore", checkDirectory(network.directory))
	require.ErrorContains(t, checkDirectory(network.directory), "truncate -s 0 "+ledger.getLeasePath("*.json"))
	for range answeredHeight - 1 {
		restored.AcceptBlock()
	}
	require.NoError(t, checkDirectory(network.directory))
}
