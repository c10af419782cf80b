package cluster

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/statefile"
)

func TestStartKeepsManuallyRetiredArchives(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 1})
	runDown(t, network)
	path := network.getPath("nodes", "n0", "control.json")
	control, err := statefile.ReadJSON[nodeconfig.Control](path)
	require.NoError(t, err)
	control.RetiredArchives = []string{"manual"}
	require.NoError(t, statefile.WriteJSON(path, control))
	runUp(t, network)
	control, err = statefile.ReadJSON[nodeconfig.Control](path)
	require.NoError(t, err)
	var violation error
	if !slices.Contains(control.RetiredArchives, "manual") {
		violation = errors.New("the start removed a name from retired_archives before the node could read it")
	}
	knownissue.ExpectFailure(t, "control-edit-overwritten", violation)
}
