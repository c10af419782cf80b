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
	if droppedCount := plan.countDroppedBlocks(n.surveyNodes(), height); droppedCount != 0 {
		return fmt.Errorf("the plan keeps every accepted block, but counts %d as dropped", droppedCount)
	}
	return nil
}

func TestDroppedBlocksAreCountedFromAnswersAndFragments(t *testing.T) {
	plan := Plan{Height: 11}
	require.Zero(t, plan.countDroppedBlocks(nil, 3))
	require.Zero(t, plan.countDroppedBlocks(nil, 10))
	require.EqualValues(t, 1, plan.countDroppedBlocks(nil, 11))
	require.EqualValues(t, 5, plan.countDroppedBlocks([]Node{{Survey: Survey{Fragments: []ancestry.Head{{Height: 15}}}}}, 11))
}
