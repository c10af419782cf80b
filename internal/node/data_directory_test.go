package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

func TestNodeWithoutAHostDoesNotStartOnAMountPointWithoutItsDisk(t *testing.T) {
	network := startTestNetwork(t, 1)
	node := network.nodes[0]
	validatorID, instance := node.node.GetStatus().ValidatorID, node.node.GetInstance()
	network.stopNodes(node)

	diskDirectory := filepath.Join(t.TempDir(), "disk")
	for _, mountPoint := range storage.ListLabeledDirectories(node.config.DataDirectory) {
		require.NoError(t, errors.Join(os.Rename(mountPoint, diskDirectory), os.Mkdir(mountPoint, 0o700)))
		for range 2 {
			node.launch()
			require.ErrorContains(t, node.waitForExit(), "may be unmounted")
		}
		require.NoError(t, errors.Join(os.RemoveAll(mountPoint), os.Rename(diskDirectory, mountPoint)))
	}

	require.NoError(t, os.Rename(node.config.DataDirectory, diskDirectory))
	node.config.DataDirectory = diskDirectory
	network.startNodes(node)
	require.Equal(t, validatorID, node.node.GetStatus().ValidatorID)
	require.Equal(t, instance, node.node.GetInstance())
	network.stopNodes(node)
}

func TestAdoptedDirectoryJoinsWithANewKey(t *testing.T) {
	network := startTestNetwork(t, 4)
	node := network.nodes[3]
	validatorID, instance := node.node.GetStatus().ValidatorID, node.node.GetInstance()
	network.stopNodes(node)
	unchanged, err := AdoptDataDirectory(vfs.OS{}, node.config)
	require.NoError(t, err)
	require.Equal(t, instance, unchanged)

	require.NoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, storage.HistoryDirectoryName)))
	adopted, err := AdoptDataDirectory(vfs.OS{}, node.config)
	require.NoError(t, err)
	network.startNodes(node)
	require.NotEqual(t, instance, adopted)
	require.Equal(t, adopted, node.node.GetInstance())
	require.NotEqual(t, validatorID, node.node.GetStatus().ValidatorID)
}
