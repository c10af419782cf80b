package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/node/store/vfs"
)

// startOnMemoryDisk starts a one-validator network on a disk that can fill up and fail.
func startOnMemoryDisk(t *testing.T) (*testNode, *vfs.Memory) {
	network, disk := newTestNetwork(t, 1), vfs.NewMemory()
	node := network.nodes[0]
	storage, err := store.Open(node.config.DataDirectory, store.Options{Files: disk, InitialID: network.genesis.Validators[0].ID})
	require.NoError(t, err)
	require.NoError(t, storage.Close())
	node.files = disk
	network.startNodes(node)
	return node, disk
}

func failOperation(failing vfs.Operation, cause error) func(vfs.Operation, string) error {
	return func(operation vfs.Operation, _ string) error {
		if operation == failing {
			return cause
		}
		return nil
	}
}

func hasWarning(status client.Status, text string) bool {
	return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
}

func TestFullDiskWithholdsAnswersUntilSpaceIsFreed(t *testing.T) {
	node, disk := startOnMemoryDisk(t)
	disk.SetCapacity(lowDiskBytes / 2)
	node.waitForStatus("a low-space warning", func(status client.Status) bool { return hasWarning(status, "MiB left") })

	disk.SetFault(failOperation(vfs.WriteOperation, syscall.ENOSPC))
	if result, err := node.api.Submit(t.Context(), node.network.signPayment(firstPayment), time.Second); result.IsFinal() {
		t.Errorf("a node with a full disk answered %+v (%v)", result, err)
	}
	node.waitForStatus("it reports the full disk", func(status client.Status) bool {
		return status.Health == client.HealthLagging && strings.Contains(status.Reason, "is full")
	})

	disk.SetFault(nil)
	node.expectResult(firstPayment, client.StatusAccepted, 0)
	node.waitForStatus("it serves", func(status client.Status) bool { return status.Health == client.HealthServing })
}

func TestFailedSyncStopsNode(t *testing.T) {
	node, disk := startOnMemoryDisk(t)
	disk.SetFault(failOperation(vfs.SyncOperation, syscall.EIO))
	if result, err := node.api.Submit(t.Context(), node.network.signPayment(firstPayment), time.Second); result.IsFinal() {
		t.Errorf("a node whose fsync fails answered %+v (%v)", result, err)
	}
	if err := node.waitForExit(); !errors.Is(err, store.ErrSyncFailed) {
		t.Errorf("Run returned %v, expected %v", err, store.ErrSyncFailed)
	}
}

// expectRejoinWithNewKey starts node, and checks that it votes under another key than oldID and
// knows the outcome of firstPayment.
func expectRejoinWithNewKey(t *testing.T, node *testNode, oldID string, accepted client.Result) client.Status {
	t.Helper()
	node.network.nodes[0].startLoad()
	node.network.startNodes(node)
	status := node.node.GetStatus()
	if status.ValidatorID == oldID {
		t.Errorf("the node votes under its old key %s", oldID)
	}
	node.expectResult(rivalPayment, client.StatusRejected, accepted.Height)
	node.expectSameChain(node.network.nodes[0])
	return status
}

func TestDamagedLogIsQuarantinedAndRepaired(t *testing.T) {
	network := startTestNetwork(t, 4)
	node := network.nodes[3]
	accepted := node.expectResult(firstPayment, client.StatusAccepted, 0)
	oldID := node.node.GetStatus().ValidatorID
	network.stopNodes(node)

	paths, err := filepath.Glob(filepath.Join(node.config.DataDirectory, "log", "*.log"))
	require.NoError(t, err)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	data[40]++
	require.NoError(t, os.WriteFile(paths[0], data, 0o600))

	if status := expectRejoinWithNewKey(t, node, oldID, accepted); !hasWarning(status, paths[0]+" is damaged at offset") {
		t.Errorf("warnings %q do not name the file and the offset", status.Warnings)
	}
}

func TestOldDiskRejoinsWithNewKey(t *testing.T) {
	network := newTestNetwork(t, 4)
	node, backup := network.nodes[3], filepath.Join(network.directory, "backup")
	require.NoError(t, os.CopyFS(backup, os.DirFS(node.config.DataDirectory)))
	network.startNodes(network.nodes...)
	accepted := node.expectResult(firstPayment, client.StatusAccepted, 0)
	oldID := node.waitForHeight(accepted.Height + 1).ValidatorID
	network.stopNodes(node)

	node.config.DataDirectory = backup
	expectRejoinWithNewKey(t, node, oldID, accepted)
}
