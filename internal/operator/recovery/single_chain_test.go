package recovery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/continuity"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/lineage"
	"rowena.example/snownet/internal/storage/store"
)

func (n *testNetwork) CompareDisks(_ context.Context, earlier string, height uint64, later string) (conflict string, err error) {
	err = n.useDisk(earlier, func(earlierDisk *Disk) error {
		return n.useDisk(later, func(laterDisk *Disk) error {
			if state, err := laterDisk.decodeSnapshot(laterDisk.base.Height); err == nil {
				conflict = continuity.ReadSample(earlierDisk.store, n.genesis, height).FindConflict(state)
			}
			return nil
		})
	})
	return conflict, err
}

// mergeAfterRestore calls mergeChains when block 5 of n0 has a transfer with nonce, and n6 has a longer chain with
// another block 5. The first memberCount nodes have not drained. No block has a time, as under release 1.
func mergeAfterRestore(t *testing.T, nonce uint64, memberCount int, hasGap bool) error {
	n := newTestNetwork(t, 37)
	n.runNode(0, 4)
	n.runNode(6, 37)
	if hasGap {
		n.damageBlock("n6", "history", 5)
		n.damageBlock("n6", "history", 6)
	}
	rival, err := n.states[4].Clone().Apply(n.buildBlockWith(5, n.signer.Sign(chain.Payment{To: 1, Amount: 2, Nonce: nonce})))
	require.NoError(t, err)
	n.useStore(0, func(opened *store.Store) error {
		return errors.Join(opened.Log.CommitAccepted([]*chain.Block{rival.Block}, rival.Height), opened.History.Append(rival))
	})
	nodes := n.surveyNodes()
	_, err = mergeChains(t.Context(), n, nodes[:memberCount], nodes[memberCount:])
	return err
}

func TestRecoveryDoesNotChooseBetweenTwoChainsOfOneEpoch(t *testing.T) {
	const nonceConflict = "nonce 100 of account 0 is used at height 5, but unused at height 30"
	require.ErrorContains(t, mergeAfterRestore(t, 100, testNodeCount, true), nonceConflict)
	require.ErrorContains(t, mergeAfterRestore(t, 100, testNodeCount-1, true), nonceConflict)
	require.ErrorContains(t, mergeAfterRestore(t, 5, testNodeCount, false), "blocks at height 5 differ")
}

func TestRecoveryDetectsASecondChainWithTheSameNoncesAndRoster(t *testing.T) {
	var violation error
	if mergeAfterRestore(t, 5, testNodeCount, true) == nil {
		violation = errors.New("the recovery continues the chain of n6, which lacks block 5 of n0")
	}
	knownissue.ExpectFailure(t, "abandoned-chain-without-conflict", violation)
}

// newTwoEpochNetwork gives n6 an epoch that begins at height 5, and n0 a block 5 of epoch 0 with headTimeMs.
func newTwoEpochNetwork(t *testing.T, headTimeMs int64) *testNetwork {
	n := newTestNetwork(t, 4)
	n.runNode(6, 4)
	plan := n.recoverChain(true)
	state, _ := n.restoreNode("n6")
	second, _ := state.Build(nil, chain.Header{Epoch: plan.Epoch, Proposer: 7, TimeMs: plan.blocks[len(plan.blocks)-1].TimeMs + 1}, nil, nil)
	require.NoError(t, n.AcceptBlocks(t.Context(), "n6", []*chain.Block{second}))
	n.files["n0"] = vfs.NewMemory()
	n.runNode(0, 4)
	head, _ := n.states[4].Build(nil, chain.Header{Proposer: 1, TimeMs: headTimeMs}, nil, nil)
	require.NoError(t, n.AcceptBlocks(t.Context(), "n0", []*chain.Block{head}))
	return n
}

func TestRecoveryCopiesNoAbandonedEpochOfADrainedNode(t *testing.T) {
	n := newTwoEpochNetwork(t, math.MaxInt64)
	nodes := n.surveyNodes()
	_, err := mergeChains(t.Context(), n, nodes[:6], nodes[6:])
	require.ErrorContains(t, err, "block 6 of n6, in epoch 1, is older than block 5 of n0, in epoch 0")
	require.Equal(t, nodes, n.surveyNodes())
}

func TestRecoveryPrefersTheEpochOfADrainedNodeToAnOldBackup(t *testing.T) {
	n := newTwoEpochNetwork(t, 1)
	nodes := n.surveyNodes()
	_, err := mergeChains(t.Context(), n, nodes[:6], nodes[6:])
	require.NoError(t, err)
	require.Equal(t, nodes[6].BlockID, n.surveyNodes()[1].BlockID)
}

func TestRecoveryDetectsEveryAbandonedEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		headTimeMs  int64
		memberCount int
	}{"on a member": {math.MaxInt64, testNodeCount}, "beside blocks of release 1": {0, testNodeCount - 1}} {
		t.Run(name, func(t *testing.T) {
			n := newTwoEpochNetwork(t, test.headTimeMs)
			nodes := n.surveyNodes()
			members, drained := nodes[:test.memberCount], nodes[test.memberCount:]
			require.NoError(t, demoteAbandonedEpoch(t.Context(), n, members, drained, nil))
			_, err := mergeChains(t.Context(), n, members, drained)
			require.ErrorContains(t, err, "n0 and n6 seem to hold two chains")
			require.Equal(t, nodes, n.surveyNodes())

			nodes[0].isDestroyed = true
			_, err = mergeChains(t.Context(), n, members[1:], append([]Node{nodes[0]}, drained...))
			require.NoError(t, err)
		})
	}
}

func TestRecoveryComparesTheEpochsOfDrainedNodesIfEveryMemberIsEmpty(t *testing.T) {
	n := newTwoEpochNetwork(t, math.MaxInt64)
	nodes := n.surveyNodes()
	_, err := mergeChains(t.Context(), n, nodes[1:6], []Node{nodes[0], nodes[6]})
	require.ErrorContains(t, err, "block 6 of n6, in epoch 1, is older than block 5 of n0, in epoch 0")
	require.Equal(t, nodes, n.surveyNodes())
}

func TestRecoveryAllowsAPrefixWithoutTimesInAnEarlierEpoch(t *testing.T) {
	n := newTwoEpochNetwork(t, 1)
	n.runNode(1, 3)
	_, err := mergeChains(t.Context(), n, n.surveyNodes(), nil)
	require.NoError(t, err)
}

func TestRecoveryComparesARestoredChainBelowManyDrainedHeads(t *testing.T) {
	n := newTwoEpochNetwork(t, math.MaxInt64)
	nodes := n.surveyNodes()
	drained := []Node{nodes[6]}
	for index := range maxComparedHeads {
		name := fmt.Sprint("n", testNodeCount+index)
		n.files[name] = vfs.NewMemory()
		head, _ := n.states[4].Build(nil, chain.Header{Proposer: chain.ValidatorID(index + 1), TimeMs: 1}, nil, nil)
		next := chain.NewBlock(chain.Header{Rules: head.Rules, Height: 6, Parent: head.ID, TimeMs: 1}, nil, nil)
		require.NoError(t, n.useDisk(name, func(disk *Disk) error {
			return disk.store.Log.CommitAccepted([]*chain.Block{n.blocks[1].Block, n.blocks[2].Block, n.blocks[3].Block, n.blocks[4].Block, head, next}, 0)
		}))
		survey, err := n.TakeSurvey(t.Context(), name)
		require.NoError(t, err)
		require.Greater(t, survey.Height, nodes[0].Height)
		drained = append(drained, Node{Name: name, Survey: survey})
	}
	_, err := mergeChains(t.Context(), n, nodes[:6], drained)
	require.ErrorContains(t, err, "n0 and n6 seem to hold two chains")
	require.Equal(t, nodes, n.surveyNodes())
}

// newResumedEpochNetwork is newTwoEpochNetwork, but n6 also has a block 7 that is newer than headTimeMs.
func newResumedEpochNetwork(t *testing.T, headTimeMs int64) *testNetwork {
	n := newTwoEpochNetwork(t, headTimeMs)
	state, _ := n.restoreNode("n6")
	last, _ := state.Build(nil, chain.Header{Epoch: 1, Proposer: 7, TimeMs: math.MaxInt64}, nil, nil)
	require.NoError(t, n.AcceptBlocks(t.Context(), "n6", []*chain.Block{last}))
	return n
}

func TestRecoveryDetectsAnAbandonedEpochThatRanLast(t *testing.T) {
	for name, starts := range map[string]lineage.Starts{"recorded start": {{Epoch: 1, Height: 5}}, "unrecorded start": nil} {
		t.Run(name, func(t *testing.T) {
			n := newResumedEpochNetwork(t, math.MaxInt64/2)
			nodes := n.surveyNodes()
			nodes[6].Starts = starts
			_, err := mergeChains(t.Context(), n, nodes, nil)
			require.ErrorContains(t, err, "block 5 of n6, in epoch 1, is older than block 5 of n0, in epoch 0")

			nodes[0].isDestroyed = true
			_, err = mergeChains(t.Context(), n, nodes[1:], nodes[:1])
			require.NoError(t, err)
		})
	}
}

func TestRecoveryAllowsADroppedHeadThatPredatesTheLaterEpoch(t *testing.T) {
	n := newResumedEpochNetwork(t, 1)
	_, err := mergeChains(t.Context(), n, n.surveyNodes(), nil)
	require.NoError(t, err)
}

// prunedDisks has no blocks below minHeight for ListBlocks.
type prunedDisks struct {
	Disks
	minHeight uint64
}

func (d prunedDisks) ListBlocks(ctx context.Context, name string, fromHeight uint64) ([][]byte, error) {
	if fromHeight < d.minHeight {
		return nil, nil
	}
	return d.Disks.ListBlocks(ctx, name, fromHeight)
}

func TestRecoveryDetectsAPrunedAbandonedEpochThatRanLast(t *testing.T) {
	n := newResumedEpochNetwork(t, math.MaxInt64/2)
	_, err := mergeChains(t.Context(), prunedDisks{n, 6}, n.surveyNodes(), nil)
	require.ErrorContains(t, err, "block 6 of n6, in epoch 1, is older than block 5 of n0, in epoch 0")

	var violation error
	if _, err := mergeChains(t.Context(), prunedDisks{n, 7}, n.surveyNodes(), nil); err != nil {
		require.ErrorContains(t, err, "n0 and n6 seem to hold two chains")
	} else if plan, err := n.buildPlan(false); err == nil && slices.Contains(plan.Forked, "n0") {
		violation = errors.New("the recovery continues epoch 1 of n6, although n0 accepted block 5 after that epoch began")
	}
	knownissue.ExpectFailure(t, "abandoned-epoch-ran-last", violation)
}
