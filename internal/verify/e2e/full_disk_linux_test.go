package e2e

import (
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

func TestDrainAndDownWorkOnAFullDisk(t *testing.T) {
	t.Parallel()
	mountPoint, nodeDisk := t.TempDir(), t.TempDir()
	mountSmallDisk(t, mountPoint)
	mountSmallDisk(t, nodeDisk)
	n := newNetwork(t)
	n.directory = filepath.Join(mountPoint, "network")
	n.runCommand("up --nodes 4 --accounts %d", accountCount)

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
