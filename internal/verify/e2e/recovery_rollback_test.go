package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
)

// pruningReleaseScript runs the default release, but reports the version fields of release 2.
const pruningReleaseScript = `#!/bin/sh
[ "$1" = version ] && exec echo '{"program": "snownet", "peer_protocol": 2}'
exec "${0%/*}/default" "$@"
`

func TestRecoverMovesNoNodeToAReleaseThatPrunesItsOnlyCopies(t *testing.T) {
	n := startNetwork(t, 2, shortSchedule)
	n.waitForBlocks("n1", 2)
	nodeDirectory := filepath.Dir(n.findNode("n1").DataDirectory)
	n.runCommand("fault kill n0")
	require.NoError(t, os.RemoveAll(n.findNode("n0").DataDirectory))
	releasePath := filepath.Join(nodeDirectory, "../../releases/older")
	require.NoError(t, os.WriteFile(releasePath, []byte(pruningReleaseScript), 0o700))
	n.waitUntil(func() error { return exec.Command(releasePath, "version").Run() }) // A concurrent fork may still hold the file open.

	configPath := filepath.Join(nodeDirectory, "node.json")
	config, err := statefile.ReadJSON[nodeconfig.Config](configPath)
	limited := config
	limited.RetentionBytes = 100
	require.NoError(t, errors.Join(err, statefile.WriteJSON(configPath, limited)))
	n.startCommand("recover --yes --release older").expectExit(1, "prunes blocks that no archive node has")
	require.NoError(t, statefile.WriteJSON(configPath, config))
	n.runCommand("recover --yes --release default")
}
