package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/statesync"
)

func TestArchiveRoleEndsOnlyOnAnExplicitInstruction(t *testing.T) {
	network := startTestNetwork(t, 1)
	archive := network.nodes[0]
	archive.setControl(nodeconfig.Control{Archive: true})
	archive.setControl(nodeconfig.Control{})
	require.True(t, archive.node.storage.History.IsArchive())
	archive.waitForStatus("it has stored the role", func(client.Status) bool {
		stored, err := statesync.OpenArchiveRegistry(filepath.Join(archive.config.DataDirectory, archiveFileName))
		return err == nil && stored.IsArchive()
	})
	network.stopNodes(archive)
	require.NoError(t, os.Remove(archive.config.ControlFile))
	network.startNodes(archive)
	require.True(t, archive.node.storage.History.IsArchive())

	require.NoError(t, os.WriteFile(archive.config.ControlFile, []byte(`{"archive": false}`), 0o600))
	require.NoError(t, archive.node.ReloadControl())
	archive.waitForStatus("it is retired", func(status client.Status) bool { return !status.Archive && len(archive.node.archives.ListNames()) == 0 })
}

func TestArchiveFileOfAnotherVersionStopsTheStart(t *testing.T) {
	config := newTestNetwork(t, 1).nodes[0].config
	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, archiveFileName), []byte(`{"version": 2, "seen_at": []}`), 0o600))
	_, err := New(config, slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, statesync.ErrArchiveFileVersion)
}
