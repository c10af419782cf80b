package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// mountSmallDisk mounts a file system at directory, or skips the test if that is not permitted.
func mountSmallDisk(t *testing.T, directory string) {
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=128m"); err != nil {
		t.Skipf("cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
}

func fillDisk(t *testing.T, directory string) {
	filler, err := os.Create(filepath.Join(directory, "filler"))
	require.NoError(t, err)
	for err == nil {
		_, err = filler.Write(make([]byte, 4096))
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, filler.Close())
}

// moveN3ToFullDisk returns the directory of n3, which the caller must unmount.
func moveN3ToFullDisk(t *testing.T, n *testNetwork, nodeDisk string) string {
	n.runCommand("fault kill n3")
	nodeDirectory := filepath.Dir(n.findNode("n3").DataDirectory)
	require.NoError(t, exec.Command("mv", nodeDirectory, nodeDisk).Run())
	require.NoError(t, os.Mkdir(nodeDirectory, 0o700))
	require.NoError(t, syscall.Mount(filepath.Join(nodeDisk, "n3"), nodeDirectory, "", syscall.MS_BIND, ""))
	n.runCommand("fault start n3")
	n.waitForVoters("n3")
	fillDisk(t, nodeDisk)
	n.runCommand("replay --rate 500 --duration 1s") // This uses up the blocks that the node has allocated.
	n.waitForStatus("n3", "report its full disk", func(status client.Status) bool { return strings.Contains(status.Reason, "is full") })
	return nodeDirectory
}

// No eviction leaves fewer than three validators, so n3 must request its leave although it cannot catch up.
// Package system limits the duration of that drain.
func TestDrainToOneValidatorEndsIfALeaverHasAFullDisk(t *testing.T) {
	nodeDisk := t.TempDir()
	mountSmallDisk(t, nodeDisk)
	n := startNetwork(t, 4, shortSchedule)
	n.runCommand("drain n1")
	nodeDirectory := moveN3ToFullDisk(t, n, nodeDisk)
	// Until it is far behind, n3 requests its leave like any other node.
	n.waitUntil(func() error {
		n.runCommand("replay --rate 100 --duration 1s")
		if n.findNode("n0").AcceptedHeight < n.findNode("n3").AcceptedHeight+64 {
			return errors.New("expected n3 to be 64 blocks behind")
		}
		return nil
	})
	n.runCommand("drain n2 n3")
	n.waitForStatus("n0", "serve alone", func(status client.Status) bool {
		return status.RosterSize == 1 && status.Health == client.HealthServing
	})
	require.NoError(t, syscall.Unmount(nodeDirectory, 0))
}

func TestDrainAndDownWorkOnAFullDisk(t *testing.T) {
	t.Parallel()
	mountPoint, nodeDisk := t.TempDir(), t.TempDir()
	mountSmallDisk(t, mountPoint)
	mountSmallDisk(t, nodeDisk)
	n := newNetwork(t)
	n.directory = filepath.Join(mountPoint, "network")
	n.runCommand("up --nodes 4 --accounts %d", accountCount)

	nodeDirectory := moveN3ToFullDisk(t, n, nodeDisk)
	n.runCommand("drain n3")
	require.Zero(t, n.findNode("n3").PID)
	require.NoError(t, syscall.Unmount(nodeDirectory, 0))

	n.runCommand("fault slow n1 --delay 1ms")
	fillDisk(t, mountPoint)
	n.runCommand("down")
	require.Empty(t, n.listProcesses())
	require.Contains(t, n.runCommand("status").stdout.String(), "stopped by an operator")
	n.runCommand("down --delete")
	require.NoDirExists(t, n.directory)
}
