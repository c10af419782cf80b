package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// testDisk is a directory that is bind-mounted at mountPoint.
type testDisk struct {
	t                     *testing.T
	directory, mountPoint string
}

// newDisk skips the test if mounting is not permitted. Call it before the network is created, so that it outlasts that.
func newDisk(t *testing.T) *testDisk {
	parent := t.TempDir()
	if err := syscall.Mount(parent, parent, "", syscall.MS_BIND, ""); err != nil {
		t.Skipf("cannot mount a directory: %v", err)
	}
	require.NoError(t, syscall.Unmount(parent, syscall.MNT_DETACH))
	return &testDisk{t: t, directory: filepath.Join(parent, "disk")}
}

// moveDirectory moves the files at mountPoint to the disk, and mounts it there.
func (d *testDisk) moveDirectory(mountPoint string) {
	d.mountPoint = mountPoint
	require.NoError(d.t, errors.Join(os.Rename(mountPoint, d.directory), os.Mkdir(mountPoint, 0o700)))
	d.mount()
	d.t.Cleanup(func() {
		_ = syscall.Unmount(mountPoint, syscall.MNT_DETACH) // A failed test may have left it unmounted.
		require.NoError(d.t, errors.Join(os.RemoveAll(mountPoint), os.Rename(d.directory, mountPoint)))
	})
}

func (d *testDisk) mount() {
	require.NoError(d.t, syscall.Mount(d.directory, d.mountPoint, "", syscall.MS_BIND, ""))
}

func (d *testDisk) unmount() { require.NoError(d.t, syscall.Unmount(d.mountPoint, syscall.MNT_DETACH)) }

func TestDiskThatIsUnmountedUnderLoadReturnsWithItsKey(t *testing.T) {
	for _, path := range []string{"data", "data/history"} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			disk := newDisk(t)
			n := startNetwork(t, 5, shortSchedule)
			validatorID := n.getStatus("n0").ValidatorID
			n.runCommand("fault kill n0")
			disk.moveDirectory(filepath.Join(n.directory, "nodes", "n0", path))
			n.runCommand("up")
			load := n.startLoad()

			disk.unmount()
			n.waitUntil(func() error {
				if node := n.findNode("n0"); node.PID != 0 || !strings.Contains(node.Reason, "may be unmounted") {
					return fmt.Errorf("n0 is %s: %s", node.Health, node.Reason)
				}
				return nil
			})
			n.startCommand("up").expectExit(1, "snownet up --adopt n0")
			n.startCommand("restart --resync n0").expectExit(1)
			disk.mount()
			n.runCommand("up")
			require.Equal(t, validatorID, n.waitForVoters("n0").ValidatorID)
			load.finishLoad()
			n.auditResults()
			n.runCommand("down")
		})
	}
}

func TestRecoverRefusesWhileAnUnmountedHostMayHoldAQuorum(t *testing.T) {
	disk, n := newDisk(t), newNetwork(t)
	hostsPath, agents := n.startAgents("east")
	agent, credentialPath := agents[0], filepath.Join(n.directory, "credential.pem")
	disk.moveDirectory(agent.directory)
	n.runCommand("up --hosts %s --nodes 2 --accounts %d %s", hostsPath, accountCount, shortSchedule)
	accepted := n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.runCommand("down")

	agent.stop()
	disk.unmount()
	agent.start(n, "--site", "east", "--credential", credentialPath)
	n.startCommand("recover --yes --force").expectExit(1)
	up := n.startCommand("up")
	n.waitUntil(func() error {
		if node := n.findNode("n1"); node.Detail.ValidatorID == "" {
			return errors.New(node.Reason)
		}
		return nil
	})
	up.sendSignal(syscall.SIGINT).waitForExit()
	n.startCommand("recover --yes --force").expectExit(1, "--destroyed")
	n.runCommand("down")

	agent.stop()
	disk.mount()
	agent.start(n, "--site", "east")
	n.runCommand("up")
	require.Equal(t, accepted.Height, n.waitForResult("n1", accepted.ID).Height)
	n.runCommand("down --delete")
}
