package node

import (
	"bytes"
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
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// startOnMemoryDisk starts a one-validator network on a disk that can fill up and fail.
func startOnMemoryDisk(t *testing.T) (*testNode, *vfs.Memory) {
	network, disk := newTestNetwork(t, 1), vfs.NewMemory()
	node := network.nodes[0]
	node.formatDisk(disk, network.genesis.Validators[0].ID)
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
	if err := node.waitForExit(); !errors.Is(err, storage.ErrSyncFailed) {
		t.Errorf("Run returned %v, expected %v", err, storage.ErrSyncFailed)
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
	paths, err := filepath.Glob(filepath.Join(node.config.DataDirectory, "log", "*.log"))
	require.NoError(t, err)
	stopLoad := node.startLoad()
	// Damage in the last page would be repaired from the copy in log/end.
	clocktest.WaitUntil(t, testTimeout, "the log has grown well beyond its first page", func() bool {
		data, err := os.ReadFile(paths[0])
		return err == nil && len(bytes.TrimRight(data, "\x00")) > 2*vfs.PageSize
	})
	node.waitForHeight(node.node.GetStatus().AcceptedHeight + 1)
	stopLoad()
	network.stopNodes(node)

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

func TestRestoredDisksFormNoQuorumWithNodesThatWereDown(t *testing.T) {
	network := startTestNetwork(t, 4)
	wasDown, restored, intact := network.nodes[0], network.nodes[1:3], network.nodes[3]
	network.stopNodes(network.nodes...)
	for _, node := range restored {
		require.NoError(t, os.CopyFS(node.config.DataDirectory+".backup", os.DirFS(node.config.DataDirectory)))
	}
	network.startNodes(network.nodes[1:]...)
	intact.expectResult(firstPayment, client.StatusAccepted, 0)
	network.stopNodes(network.nodes...)

	wasDown.start()
	for _, node := range restored {
		node.config.DataDirectory += ".backup"
		node.start()
		status := node.waitForStatus("it has read its roster", func(status client.Status) bool { return status.RosterSize > 0 })
		require.False(t, status.Member)
		require.True(t, hasWarning(status, "`snownet recover` if too few are left"), "warnings %q", status.Warnings)
	}
	wasDown.waitForStatus("it reports the stall", func(status client.Status) bool { return status.Health == client.HealthStalled })
	result, _ := wasDown.api.Submit(t.Context(), network.signPayment(rivalPayment), time.Second)
	require.False(t, result.IsFinal(), "got %+v", result)
}

func TestNodeStopsOnceItsDataDirectoryIsDeleted(t *testing.T) {
	node := startTestNetwork(t, 1).nodes[0]
	// RemoveAll fails if the node stores the end of its log after the directory was listed.
	clocktest.WaitUntil(t, testTimeout, "the log is deleted", func() bool { return os.RemoveAll(filepath.Join(node.config.DataDirectory, "log")) == nil })
	result, _ := node.api.Submit(t.Context(), node.network.signPayment(firstPayment), time.Second)
	require.False(t, result.IsFinal(), "got %+v", result)
	require.ErrorIs(t, node.waitForExit(), storage.ErrFileRemoved)
}

// damageFirstBlock flips a bit of block 1 under the running node.
func (n *testNode) damageFirstBlock() {
	t := n.network.t
	file, err := os.OpenFile(filepath.Join(n.config.DataDirectory, "history", "0000000000000001.ascending.open"), os.O_RDWR, 0)
	require.NoError(t, err)
	var value [1]byte
	_, err = file.ReadAt(value[:], 50)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{value[0] ^ 1}, 50)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestDamagedBlockIsRepairedFromAPeer(t *testing.T) {
	network, _ := startGrownNetwork(t, 3)
	node := network.nodes[0]
	node.damageFirstBlock()
	_, err := node.api.GetBlock(t.Context(), 1)
	require.NoError(t, err)
	node.waitForStatus("the repair", func(status client.Status) bool {
		return hasWarning(status, "is damaged") && status.HistoryFromHeight == 1
	})
	_, err = node.node.storage.History.ReadBlock(1)
	require.NoError(t, err)
}

func TestArchiveReportsABlockThatNoPeerHolds(t *testing.T) {
	network, _ := startGrownNetwork(t, 1)
	node := network.nodes[0]
	node.setControl(nodeconfig.Control{Archive: true})
	node.damageFirstBlock()
	_, err := node.api.GetBlock(t.Context(), 1)
	require.True(t, client.HasCode(err, client.CodeUnavailable), "got %v", err)
	status := node.waitForStatus("it reports the loss", func(status client.Status) bool { return hasWarning(status, "history is lost") })
	require.Equal(t, []client.HeightRange{{First: 1, Last: 1}}, status.LostRanges)
	require.Equal(t, uint64(2), status.HistoryRanges[0].First)
	_, err = node.api.GetBlock(t.Context(), 1)
	require.True(t, client.HasCode(err, client.CodeUnavailable), "got %v", err)
	node.changeArchives(chain.RosterChange{Kind: chain.Discard, Heights: chain.HeightRange{First: 1, Last: 1}})
	_, err = node.api.GetBlock(t.Context(), 1)
	require.True(t, client.HasCode(err, client.CodePruned), "got %v", err)
}

func TestSnapshotsOfAnotherReleaseAreReplacedUnderTheSameKey(t *testing.T) {
	network, accepted := startGrownNetwork(t, 1)
	node := network.nodes[0]
	oldID := node.node.GetStatus().ValidatorID
	network.stopNodes(node)
	require.NoError(t, store.Use(node.config.DataDirectory, store.Options{}, func(opened *store.Store) (err error) {
		data := []byte("another encoding")
		for _, manifest := range opened.Snapshots.List() {
			err = errors.Join(err, opened.SaveSnapshot(snapshot.NewManifest(manifest.Height, manifest.BlockID, data), data))
		}
		return err
	}))
	network.startNodes(node)
	require.Equal(t, oldID, node.node.GetStatus().ValidatorID)
	node.expectResult(rivalPayment, client.StatusRejected, accepted.Height)
	node.expectResult(laterPayment, client.StatusAccepted, 0)
}
