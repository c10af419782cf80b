package cluster

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
)

func TestStartKeepsManuallyRetiredArchives(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 1})
	runDown(t, network)
	// A real node has this file as soon as it knows a name that can be retired. The mock writes none.
	archivePath := network.getPath("nodes", "n0", "data", nodeconfig.ArchiveFileName)
	require.NoError(t, statefile.Write(archivePath, nil))
	path := network.getPath("nodes", "n0", "control.json")
	control, err := statefile.ReadJSON[nodeconfig.Control](path)
	require.NoError(t, err)
	control.RetiredArchives = []string{"manual"}
	require.NoError(t, statefile.WriteJSON(path, control))
	runUp(t, network)
	control, err = statefile.ReadJSON[nodeconfig.Control](path)
	require.NoError(t, err)
	require.Equal(t, []string{"manual"}, control.RetiredArchives)

	runDown(t, network)
	require.NoError(t, os.Remove(archivePath))
	runUp(t, network)
	control, err = statefile.ReadJSON[nodeconfig.Control](path)
	require.NoError(t, err)
	require.Empty(t, control.RetiredArchives, "a node with a new disk would apply the name again")
}
