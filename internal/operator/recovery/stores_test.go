package recovery

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/storetest"
)

// newStoredObject returns an object with blocks, which ascend.
func newStoredObject(blocks ...chain.ExecutedBlock) *storedObject {
	top, data := blocks[len(blocks)-1], history.EncodeBlocks(storetest.ReverseBlocks(blocks))
	return &storedObject{
		history.BlockObject{Heights: interval.Range{First: blocks[0].Height, Last: top.Height}, BlockID: top.ID}, top.Epoch, false, "file:///store", false,
		func(context.Context) ([]byte, error) { return data, nil },
	}
}

// copyFromObjects is recoverer.copyFromStores for n0, and returns that disk's height afterwards.
func (n *testNetwork) copyFromObjects(objects ...*storedObject) (height uint64, err error) {
	ctx := n.t.Context()
	tip, err := chooseStoredTip(ctx, objects, n.surveyNodes()[0].Head, findLatestEpoch(n.surveyNodes()), n.keepID)
	if err == nil {
		err = copyStoredBranch(ctx, n, "n0", tip, n.keepID, maxExportBytes)
	}
	return n.surveyNodes()[0].Height, err
}

func TestStoredBlocksExtendTheSurvivorUpToAGap(t *testing.T) {
	n := newTestNetwork(t, 40)
	n.runNode(0, 5)
	damaged := newStoredObject(n.blocks[31:35]...)
	damaged.read = func(context.Context) ([]byte, error) { return nil, nil }
	height, err := n.copyFromObjects(newStoredObject(n.blocks[35:]...), damaged, newStoredObject(n.blocks[9:31]...), newStoredObject(n.blocks[1:13]...))
	require.NoError(t, err)
	require.EqualValues(t, 30, height)
	n.recoverChain(false)
	n.requireEpoch(1, 31, "n0")
}

func TestUnreadableOldObjectDoesNotCostTheNewerBlocks(t *testing.T) {
	n := newTestNetwork(t, 9)
	n.runNode(0, 5)
	unreadable, newer := newStoredObject(n.blocks[1:4]...), newStoredObject(n.blocks[4:8]...)
	unreadable.epoch, unreadable.read = history.UnknownEpoch, func(context.Context) ([]byte, error) { return nil, syscall.EIO }
	_, err := n.copyFromObjects(unreadable, newer)
	require.ErrorContains(t, err, "its object cannot be read")
	n.keepID = newer.BlockID
	height, err := n.copyFromObjects(unreadable, newer)
	require.NoError(t, err)
	require.EqualValues(t, 7, height)

	n.keepID = chain.Hash{}
	height, err = n.copyFromObjects(unreadable, newStoredObject(n.blocks[1:4]...), newStoredObject(n.blocks[8:]...))
	require.NoError(t, err, "another store has that object")
	require.EqualValues(t, 9, height)
}

func TestUnreadableNewestObjectDoesNotCostTheReadableOnes(t *testing.T) {
	n := newTestNetwork(t, 9)
	n.runNode(0, 5)
	readable, unreadable := newStoredObject(n.blocks[1:8]...), newStoredObject(n.blocks[8:]...)
	unreadable.epoch, unreadable.read = history.UnknownEpoch, func(context.Context) ([]byte, error) { return nil, syscall.EIO }
	for _, n.keepID = range []chain.Hash{{}, n.blocks[5].ID} {
		_, err := n.copyFromObjects(readable, unreadable)
		require.ErrorContains(t, err, readable.BlockID.String())
	}
	n.keepID = readable.BlockID
	height, err := n.copyFromObjects(readable, unreadable)
	require.NoError(t, err)
	require.EqualValues(t, 7, height)

	n.keepID = chain.Hash{}
	height, err = n.copyFromObjects(unreadable, newStoredObject(n.blocks[8:]...))
	require.NoError(t, err, "another store has that object")
	require.EqualValues(t, 9, height)
}

func TestDamagedCopyDoesNotHideAnUnreadableObject(t *testing.T) {
	n := newTestNetwork(t, 9)
	n.runNode(0, 5)
	damaged, unreadable := newStoredObject(n.blocks[1:]...), newStoredObject(n.blocks[1:]...)
	damaged.read = func(context.Context) ([]byte, error) { return nil, nil }
	unreadable.epoch, unreadable.read = history.UnknownEpoch, func(context.Context) ([]byte, error) { return nil, syscall.EIO }
	_, err := n.copyFromObjects(damaged, unreadable)
	require.ErrorContains(t, err, unreadable.BlockID.String())
	_, err = n.copyFromObjects(damaged, unreadable, n.storeEpoch(12, 5, 7))
	require.ErrorContains(t, err, unreadable.BlockID.String(), "beside a longer rival")
}

func TestDamagedHeaderDoesNotHideAnUnreadableLaterEpoch(t *testing.T) {
	n := newTestNetwork(t, 7)
	n.runNode(0, 7)
	damaged, unreadable := n.storeEpoch(9, 5, 1), n.storeEpoch(9, 5, 1)
	damaged.epoch, damaged.hasDamagedHeader, unreadable.epoch = 0, true, history.UnknownEpoch
	_, err := n.copyFromObjects(damaged, unreadable)
	require.ErrorContains(t, err, unreadable.BlockID.String())
}

func TestUnreadableBodyNeedsAnotherCopy(t *testing.T) {
	n := newTestNetwork(t, 9)
	n.runNode(0, 5)
	newUnreadable := func() *storedObject {
		object := newStoredObject(n.blocks[1:]...)
		object.read = func(context.Context) ([]byte, error) { return nil, syscall.EIO }
		return object
	}
	n.keepID = n.blocks[5].ID
	_, err := n.copyFromObjects(newUnreadable())
	require.ErrorIs(t, err, syscall.EIO)
	require.ErrorContains(t, err, "repair its object")
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = readStoredTree(canceled, []*storedObject{newUnreadable()}, n.surveyNodes()[0].Head)
	require.Equal(t, context.Canceled, err, "an interrupt says nothing about the object")
	n.keepID = chain.Hash{}
	height, err := n.copyFromObjects(newUnreadable(), newStoredObject(n.blocks[1:]...))
	require.NoError(t, err, "another store has that object")
	require.EqualValues(t, 9, height)
}

func TestLongCopyFromAStoreKeepsTheLogShort(t *testing.T) {
	for _, firstHeight := range []uint64{0, 5, 23} {
		n := newTestNetwork(t, 75)
		n.runNode(0, firstHeight)
		tip, err := chooseStoredTip(t.Context(), []*storedObject{newStoredObject(n.blocks[1:]...)}, n.surveyNodes()[0].Head, 0, chain.Hash{})
		require.NoError(t, err)
		require.NoError(t, copyStoredBranch(t.Context(), n, "n0", tip, chain.Hash{}, 1))
		require.NoError(t, n.useDisk("n0", func(disk *Disk) error {
			require.EqualValues(t, 60, disk.base.Height, "block 78 would prove the next snapshot")
			for _, expected := range n.blocks[1:61] {
				stored, err := disk.store.History.ReadBlock(expected.Height)
				require.NoError(t, err)
				require.Equal(t, []any{expected.ID, expected.Outcomes}, []any{stored.ID, stored.Outcomes})
				require.True(t, disk.store.History.HasIDList(n.states[60].Ancestry.GetSpan(expected.Height)))
			}
			return nil
		}))
		n.recoverChain(false)
		n.requireEpoch(1, 76, "n0")
	}
}

func TestStoredBlockWithAForgedTransferIsNeverAccepted(t *testing.T) {
	n := newTestNetwork(t, 7)
	n.runNode(0, 5)
	forged, err := n.states[6].Clone().Apply(n.buildBlockWith(7, chain.Transfer{Payment: chain.Payment{To: 1, Amount: 1, Nonce: 7}}))
	require.NoError(t, err)
	object := newStoredObject(n.blocks[6], forged)
	height, err := n.copyFromObjects(object)
	require.EqualValues(t, 5, height, "the refused copy has changed the disk")
	require.ErrorContains(t, err, "--keep "+n.blocks[6].ID.String())
	n.keepID = n.blocks[6].ID
	height, err = n.copyFromObjects(object)
	require.NoError(t, err)
	require.EqualValues(t, 6, height)
}

func TestOperatorChoosesBetweenStoredBranches(t *testing.T) {
	for _, ownHeight := range []int{7, 9} {
		n := newTestNetwork(t, ownHeight)
		n.runNode(0, 5)
		block, _ := n.states[7].Build(nil, chain.Header{Epoch: 9, Proposer: 1}, ListEpochChanges(n.states[7], n.genesis.Validators[:1]), nil)
		cloned, err := n.states[7].Clone().Apply(block)
		require.NoError(t, err)
		objects := []*storedObject{newStoredObject(append(slices.Clone(n.blocks[1:8]), cloned)...), newStoredObject(n.blocks[1:]...)}
		height, err := n.copyFromObjects(objects...)
		require.EqualValues(t, 5, height)
		require.ErrorContains(t, err, cloned.ID.String())
		require.ErrorContains(t, err, n.blocks[ownHeight].ID.String())
		n.keepID = n.blocks[ownHeight].ID
		height, err = n.copyFromObjects(objects...)
		require.NoError(t, err)
		require.EqualValues(t, ownHeight, height)
	}
}

// storeEpoch returns an object with blockCount blocks of epoch, the first of which follows the block at parentHeight.
func (n *testNetwork) storeEpoch(epoch uint32, parentHeight, blockCount int) *storedObject {
	state, changes := n.states[parentHeight].Clone(), ListEpochChanges(n.states[parentHeight], n.genesis.Validators[:1])
	var blocks []chain.ExecutedBlock
	for range blockCount {
		block, _ := state.Build(nil, chain.Header{Epoch: epoch, Proposer: 1}, changes, nil)
		executed, err := state.Apply(block)
		require.NoError(n.t, err)
		blocks, changes = append(blocks, executed), nil
	}
	return newStoredObject(blocks...)
}

// storeLaterEpoch gives the only disk blocks 6 and 7, which epoch 9 has dropped, and only the store blockCount blocks of that epoch.
// No survivor knows of the epoch. It returns the heads of both branches, and the check of the store.
func storeLaterEpoch(t *testing.T, blockCount int) (diskID, storedID chain.Hash, checkStores func(keepID chain.Hash) error) {
	n := newTestNetwork(t, 7)
	n.runNode(0, 7)
	objects, head := []*storedObject{newStoredObject(n.blocks[1:6]...), n.storeEpoch(9, 5, blockCount)}, n.surveyNodes()[0].Head
	return head.BlockID, objects[1].BlockID, func(keepID chain.Hash) error {
		_, err := chooseStoredTip(t.Context(), objects, head, 0, keepID)
		return err
	}
}

func TestAbandonedBranchIsNotKeptBesideAStoredLaterEpoch(t *testing.T) {
	diskID, storedID, checkStores := storeLaterEpoch(t, 3)
	require.ErrorContains(t, checkStores(chain.Hash{}), "height 8, epoch 9, on file:///store (cannot be kept")
	require.Error(t, checkStores(storedID))
	require.NoError(t, checkStores(diskID))
}

func TestRefusalOfSeveralBranchesListsAStoredLaterEpoch(t *testing.T) {
	n := newTestNetwork(t, 7)
	for diskEpoch, expectedCount := range map[uint32]int{8: 3, 9: 2} {
		refusal := &BranchError{Branches: []Branch{{Head: ancestry.Head{Height: 5}}, {Head: ancestry.Head{Height: 6, Epoch: diskEpoch}}}}
		require.NoError(t, refusal.addStoredBranches(t.Context(), []*storedObject{n.storeEpoch(9, 5, 1)}))
		require.Len(t, refusal.Branches, expectedCount)
	}
	// A disk of the stored epoch ends below the stored block, and does not lead to it.
	refusal := &BranchError{Branches: []Branch{{Head: ancestry.Head{Height: 5}}, {Head: ancestry.Head{Height: 4, Epoch: 9}}}}
	require.NoError(t, refusal.addStoredBranches(t.Context(), []*storedObject{n.storeEpoch(9, 5, 1)}))
	require.Len(t, refusal.Branches, 3)
}

func TestRefusalOfSeveralBranchesListsTheirStoredContinuations(t *testing.T) {
	n := newTestNetwork(t, 9)
	between := n.storeEpoch(8, 2, 1)
	refusal := &BranchError{Branches: []Branch{
		{Head: ancestry.Head{Height: 20, Epoch: 9}, CanBeKept: true}, {Head: ancestry.Head{Height: 5, BlockID: n.blocks[5].ID}, CanBeKept: true},
	}}
	require.NoError(t, refusal.addStoredBranches(t.Context(), []*storedObject{newStoredObject(n.blocks[1:]...), n.storeEpoch(9, 4, 2), between}))
	require.Len(t, refusal.Branches, 4)
	require.ErrorContains(t, refusal, n.blocks[9].ID.String())
	require.ErrorContains(t, refusal, between.BlockID.String())
}

func TestAbandonedBranchIsNotKeptBesideAShorterStoredEpoch(t *testing.T) {
	for _, blockCount := range []int{1, 2} {
		_, storedID, checkStores := storeLaterEpoch(t, blockCount)
		require.ErrorContains(t, checkStores(chain.Hash{}), storedID.String())
	}
}

func TestEpochOfACloneHidesNoOtherStoredEpoch(t *testing.T) {
	n := newTestNetwork(t, 7)
	n.runNode(0, 7)
	for _, cloneParentHeight := range []int{4, 7} {
		own, cloned := n.storeEpoch(9, 5, 1), n.storeEpoch(12, cloneParentHeight, 5)
		_, err := n.copyFromObjects(own, cloned)
		for _, id := range []chain.Hash{own.BlockID, cloned.BlockID, n.blocks[7].ID} {
			require.ErrorContains(t, err, id.String())
		}
	}
}

func TestStoredRivalCanBeKeptOnlyFromAHeadBelowTheFork(t *testing.T) {
	n := newTestNetwork(t, 7)
	objects := []*storedObject{newStoredObject(n.blocks[3:]...), n.storeEpoch(9, 5, 1)}
	for rootHeight, canBeKept := range map[int]bool{1: false, 2: true, 5: true, 6: false} {
		refusal := &BranchError{Branches: storedTree{}.listLaterEpochs(objects, 0)}
		require.NoError(t, refusal.markKeepableBranches(t.Context(), objects, []ancestry.Head{{Height: uint64(rootHeight), BlockID: n.blocks[rootHeight].ID}}))
		require.Equal(t, canBeKept, refusal.Branches[0].CanBeKept, "root at height %d", rootHeight)
	}
}

func TestBranchOfAnEndedEpochNeedsAChoice(t *testing.T) {
	n := newTestNetwork(t, 9)
	n.runNode(0, 5)
	n.recordedEpoch = 9
	_, err := n.copyFromObjects(newStoredObject(n.blocks[1:]...))
	require.ErrorContains(t, err, n.blocks[5].ID.String())
}

func TestBlockOfACopiedNetworkIsNotKeptAfterTheLossOfAQuorum(t *testing.T) {
	n := newTestNetwork(t, 6)
	n.runNode(0, 5)
	copied, err := n.states[5].Clone().Apply(n.buildBlock(6, 2))
	require.NoError(t, err)
	object := newStoredObject(copied)
	object.isShared = true
	height, err := n.copyFromObjects(object)
	require.ErrorContains(t, err, "copied network")
	require.EqualValues(t, 5, height)
	for _, kept := range []chain.ExecutedBlock{n.blocks[5], copied} {
		n.keepID = kept.ID
		height, err = n.copyFromObjects(object)
		require.NoError(t, err)
		require.Equal(t, kept.Height, height)
	}
}

// An image of a whole disk keeps its files' identities, so it does not mark the store as shared.
func TestBlockOfADiskImageIsNotKeptAfterTheLossOfAQuorum(t *testing.T) {
	n := newTestNetwork(t, 6)
	n.runNode(0, 5)
	copied, err := n.states[5].Clone().Apply(n.buildBlock(6, 2))
	require.NoError(t, err)
	var violation error
	if height, _ := n.copyFromObjects(newStoredObject(copied)); height > 5 {
		violation = fmt.Errorf("the survivor has accepted the image's block %d", height)
	}
	knownissue.ExpectFailure(t, "disk-image-shares-store", violation)
}
