package node

import (
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
)

func TestOutcomesSurviveAControlFileDrainOfTheOnlyArchive(t *testing.T) {
	network := newTestNetwork(t, 4)
	archive, others := network.nodes[0], network.nodes[1:]
	archive.config.Archive = true
	for _, node := range others {
		node.retentionBytes = 8 << 10
	}
	network.startNodes(network.nodes...)
	accepted := archive.expectResult(firstPayment, client.StatusAccepted, 0)
	stopLoad := others[0].startLoad()
	for _, node := range others {
		node.waitUntilPruned(accepted.Height)
	}
	stopLoad()
	others[1].expectResult(firstPayment, client.StatusAccepted, accepted.Height) // That node now caches the outcome.

	archive.setControl(nodeconfig.Control{Drain: true, Archive: true})
	require.NoError(t, archive.waitForExit())
	others[0].expectResult(firstPayment, client.StatusAccepted, accepted.Height)
	successors := slices.DeleteFunc(slices.Clone(others), func(node *testNode) bool { return !node.node.isArchive() })
	require.Len(t, successors, 1)
	require.True(t, successors[0].node.storage.History.HoldsHeight(accepted.Height))
	others[0].waitForArchives(successors[0].config.Name)
}

// A forced resync leaves the whole history in the quarantine.
func TestDrainingArchiveFirstRestoresTheBlocksOfItsQuarantine(t *testing.T) {
	drainArchiveWithQuarantine(t, false)
}

func TestDrainingArchiveWaitsForSpaceToRestoreItsQuarantine(t *testing.T) {
	drainArchiveWithQuarantine(t, true)
}

// nearlyFullFiles reports too little free space for a backfill while isNearlyFull.
type nearlyFullFiles struct {
	vfs.OS
	isNearlyFull *atomic.Bool
}

func (f nearlyFullFiles) GetFreeBytes(directory string) (int64, error) {
	if f.isNearlyFull.Load() {
		return minArchiveBackfillBytes - 1, nil
	}
	return f.OS.GetFreeBytes(directory)
}

func drainArchiveWithQuarantine(t *testing.T, isNearlyFull bool) {
	network := newTestNetwork(t, 4)
	archive, others := network.nodes[0], network.nodes[1:]
	archive.config.Archive = true
	for _, node := range others {
		node.retentionBytes = 8 << 10
	}
	network.startNodes(network.nodes...)
	accepted := archive.expectResult(firstPayment, client.StatusAccepted, 0)
	stopLoad := others[0].startLoad()
	for _, node := range others {
		node.waitUntilPruned(accepted.Height)
	}
	stopLoad()
	network.stopNodes(archive)
	require.NoError(t, store.QuarantineHistory(vfs.OS{}, archive.config.DataDirectory))
	others[0].setControl(nodeconfig.Control{Archive: true})
	others[0].waitForArchives(archive.config.Name, others[0].config.Name)

	files := nearlyFullFiles{isNearlyFull: new(atomic.Bool)}
	files.isNearlyFull.Store(isNearlyFull)
	archive.files = files
	network.startNodes(archive)
	if isNearlyFull { // The node skips several backfills meanwhile.
		archive.waitForStatus("it has run for some seconds", func(client.Status) bool {
			return time.Since(time.UnixMilli(archive.node.health.firstServedAtUnixMs.Load())) > 3*backfillInterval
		})
	}
	archive.setControl(nodeconfig.Control{Drain: true, Archive: true})
	if isNearlyFull {
		archive.waitForStatus("it names the cause", func(status client.Status) bool { return hasWarning(status, "blocks of its quarantine") })
		files.isNearlyFull.Store(false)
	}
	require.NoError(t, archive.waitForExit())
	require.True(t, others[0].node.storage.History.HoldsHeight(accepted.Height))
}

func TestOnlyArchiveLeavesWithoutASuccessorOnceItIsDemoted(t *testing.T) {
	network := startTestNetwork(t, 2)
	archive, other := network.nodes[0], network.nodes[1]
	writeControl := func(node *testNode, text string) {
		require.NoError(t, os.WriteFile(node.config.ControlFile, []byte(text), 0o600))
		require.NoError(t, node.node.ReloadControl())
	}
	writeControl(other, `{"archive": false}`)
	writeControl(archive, `{"archive": true}`)
	archive.waitForArchives("n0")
	archive.expectResult(firstPayment, client.StatusAccepted, 0)
	writeControl(archive, `{"drain": true}`)
	archive.waitForStatus("it names the remedy", func(status client.Status) bool { return hasWarning(status, `"archive": false`) })
	writeControl(archive, `{"drain": true, "archive": false}`)
	require.NoError(t, archive.waitForExit())
	require.False(t, other.node.isArchive())
}

func TestArchivesThatDrainTogetherPromoteASuccessor(t *testing.T) {
	network := newTestNetwork(t, 4)
	archives, others := network.nodes[:2], network.nodes[2:]
	for _, archive := range archives {
		archive.config.Archive = true
	}
	network.startNodes(network.nodes...)
	accepted := archives[0].expectResult(firstPayment, client.StatusAccepted, 0)
	for _, archive := range archives {
		archive.waitForStatus("it knows both archive nodes", func(status client.Status) bool { return len(status.KnownArchives) == 2 })
	}
	// The partition keeps the first drain from ending before the second begins.
	archives[0].setControl(nodeconfig.Control{PartitionSide: 1})
	archives[0].setControl(nodeconfig.Control{PartitionSide: 1, Drain: true})
	archives[1].setControl(nodeconfig.Control{Drain: true})
	archives[0].setControl(nodeconfig.Control{Drain: true})
	for _, archive := range archives {
		require.NoError(t, archive.waitForExit())
	}
	require.True(t, slices.ContainsFunc(others, func(node *testNode) bool {
		return node.node.isArchive() && node.node.storage.History.HoldsHeight(accepted.Height)
	}))
}
