package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

func TestForeignHistoryIsNotCountedAsDroppedBlocks(t *testing.T) {
	require.NoError(t, findFalseDroppedCount(t, 5))
	require.NoError(t, findFalseDroppedCount(t, 12))
}

// findFalseDroppedCount plans a recovery of disks at height 10. The history of n0 is another network's, up to foreignHeight.
func findFalseDroppedCount(t *testing.T, foreignHeight int) error {
	const height = 10
	n := newTestNetwork(t, height)
	for index := 1; index < testNodeCount; index++ {
		n.runNode(index, height)
	}
	foreignGenesis, err := chain.NewGenesis(chain.DefaultParameters(), n.accounts, n.genesis.Validators)
	require.NoError(t, err)
	n.useStore(0, func(opened *store.Store) error {
		state := execution.NewState(foreignGenesis, n.accounts)
		for range foreignHeight {
			block, _ := state.Build(nil, chain.Header{Proposer: 1}, nil, nil)
			executed, err := state.Apply(block)
			require.NoError(t, err)
			require.NoError(t, opened.History.Append(executed))
		}
		require.NoError(t, opened.Log.CommitAccepted(n.listBlocks(height), height))
		data := n.states[height].Encode()
		return opened.SaveSnapshot(snapshot.NewManifest(height, n.blocks[height].ID, data), data)
	})

	n.keepBranchOf(1)
	plan, err := n.buildPlan(true)
	require.NoError(t, err)
	require.EqualValues(t, height+1, plan.Height)
	if droppedCount := plan.countDroppedBlocks(plan.listDroppedHeads(n.surveyNodes())); droppedCount != 0 {
		return fmt.Errorf("the plan keeps every accepted block, but counts %d as dropped", droppedCount)
	}
	return nil
}

func TestDroppedBlocksAreCountedFromFragmentsAndForks(t *testing.T) {
	plan := Plan{Height: 11, branch: Branch{forks: map[chain.Hash]bool{{1}: true}}}
	for expected, survey := range map[uint64]Survey{
		0: {Head: ancestry.Head{Height: 20, BlockID: chain.Hash{1}}, VerdictEpoch: new(uint32(0)), Fragments: []ancestry.Head{{Height: 10}}},
		1: {Head: ancestry.Head{Height: 3, BlockID: chain.Hash{1}}},
		5: {Fragments: []ancestry.Head{{Height: 15}}},
	} {
		require.Equal(t, expected, plan.countDroppedBlocks(plan.listDroppedHeads([]Node{{Survey: survey}})))
	}
}

func TestLostAnswerIsCountedOnlyByTheRecoveryThatDropsIt(t *testing.T) {
	n := newTestNetwork(t, 9)
	n.runNode(0, 5)
	classify := func(plan *Plan, block *chain.Block, hasID bool) answerLoss {
		answered := ancestry.Head{Height: block.Height}
		if hasID {
			answered.BlockID = block.ID
		}
		proof, err := n.ProveAncestors(t.Context(), "n0", ProofRequest{Head: n.surveyNodes()[0].Head, Blocks: []ancestry.Head{answered}})
		require.NoError(t, err)
		return plan.classifyAnswer(answered, proof, false)
	}
	for _, expected := range []answerLoss{answerDropped, answerLostEarlier} {
		plan := n.recoverChain(true)
		for _, hasID := range []bool{true, false} {
			require.Equal(t, answerNotRefuted, classify(plan, n.blocks[5].Block, hasID))
			require.Equal(t, expected, classify(plan, n.blocks[9].Block, hasID))
		}
		require.Equal(t, expected, classify(plan, n.blocks[6].Block, true))
		require.Equal(t, expected, classify(plan, n.buildBlock(3, 2), true), "a restore from images has replaced the block")
	}
}
