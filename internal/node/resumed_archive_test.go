package node

import (
	"slices"
	"testing"

	"rowena.example/snownet/client"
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
	network.startNodes(archive)
	archive.waitForStatus("it is an archive node again", func(status client.Status) bool { return status.Archive && slices.Contains(status.KnownArchives, "n0") })
}
