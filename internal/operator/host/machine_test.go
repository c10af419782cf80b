package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
)

func TestOnlyAHostWithAnIDNamesTheMachineOfItsNodes(t *testing.T) {
	local := newInstalledHost(t, Options{})
	readMachine := func(name string) string {
		_, err := createNodes(t, local, name)
		require.NoError(t, err)
		config, err := statefile.ReadJSON[nodeconfig.Config](local.getPath(nodesDirectoryName, name, configFileName))
		require.NoError(t, err)
		return config.Machine
	}
	require.Empty(t, readMachine("n0"))
	require.NoError(t, local.CreateID())
	hostID, err := local.ReadID()
	require.NoError(t, err)
	require.Equal(t, hostID, readMachine("n1"))
}
