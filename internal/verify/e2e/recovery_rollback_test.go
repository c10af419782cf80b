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
// It raises the test's retention_bytes, which a node would refuse.
const pruningReleaseScript = `#!/bin/sh
[ "$1" = version ] && exec echo '{"program": "snownet", "peer_protocol": 2}'
[ "$1" = node ] && sed -i.bak -E 's/("retention_bytes": ?100)([^0-9]|$)/\1000000\2/' "$3"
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
	config.RetentionBytes = 100
	require.NoError(t, errors.Join(err, statefile.WriteJSON(configPath, config)))
	n.runCommand("recover --yes --release older")
	require.True(t, n.findNode("n1").Detail.Archive, "release 2 prunes every node but an archive node")
}
