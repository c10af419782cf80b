package recovery

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// damageBlock flips a bit of the block at height in subdirectory.
func (n *testNetwork) damageBlock(name, subdirectory string, height int) {
	entries, err := n.files[name].ListFiles(testDirectory + "/" + subdirectory)
	require.NoError(n.t, err)
	for _, entry := range entries {
		path := testDirectory + "/" + subdirectory + "/" + entry.Name
		data, err := vfs.ReadFile(n.files[name], path)
		require.NoError(n.t, err)
		if offset := bytes.Index(data, n.blocks[height].Bytes()); offset >= 0 {
			data[offset] ^= 1
			require.NoError(n.t, vfs.WriteAtomically(n.files[name], path, data))
			return
		}
	}
	n.t.Fatalf("no file in %s of %s has block %d", subdirectory, name, height)
}

func TestQuarantinedLogFillsAGapOfTheHistory(t *testing.T) {
	for _, gapHeight := range []int{4, 8} {
		n := newTestNetwork(t, 8)
		n.runNode(0, 8)
		n.damageBlock("n0", "log", 2)
		n.damageBlock("n0", "history", gapHeight)
		require.EqualValues(t, 8, n.recoverChain(false).SurvivingHeight)
		n.requireEpoch(1, 9, "n0")
	}
}

func TestAnotherDiskFillsAGap(t *testing.T) {
	for _, kind := range []chain.RecordKind{chain.AcceptRecord, chain.LockRecord, chain.VoteRecord} {
		n := newTestNetwork(t, 8)
		n.runNode(0, 8)
		n.damageBlock("n0", "log", 4)
		n.damageBlock("n0", "history", 4)
		n.runNode(1, 3)
		n.addRecord(1, kind, 0, n.blocks[4].Block)
		require.EqualValues(t, 8, n.recoverChain(false).SurvivingHeight)
		n.requireEpoch(1, 9, "n0", "n1")
	}
}

func TestBlocksAboveAnUnfillableGapMoveToQuarantine(t *testing.T) {
	n := newTestNetwork(t, 8)
	n.runNode(0, 8)
	n.damageBlock("n0", "log", 4)
	n.damageBlock("n0", "history", 4)
	require.Equal(t, []string{"n0"}, n.recoverChain(false).Truncated)
	n.requireEpoch(1, 4, "n0")
	n.useStore(0, func(opened *store.Store) error {
		require.Equal(t, []interval.Range{{First: 1, Last: 3}}, opened.History.ListRanges())
		return nil
	})
	require.False(t, n.recoverChain(false).StartsEpoch)
}

func TestChainOfADrainedNodeIsKept(t *testing.T) {
	for name, test := range map[string]struct {
		survivorHeight, drainedHeight uint64
		hasGap                        bool
	}{"near": {5, 17, false}, "far": {5, maxSurvivorLag + 27, false}, "gap": {5, 37, true}, "no survivor": {0, 17, false}} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, int(test.drainedHeight))
			n.runNode(0, test.survivorHeight)
			n.runNode(6, test.drainedHeight)
			if test.hasGap {
				n.damageBlock("n6", "history", 6)
			}
			n.drainedCount = 1
			_, err := n.surveyBranch()
			require.NoError(t, err)
			n.files["n6"] = vfs.NewMemory()
			n.recoverChain(false)
			n.requireEpoch(1, test.drainedHeight+1, "n0")
			blocks, err := n.ListRecentBlocks(t.Context(), "n0", 7)
			require.NoError(t, err)
			require.Equal(t, n.blocks[7].Bytes(), blocks[0])
		})
	}
}

func TestSnapshotOfALongerChainSkipsNoBlockOfAShorterOne(t *testing.T) {
	n := newTestNetwork(t, 37)
	n.runNode(0, 5)
	n.runNode(5, 17)
	n.runNode(6, 37)
	n.damageBlock("n6", "history", 6)
	n.drainedCount = 2
	_, err := n.surveyBranch()
	require.NoError(t, err)
	blocks, err := n.ListRecentBlocks(t.Context(), "n0", 1)
	require.NoError(t, err)
	require.Len(t, blocks, 37)
}

func TestBlockThatASurvivorOnlyVotedForIsKept(t *testing.T) {
	n := newTestNetwork(t, 6)
	n.runNode(0, 5)
	n.addRecord(0, chain.VoteRecord, 0, n.blocks[6].Block)
	n.recoverChain(false)
	_, executed := n.restoreNode("n0")
	require.Equal(t, n.blocks[6].ID, executed[5].ID)
}

func TestEpochIsNotBuiltOnTheSnapshotOfAFaultyRelease(t *testing.T) {
	n := newTestNetwork(t, 31)
	n.runNode(0, 31)
	n.useStore(0, func(opened *store.Store) error {
		for _, manifest := range opened.Snapshots.List() {
			state := n.states[manifest.Height].Clone()
			state.Ledger.Apply([]chain.Transfer{{Payment: chain.Payment{From: 1, Amount: 1}}})
			require.NoError(t, opened.SaveSnapshot(snapshot.NewManifest(state.Height, state.BlockID, state.Encode()), state.Encode()))
		}
		return nil
	})
	n.damageBlock("n0", "history", 2)
	_, err := n.buildPlan(false)
	require.ErrorContains(t, err, "a faulty release wrote the snapshots")
	n.runNode(1, 29)
	n.recoverChain(false)
	state, _ := n.restoreNode("n1")
	require.EqualValues(t, 32, state.Height)
}

func TestNodeTakesOneAnnouncementForEachEpoch(t *testing.T) {
	epochs, err := lineage.Open(vfs.OS{}, t.TempDir(), "n0", chain.Hash{})
	require.NoError(t, err)
	require.NoError(t, recordAnnouncement(epochs, announcement{Start: lineage.Start{Epoch: 1, Height: 5}}))
	require.ErrorContains(t, recordAnnouncement(epochs, announcement{Start: lineage.Start{Epoch: 1, Height: 5}}), "another recovery")
	require.NoError(t, checkEpochIsLatest(epochs, 1))
	require.NoError(t, recordAnnouncement(epochs, announcement{Start: lineage.Start{Epoch: 2, Height: 5}}))
	require.ErrorContains(t, checkEpochIsLatest(epochs, 1), "another recovery has begun epoch 2")
}
