package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
)

func TestOnlyTheFirstStartUsesTheSnapshotFile(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease}}, SnapshotHash: chain.Hash{1}})
	require.NoError(t, err)
	for _, expectedPath := range []string{local.getPath(snapshotsDirectoryName, chain.Hash{1}.String()), ""} {
		applyAction(t, local, Start, "n0")
		config, err := statefile.ReadJSON[nodeconfig.Config](local.getPath(nodesDirectoryName, "n0", configFileName))
		require.NoError(t, err)
		require.Equal(t, expectedPath, config.SnapshotFile)
		applyAction(t, local, Wipe, "n0")
	}
}
