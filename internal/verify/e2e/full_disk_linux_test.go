package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDownWorksOnAFullDisk(t *testing.T) {
	t.Parallel()
	mountPoint := t.TempDir()
	if err := syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=128m"); err != nil {
		t.Skipf("cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
	n := newNetwork(t)
	n.directory = filepath.Join(mountPoint, "network")
	n.runCommand("up --nodes 2 --accounts %d", accountCount)
	n.runCommand("fault slow n1 --delay 1ms")
	filler, err := os.Create(filepath.Join(mountPoint, "filler"))
	require.NoError(t, err)
	for err == nil {
		_, err = filler.Write(make([]byte, 4096))
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, filler.Close())
	n.runCommand("down")
	require.Empty(t, n.listProcesses())
	require.Contains(t, n.runCommand("status").stdout.String(), "stopped by an operator")
	n.runCommand("down --delete")
	require.NoDirExists(t, n.directory)
}
