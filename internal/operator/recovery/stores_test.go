package recovery

import (
	"context"
	"fmt"
	"slices"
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
		history.BlockObject{Heights: interval.Range{First: blocks[0].Height, Last: top.Height}, BlockID: top.ID}, "file:///store", false,
		func(context.Context) ([]byte, error) { return data, nil },
	}
}

// copyFromObjects is recoverer.copyFromStores for n0, and returns that disk's height afterwards.
func (n *testNetwork) copyFromObjects(objects ...*storedObject) (height uint64, err error) {
	ctx := n.t.Context()
	tree, err := readStoredTree(ctx, objects, n.surveyNodes()[0].Head)
	require.NoError(n.t, err)
	tip, err := tree.chooseTip(findLatestEpoch(n.surveyNodes()), n.keepID)
	if err == nil {
		err = copyStoredBranch(ctx, n, "n0", tip, n.keepID)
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

// storeLaterEpoch gives the only disk blocks 6 and 7, which epoch 9 has dropped, and only the store blockCount blocks of that epoch.
// No survivor knows of the epoch. It returns the heads of both branches, and the check of the store.
func storeLaterEpoch(t *testing.T, blockCount int) (diskID, storedID chain.Hash, checkStores func(keepID chain.Hash) error) {
	n := newTestNetwork(t, 7)
	n.runNode(0, 7)
	state, changes := n.states[5].Clone(), ListEpochChanges(n.states[5], n.genesis.Validators[:1])
	var later []chain.ExecutedBlock
	for range blockCount {
		block, _ := state.Build(nil, chain.Header{Epoch: 9, Proposer: 1}, changes, nil)
		executed, err := state.Apply(block)
		require.NoError(t, err)
		later, changes = append(later, executed), nil
	}
	objects, head := []*storedObject{newStoredObject(n.blocks[1:6]...), newStoredObject(later...)}, n.surveyNodes()[0].Head
	tree, err := readStoredTree(t.Context(), objects, head)
	require.NoError(t, err)
	return head.BlockID, later[blockCount-1].ID, func(keepID chain.Hash) error {
		return tree.checkNoLaterEpochIsStored(t.Context(), objects, tree[head.BlockID], keepID)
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
	state := n.states[5].Clone()
	block, _ := state.Build(nil, chain.Header{Epoch: 9, Proposer: 1}, ListEpochChanges(state, n.genesis.Validators[:1]), nil)
	executed, err := state.Apply(block)
	require.NoError(t, err)
	for diskEpoch, expectedCount := range map[uint32]int{8: 3, 9: 2} {
		refusal := &BranchError{Branches: []Branch{{Head: ancestry.Head{Height: 5}}, {Head: ancestry.Head{Height: 4, Epoch: diskEpoch}}}}
		require.NoError(t, refusal.addStoredEpoch(t.Context(), []*storedObject{newStoredObject(executed)}))
		require.Len(t, refusal.Branches, expectedCount)
	}
}

func TestAbandonedBranchIsNotKeptBesideAShorterStoredEpoch(t *testing.T) {
	_, storedID, checkStores := storeLaterEpoch(t, 2)
	var violation error
	if err := checkStores(chain.Hash{}); err == nil {
		violation = fmt.Errorf("the stored block %s is dropped without a refusal", storedID)
	} else {
		require.ErrorContains(t, err, storedID.String())
	}
	knownissue.ExpectFailure(t, "recover-misses-short-stored-epoch", violation)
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
