package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
)

func TestArchiveWhoseFilesLackTheRoleResumesIt(t *testing.T) {
	network := newTestNetwork(t, 4)
	archive := network.nodes[0]
	archive.config.Archive = true
	network.startNodes(network.nodes...)
	for _, node := range network.nodes {
		node.waitForStatus("it knows the archive node", func(status client.Status) bool { return slices.Contains(status.KnownArchives, "n0") })
	}
	network.stopNodes(archive)
	archive.config.Archive = false
	earlierFile := `{"version": 1, "records": {"predecessor": {"height": 1, "is_retired": true}}}`
	require.NoError(t, os.WriteFile(filepath.Join(archive.config.DataDirectory, nodeconfig.ArchiveFileName), []byte(earlierFile), 0o600))
	network.startNodes(archive)
	archive.waitForStatus("it is an archive node again", func(status client.Status) bool { return status.Archive && slices.Contains(status.KnownArchives, "n0") })
}
