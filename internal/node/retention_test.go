package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestOutageOfTheOnlyArchiveLosesNoBlock(t *testing.T) {
	network := newTestNetwork(t, 4)
	archive, others := network.nodes[0], network.nodes[1:]
	archive.config.Archive = true
	archiveDisk := vfs.NewMemory()
	archive.files = archiveDisk
	archive.formatDisk(archiveDisk, network.genesis.Validators[0].ID)
	var disks []*vfs.Memory
	for index, node := range others {
		disk := vfs.NewMemory()
		node.formatDisk(disk, network.genesis.Validators[index+1].ID)
		node.files, node.retentionBytes, disks = disk, 8<<10, append(disks, disk)
	}
	network.startNodes(network.nodes...)
	archive.waitForArchives("n0")
	network.stopNodes(archive)
	accepted := others[0].expectResult(firstPayment, client.StatusAccepted, 0)
	others[0].startLoad()
	for _, node := range others {
		node.waitForStatus("it keeps the expired block", func(status client.Status) bool {
			return hasWarning(status, "beyond its retention") &&
				slices.ContainsFunc(node.node.storage.History.ListExpiredRanges(), func(expired interval.Range) bool { return expired.Contains(accepted.Height) })
		})
	}

	for _, disk := range disks {
		disk.SetCapacity(reservedDiskBytes)
	}
	for _, node := range others {
		node.waitForStatus("it refuses transfers", func(client.Status) bool {
			_, err := node.api.Submit(t.Context(), network.signPayment(laterPayment), 0)
			return client.HasCode(err, client.CodeUnavailable) && strings.Contains(err.Error(), "no archive node (n0)")
		})
	}

	archiveDisk.SetCapacity(reservedDiskBytes) // As on a disk that all nodes share.
	network.startNodes(archive)
	archive.waitForStatus("it holds every block", func(status client.Status) bool { return status.HistoryFromHeight == 1 })
	for _, node := range others {
		node.waitUntilPruned(accepted.Height)
		node.expectResult(firstPayment, client.StatusAccepted, accepted.Height)
		node.expectResult(laterPayment, client.StatusAccepted, 0)
	}
}

func TestArchiveRoleEndsOnlyOnAnExplicitInstruction(t *testing.T) {
	network := startTestNetwork(t, 1)
	archive := network.nodes[0]
	archive.setControl(nodeconfig.Control{Archive: true})
	archive.setControl(nodeconfig.Control{})
	require.True(t, archive.node.storage.History.IsArchive())
	archive.waitForArchives("n0")
	network.stopNodes(archive)
	require.NoError(t, os.Remove(archive.config.ControlFile))
	network.startNodes(archive)
	require.True(t, archive.node.storage.History.IsArchive())

	require.NoError(t, os.WriteFile(archive.config.ControlFile, []byte(`{"archive": false}`), 0o600))
	require.NoError(t, archive.node.ReloadControl())
	archive.waitForStatus("it is retired", func(status client.Status) bool { return !status.Archive && status.ArchiveSet.IsDisabled })
}

func TestRoleInTheArchiveFileMovesToTheChain(t *testing.T) {
	network := newTestNetwork(t, 1)
	archive := network.nodes[0]
	path := filepath.Join(archive.config.DataDirectory, nodeconfig.ArchiveFileName)
	require.NoError(t, os.WriteFile(path, []byte(`{"version": 1, "seen_at": {}, "is_archive": true}`), 0o600))
	network.startNodes(archive)
	archive.waitForArchives("n0")
	archive.waitForStatus("it has removed the file", func(client.Status) bool { return !statefile.Exists(path) })
}

func TestNamesInTheArchiveFileAreKnownUntilTheChainHasAnArchive(t *testing.T) {
	network := newTestNetwork(t, 1)
	member := network.nodes[0]
	path := filepath.Join(member.config.DataDirectory, nodeconfig.ArchiveFileName)
	require.NoError(t, os.WriteFile(path, []byte(`{"version": 1, "seen_at": {"evicted": "2026-01-01T00:00:00Z"}}`), 0o600))
	network.startNodes(member)
	require.Never(t, func() bool { return !statefile.Exists(path) }, 3*archiveChangeInterval, archiveChangeInterval)
	member.waitForStatus("it knows the evicted archive", func(status client.Status) bool { return slices.Equal(status.KnownArchives, []string{"evicted"}) })

	require.NoError(t, os.WriteFile(member.config.ControlFile, []byte(`{"archive": true}`), 0o600))
	require.NoError(t, member.node.ReloadControl())
	member.waitForArchives("n0")
	member.waitForStatus("it has removed the file", func(client.Status) bool { return !statefile.Exists(path) })
}
