package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/platform/interval"
)

// recoveryHeight is the first height of epoch 1.
const recoveryHeight = 8

var recoveryStarts = lineage.Starts{{Epoch: 1, Height: recoveryHeight, BlockID: newTestChain(recoveryHeight, recoveryHeight).blocks[recoveryHeight].ID}}

func requireDivergence(t *testing.T, err error) {
	t.Helper()
	require.ErrorAs(t, err, new(*lineage.DivergenceError))
}

func TestDroppedBlocksAboveTheHeadAreNotSkipped(t *testing.T) {
	network, old := newTestNetwork(t), newTestChain(12, 0)
	require.NoError(t, network.addPeer(newTestChain(50, recoveryHeight), 1, 50, 40).syncer.epochs.RecordEpoch(1, recoveryStarts))
	for _, headHeight := range []uint64{0, 5} {
		damaged := network.addPeer(old, 1, 12)
		damaged.head = Head{Height: headHeight, BlockID: old.blocks[headHeight].ID}
		_, err := damaged.syncer.Sync(t.Context(), damaged)
		requireDivergence(t, err)
		requireDivergence(t, damaged.syncer.DownloadSnapshot(t.Context(), 20, Head{}))
		require.Empty(t, damaged.storage.Snapshots.List())
	}
}

func TestEpochWithoutARecordedStartCausesNoStoredVerdict(t *testing.T) {
	network := newTestNetwork(t)
	network.addPeer(newTestChain(5, 1), 1, 5)
	correct := network.addPeer(newTestChain(12, 0), 1, 12)
	_, err := correct.syncer.Sync(t.Context(), correct)
	require.Error(t, err)
	require.NotErrorAs(t, err, new(*lineage.DivergenceError))
	require.NoError(t, correct.syncer.CheckOutsider(t.Context(), correct.head, func(chain.ValidatorID) bool { return false }))
}

func TestStartOfEpochClassifiesAPrunedHeight(t *testing.T) {
	network, old, recovered := newTestNetwork(t), newTestChain(12, 0), newTestChain(50, recoveryHeight)
	require.NoError(t, network.addPeer(recovered, 30, 50, 40).syncer.epochs.RecordEpoch(1, recoveryStarts))
	dropped := network.addPeer(old, 1, recoveryHeight)
	_, err := dropped.syncer.Sync(t.Context(), dropped)
	requireDivergence(t, err)
	require.Zero(t, dropped.syncer.FindExtendingEpoch(t.Context(), dropped.head))

	kept := network.addPeer(old, 1, recoveryHeight-1)
	require.EqualValues(t, 1, kept.syncer.FindExtendingEpoch(t.Context(), kept.head))
	kept.expectStep(recovered, StoredSnapshot, 40)
}

func TestLaterHeaderClassifiesAPrunedHeight(t *testing.T) {
	network, recovered := newTestNetwork(t), newTestChain(50, 45)
	network.addPeer(recovered, 41, 50, 40)
	empty := network.addPeer(recovered, 1, 0)
	empty.expectStep(recovered, StoredSnapshot, 40)
	empty.expectStep(recovered, ImportedBlocks, 50)
	network.addPeer(recovered, 1, 5).expectStep(recovered, StoredSnapshot, 40)
}

func TestEmptyNodeImportsNothingFromAnEndedEpoch(t *testing.T) {
	network, old := newTestNetwork(t), newTestChain(12, 0)
	network.addPeer(old, 1, 12)
	require.NoError(t, network.addPeer(old, 1, recoveryHeight-1).syncer.epochs.RecordEpoch(1, recoveryStarts))
	empty := network.addPeer(old, 1, 0)
	_, err := empty.syncer.Sync(t.Context(), empty)
	require.ErrorContains(t, err, "a recovery began epoch 1")
	require.ErrorContains(t, err, "'snownet restore' if all disks are lost")
	require.Zero(t, empty.head.Height)
}

func TestDroppedBlocksBelowAGapAreFound(t *testing.T) {
	network, recovered := newTestNetwork(t), newTestChain(50, recoveryHeight)
	mixed := network.addPeer(newTestChain(12, 0), 1, 12).storage.History
	require.NoError(t, mixed.Append(recovered.blocks[50]))
	require.NoError(t, mixed.SetAccumulator(recovered.buildAccumulator(50)))
	require.Equal(t, []interval.Range{{First: 1, Last: recoveryHeight - 1}, {First: 50, Last: 50}}, mixed.ListRanges())
	require.Empty(t, mixed.ListWithheldRanges())
}
