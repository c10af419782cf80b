package node

import (
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

func TestLongLogIsPrunedAtACheckpointThatSurvivesARestart(t *testing.T) {
	const snapshotInterval = 1 << 20
	network := newTestNetworkWithInterval(t, 3, snapshotInterval)
	for _, node := range network.nodes {
		node.logSegmentBytes = 512
	}
	network.startNodes(network.nodes...)
	first, payment := network.nodes[0], chain.Payment{From: 1, To: 2, Amount: 3}
	accepted := first.expectResult(payment, client.StatusAccepted, 0)
	stopLoad := first.startLoad()
	for _, node := range network.nodes {
		status := node.waitForStatus("a checkpoint has pruned the log", func(client.Status) bool {
			manifests := node.node.storage.Snapshots.List()
			return len(manifests) > 0 && manifests[0].Height > accepted.Height && !node.node.storage.Log.NeedsCheckpoint(0)
		})
		require.Zero(t, status.SnapshotHeight, "the status names only scheduled snapshots")
	}
	stopLoad()

	network.stopNodes(network.nodes...)
	added := network.createNode()
	network.startNodes(network.nodes...)
	for _, node := range network.nodes {
		node.expectResult(payment, client.StatusAccepted, accepted.Height)
	}
	added.expectSameChain(first)
}

func TestNoCheckpointPrecedesTheCommitmentToASnapshot(t *testing.T) {
	parameters := chain.DefaultParameters()
	for height, expected := range map[uint64]bool{1023: true, 1024: false, 1025: false, 1088: false, 1089: true} {
		require.Equal(t, expected, allowsCheckpoint(parameters, height), "height %d", height)
	}
}

func TestSnapshotsAreSpacedByTheBytesOfBlocksAcrossRestartsAndJoins(t *testing.T) {
	const step = 12
	t.Parallel()
	network := createTestNetwork(t, 3, step<<10, func(parameters *chain.Parameters) {
		parameters.SnapshotStep, parameters.SnapshotBytes, parameters.ExtraSnapshotDelay = step, 10_000, 2
	})
	network.startNodes(network.nodes...)
	first, parameters := network.nodes[0], network.genesis.Parameters
	stopLoad := first.startLoad()
	waitForNextSnapshot := func() {
		previous := first.node.GetStatus().SnapshotHeight
		first.waitForStatus("the chain has committed to another snapshot", func(status client.Status) bool {
			return first.node.storage.Snapshots.FindCommittedHeight(status.AcceptedHeight) > previous
		})
	}
	waitForNextSnapshot()
	network.stopNodes(network.nodes[1])
	waitForNextSnapshot()
	added := network.createNode()
	network.startNodes(network.nodes[1], added)
	waitForNextSnapshot()
	stopLoad()
	added.expectSameChain(first)
	network.nodes[1].expectSameChain(first)

	var blockBytes uint64
	counts := map[bool]int{}
	for height := uint64(1); height+parameters.SnapshotDelay() <= first.node.storage.History.GetStoredHeight(); height++ {
		block, err := first.node.storage.History.ReadBlock(height)
		require.NoError(t, err)
		if blockBytes += uint64(len(block.Bytes())); height%step != 0 {
			continue
		}
		carrier, _, err := first.node.storage.History.ReadHeader(height + parameters.SnapshotDelay())
		require.NoError(t, err)
		isDue := blockBytes >= parameters.SnapshotBytes
		require.Equal(t, isDue, !carrier.SnapshotHash.IsZero(), "height %d", height)
		if counts[isDue]++; isDue {
			blockBytes = 0
		}
	}
	require.Len(t, counts, 2, "some steps must have a snapshot, and some none")
}

func TestNoCheckpointIsWrittenBesideAScheduledSnapshot(t *testing.T) {
	const snapshotInterval = 100
	network := newTestNetworkWithInterval(t, 3, snapshotInterval)
	node, isReleased := network.nodes[2], make(chan struct{})
	var isBlocked atomic.Bool
	var laterWriteCount atomic.Int64
	node.logSegmentBytes, node.files = 512, hookedFiles{vfs.OS{}, func(path string) error {
		if filepath.Base(filepath.Dir(path)) != storage.SnapshotDirectoryName {
			return nil
		}
		if height, _ := strconv.Atoi(strings.TrimSuffix(filepath.Base(path), vfs.TemporarySuffix)); height == snapshotInterval {
			isBlocked.Store(true)
			<-isReleased
		} else if height > snapshotInterval {
			laterWriteCount.Add(1)
		}
		return nil
	}}
	network.startNodes(network.nodes...)
	defer close(isReleased)
	network.nodes[0].startLoad()
	node.waitForHeight(2 * snapshotInterval)
	require.True(t, isBlocked.Load())
	require.True(t, node.node.storage.Log.NeedsCheckpoint(0))
	require.Zero(t, laterWriteCount.Load())
}

func TestHungSnapshotWriteDelaysNoVote(t *testing.T) {
	const snapshotInterval = 20
	network := newTestNetworkWithInterval(t, 3, snapshotInterval)
	isReleased := make(chan struct{})
	for _, node := range network.nodes {
		node.files = hookedFiles{vfs.OS{}, func(path string) error {
			if filepath.Base(filepath.Dir(path)) == storage.SnapshotDirectoryName && filepath.Base(path) == "0000000000000020"+vfs.TemporarySuffix {
				<-isReleased
			}
			return nil
		}}
	}
	network.startNodes(network.nodes...)
	release := sync.OnceFunc(func() { close(isReleased) })
	defer release()
	node := network.nodes[0]
	node.startLoad()
	node.waitForHeight(5 * snapshotInterval)
	node.waitForStatus("it reports the volume", func(status client.Status) bool {
		return strings.Contains(strings.Join(status.Warnings, " "), storage.SnapshotDirectoryName+" has made no progress")
	})
	release()
	node.waitForStatus("it stores a later snapshot", func(status client.Status) bool { return status.SnapshotHeight > 5*snapshotInterval })
}
